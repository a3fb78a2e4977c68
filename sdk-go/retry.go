package fenceq

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"
)

const (
	initialBackoff             = 10 * time.Millisecond
	maxBackoff                 = 2 * time.Second
	minRetryCountAfterOverload = 4
)

// callKind decides what follows a try with an unknown outcome.
type callKind int

const (
	readOnly callKind = iota
	idempotentChange
	// An unrepeatableChange ends at such a try.
	unrepeatableChange
)

func computeBackoff(retryCount int) time.Duration {
	half := min(maxBackoff, initialBackoff<<min(retryCount, 16)) / 2
	return half + rand.N(half)
}

// sleep reports whether ctx is still live after duration.
func sleep(ctx context.Context, duration time.Duration) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// retryUntil repeats makeTry after retryable errors. A change fails with OUTCOME_UNKNOWN if any try did.
func retryUntil(ctx context.Context, deadline time.Time, kind callKind, makeTry func(context.Context) *Error) *Error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	failure := newError(CodeUnavailable, "the call ended before it was sent")
	mayBeApplied := false
	for retryCount := 0; ctx.Err() == nil; retryCount++ {
		if failure = makeTry(ctx); failure == nil {
			return nil
		}
		mayBeApplied = mayBeApplied || (failure.IsOutcomeUnknown() && kind != readOnly)
		if !failure.IsRetryable() || (mayBeApplied && kind == unrepeatableChange) {
			break
		}
		if failure.Code == CodeOverloaded {
			retryCount = max(retryCount, minRetryCountAfterOverload)
		}
		sleep(ctx, computeBackoff(retryCount))
	}
	failure = &Error{failure.Code, failure.Detail, cmp.Or(failure.cause, ctx.Err()), failure.retryable}
	if mayBeApplied {
		return failure.withUnknownOutcome()
	}
	return failure
}

// callBroker extends deadline by the wait of r. Each try asks for the rest of that wait.
func (t *transport) callBroker(ctx context.Context, deadline time.Time, kind callKind, r request, response any) *Error {
	startTime := time.Now()
	return retryUntil(ctx, deadline.Add(r.wait), kind, func(ctx context.Context) *Error {
		return t.sendRequest(ctx, t.current.Load(), r.shortenWait(time.Since(startTime)), response)
	})
}
