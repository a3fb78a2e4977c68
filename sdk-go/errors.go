package fenceq

import (
	"errors"
	"fmt"
	"time"
)

// The retryable error codes that the SDK itself can return. The HTTP API lists the others.
const (
	CodeOverloaded     = "OVERLOADED"
	CodeUnavailable    = "UNAVAILABLE"
	CodeOutcomeUnknown = "OUTCOME_UNKNOWN"
)

var (
	// ErrOrderingKeySuspended matches the Error of an enqueue that follows a failed one of its ordering key. Repeat the
	// failed calls in their original order, or resume the key.
	ErrOrderingKeySuspended = errors.New("fenceq: the ordering key is suspended")
	// ErrClosed is the result of an enqueue after Close.
	ErrClosed = errors.New("fenceq: the client is closed")
	// ErrShutdownTimeout is the result of a worker that has abandoned tasks at its ShutdownTimeout.
	ErrShutdownTimeout = errors.New("fenceq: tasks were abandoned at the shutdown timeout")
)

// Error is the final failure of a call.
type Error struct {
	Code   string
	Detail string
	cause  error
	// retryable is the broker's statement. It is nil in the SDK's own errors.
	retryable *bool
}

func newError(code, format string, arguments ...any) *Error {
	return &Error{Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return "fenceq: " + e.Code + ": " + e.Detail }

// Unwrap returns ErrOrderingKeySuspended, the error of the call's context, or nil.
func (e *Error) Unwrap() error { return e.cause }

// IsRetryable reports whether the same call may succeed later.
func (e *Error) IsRetryable() bool {
	if e.retryable != nil {
		return *e.retryable
	}
	return !e.isSuspension() && (e.Code == CodeOverloaded || e.Code == CodeUnavailable || e.IsOutcomeUnknown())
}

func (e *Error) isSuspension() bool { return e != nil && e.cause == ErrOrderingKeySuspended }

// IsOutcomeUnknown reports whether the call may have been applied, or may still be.
func (e *Error) IsOutcomeUnknown() bool { return e.Code == CodeOutcomeUnknown }

func (e *Error) withUnknownOutcome() *Error {
	if e.IsOutcomeUnknown() {
		return e
	}
	return &Error{Code: CodeOutcomeUnknown, Detail: e.Code + ": " + e.Detail, cause: e.cause}
}

// asError keeps a nil *Error from becoming a non-nil error.
func (e *Error) asError() error {
	if e == nil {
		return nil
	}
	return e
}

// problem is an error as a broker sends it.
type problem struct {
	Code, Detail string
	Retryable    *bool
	HistoryID    uint64 `json:"historyId,string"`
}

// createError returns nil unless p is a broker's.
func (p problem) createError() *Error {
	if p.Code == "" || p.Retryable == nil {
		return nil
	} else if p.Code == CodeUnavailable && !*p.Retryable { // The call precedes a restore.
		return &Error{Code: p.Code, Detail: p.Detail + "; resume the key", cause: ErrOrderingKeySuspended}
	}
	return &Error{Code: p.Code, Detail: p.Detail, retryable: p.Retryable}
}

// outcomeError is a handler's choice of what becomes of its task.
type outcomeError struct {
	cause   error
	outcome outcome
}

func (e *outcomeError) Error() string { return fmt.Sprint(e.cause) }

func (e *outcomeError) Unwrap() error { return e.cause }

// RetryAfter wraps a handler's error, so that the task is retried after delay instead of the queue's backoff.
func RetryAfter(err error, delay time.Duration) error {
	return &outcomeError{err, outcome{"fail", jsonObject{"retryDelayMillis": convertToMillis(delay)}}}
}

// Permanent wraps a handler's error, so that the task blocks its ordering key until an operator acts.
func Permanent(err error) error {
	return &outcomeError{err, outcome{"fail", jsonObject{"permanent": true}}}
}

// Release returns an error with which a handler has its task run again after delay. It does not count as a failure.
func Release(delay time.Duration) error {
	cause := errors.New("fenceq: the task is released")
	return &outcomeError{cause, outcome{"release", jsonObject{"delayMillis": convertToMillis(delay)}}}
}

// convertToMillis rounds up, so that no delay is shorter than requested.
func convertToMillis(duration time.Duration) int64 {
	if duration%time.Millisecond > 0 {
		return duration.Milliseconds() + 1
	}
	return duration.Milliseconds()
}
