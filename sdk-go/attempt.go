package fenceq

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime/debug"
	"time"
)

const (
	maxConfirmations = 3
	maxErrorLength   = 256
)

// outcome is the request that ends an attempt: the last segment of its path, and its fields beside the receipt.
type outcome struct {
	action string
	fields jsonObject
}

func createFailure(message string, fields jsonObject) outcome {
	failure := outcome{"fail", jsonObject{"error": fmt.Sprintf("%.*s", maxErrorLength, message)}}
	maps.Copy(failure.fields, fields)
	return failure
}

// attempt is one lease, from its hand-out until a broker has confirmed or rejected its outcome.
type attempt struct {
	*worker
	task          *Task
	receipt       string
	leaseDuration time.Duration
	leaseDeadline time.Time
}

func (a *attempt) run() {
	if a.confirmLease() && a.stopping.Err() == nil {
		a.reportOutcome(a.runHandler())
	} else {
		a.reportOutcome(outcome{"release", jsonObject{"undelivered": true}})
	}
}

func (a *attempt) acceptLease(l lease, requestTime time.Time) {
	a.receipt, a.leaseDuration = l.Receipt, time.Duration(l.LeaseMillis)*time.Millisecond
	// The lease began after its request was sent, so it lasts at least until then.
	a.leaseDeadline = requestTime.Add(a.leaseDuration)
}

func (a *attempt) createRequest(action string, fields jsonObject) request {
	body := jsonObject{"receipt": a.receipt}
	maps.Copy(body, fields)
	return request{method: "POST", path: "/v1/leases/" + action, body: encodeJSON(body)}
}

func (a *attempt) extendLease(ctx context.Context, deadline time.Time, fields jsonObject) *Error {
	requestTime := time.Now()
	var extension lease
	failure := a.transport.callBroker(ctx, deadline, idempotentChange, a.createRequest("extend", fields), &extension)
	if failure == nil {
		a.acceptLease(extension, requestTime)
	}
	return failure
}

// confirmLease reports whether half of the lease is known to remain, if need be after extensions.
func (a *attempt) confirmLease() bool {
	for count := 0; time.Until(a.leaseDeadline) < a.leaseDuration/2; count++ {
		deadline := time.Now().Add(a.leaseDuration)
		if count == maxConfirmations || a.extendLease(a.aborting, deadline, jsonObject{"undelivered": true}) != nil {
			return false
		}
	}
	return true
}

// renewLease returns when ctx is done, or when the lease may be lost.
func (a *attempt) renewLease(ctx context.Context) {
	for sleep(ctx, time.Until(a.leaseDeadline)-a.leaseDuration*2/3) {
		if failure := a.extendLease(ctx, a.leaseDeadline, nil); failure != nil && ctx.Err() == nil {
			a.transport.logger.Warn("Cancelling a handler whose lease was not extended", "task", a.task.String(), "error", failure)
			return
		}
	}
}

func (a *attempt) runHandler() outcome {
	ctx, cancel := context.WithTimeout(a.aborting, a.options.AttemptTimeout)
	renewalEnd := make(chan struct{})
	go func() {
		defer close(renewalEnd)
		defer cancel()
		a.renewLease(ctx)
	}()
	defer func() { cancel(); <-renewalEnd }()

	switch err := a.callHandler(ctx); {
	case err == nil:
		// Also after a cancellation: an expired lease can complete until the task is leased again.
		return outcome{"complete", a.task.completion}
	case ctx.Err() == context.DeadlineExceeded:
		return createFailure(fmt.Sprintf("the handler exceeded attemptTimeout=%v", a.options.AttemptTimeout), nil)
	case ctx.Err() != nil:
		return outcome{action: "release"}
	default:
		return a.convertError(err)
	}
}

func (a *attempt) callHandler(ctx context.Context) (err error) {
	defer func() {
		if value := recover(); value != nil {
			a.transport.logger.Error("A handler panicked", "task", a.task.String(), "stack", string(debug.Stack()))
			if err, _ = value.(error); err == nil {
				err = fmt.Errorf("panic: %v", value)
			}
		}
	}()
	return a.handler(ctx, a.task)
}

func (a *attempt) convertError(err error) (result outcome) {
	defer func() {
		if recover() != nil {
			result = createFailure(fmt.Sprintf("%T: the message is unreadable", err), nil)
		}
	}()
	var choice *outcomeError
	if !errors.As(err, &choice) {
		// The message may quote the payload, so it goes only to the task's history.
		a.transport.logger.Warn("A handler failed", "task", a.task.String(), "type", fmt.Sprintf("%T", err))
		return createFailure(fmt.Sprintf("%T: %s", err, err.Error()), nil)
	}
	if choice.outcome.action == "fail" {
		return createFailure(err.Error(), choice.outcome.fields)
	}
	return choice.outcome
}

// reportOutcome does not use callBroker, which would hide a rejection behind an earlier unknown outcome.
func (a *attempt) reportOutcome(o outcome) {
	needsNewReceipt, mayBeRefused := false, len(o.fields) > 0
	for retryCount := 0; a.aborting.Err() == nil; retryCount++ {
		var failure *Error
		if needsNewReceipt {
			var extension lease
			if failure = a.sendReceipt("extend", nil, &extension); failure == nil {
				a.receipt, needsNewReceipt = extension.Receipt, false
			}
		}
		if failure == nil {
			failure = a.sendReceipt(o.action, o.fields, nil)
		}
		switch {
		case failure == nil:
			return
		case failure.Code == "STALE_EPOCH":
			needsNewReceipt = true
		case failure.IsRetryable():
		case mayBeRefused && failure.Code != "STALE_ATTEMPT" && failure.Code != "UNAUTHENTICATED":
			a.transport.logger.Warn("A task fails, because its outcome was refused", "task", a.task.String(), "error", failure)
			o, mayBeRefused = createFailure(fmt.Sprintf("the request to %s was refused: %v", o.action, failure), nil), false
		default:
			a.transport.logger.Warn("A lease is lost", "task", a.task.String(), "error", failure)
			return
		}
		sleep(a.aborting, computeBackoff(retryCount))
	}
}

func (a *attempt) sendReceipt(action string, fields jsonObject, response any) *Error {
	return a.transport.sendRequest(a.aborting, a.transport.current.Load(), a.createRequest(action, fields), response)
}
