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

// retryUntil repeats makeTry after retryable errors. The failure is OUTCOME_UNKNOWN if that of any try was.
func retryUntil(ctx context.Context, deadline time.Time, isIdempotent bool, makeTry func(context.Context) *Error) *Error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	failure := newError(CodeUnavailable, "the call ended before it was sent")
	mayBeApplied := false
	for retryCount := 0; ctx.Err() == nil; retryCount++ {
		if failure = makeTry(ctx); failure == nil {
			return nil
		}
		mayBeApplied = mayBeApplied || failure.IsOutcomeUnknown()
		if !failure.IsRetryable() || (mayBeApplied && !isIdempotent) {
			break
		}
		if failure.Code == CodeOverloaded {
			retryCount = max(retryCount, minRetryCountAfterOverload)
		}
		sleep(ctx, computeBackoff(retryCount))
	}
	failure = &Error{failure.Code, failure.Detail, cmp.Or(failure.cause, ctx.Err())}
	if mayBeApplied {
		return failure.withUnknownOutcome()
	}
	return failure
}

func (t *transport) callBroker(ctx context.Context, deadline time.Time, isIdempotent bool, r request, response any) *Error {
	return retryUntil(ctx, deadline, isIdempotent, func(ctx context.Context) *Error {
		return t.sendRequest(ctx, t.current.Load(), r, response)
	})
}
