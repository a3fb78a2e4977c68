package fenceq

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	initialBackoff             = 10 * time.Millisecond
	maxBackoff                 = 2 * time.Second
	maxBackoffDoublings        = 16
	minRetryCountAfterOverload = 4
	maxRetryTokens             = 1000
	tokensPerSuccess           = 0.2
	tokensPerSecond            = 10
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
	half := min(maxBackoff, initialBackoff<<min(retryCount, maxBackoffDoublings)) / 2
	return half + rand.N(half)
}

// A retryBudget charges a token for each retry, and successes and time earn tokens. An outage thus causes a bounded
// burst of retries. The zero value is full, and nil is unlimited.
type retryBudget struct {
	mutex       sync.Mutex
	spentTokens float64
	refillTime  time.Time
}

func (b *retryBudget) recordSuccess() {
	if b == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spentTokens -= tokensPerSuccess
}

// reserveDelay returns the maximum backoff if there is no token.
func (b *retryBudget) reserveDelay(retryCount int, now time.Time) time.Duration {
	if b == nil {
		return computeBackoff(retryCount)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spentTokens = max(0, b.spentTokens-now.Sub(b.refillTime).Seconds()*tokensPerSecond)
	b.refillTime = now
	if b.spentTokens > maxRetryTokens-1 {
		return computeBackoff(maxBackoffDoublings)
	}
	b.spentTokens++
	return computeBackoff(retryCount)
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
func retryUntil(ctx context.Context, deadline time.Time, kind callKind, budget *retryBudget, makeTry func(context.Context) *Error) *Error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	failure := newError(CodeUnavailable, "the call ended before it was sent")
	mayBeApplied := false
	for retryCount := 0; ctx.Err() == nil; retryCount++ {
		if failure = makeTry(ctx); failure == nil {
			budget.recordSuccess()
			return nil
		}
		mayBeApplied = mayBeApplied || (failure.IsOutcomeUnknown() && kind != readOnly)
		if !failure.IsRetryable() || (mayBeApplied && kind == unrepeatableChange) {
			break
		}
		if failure.Code == CodeOverloaded {
			retryCount = max(retryCount, minRetryCountAfterOverload)
		}
		sleep(ctx, budget.reserveDelay(retryCount, time.Now()))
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
	return retryUntil(ctx, deadline.Add(r.wait), kind, nil, func(ctx context.Context) *Error {
		return t.sendRequest(ctx, t.current.Load(), r.shortenWait(time.Since(startTime)), response)
	})
}
