package fenceq

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Task is one attempt of a task, as its handler receives it.
type Task struct {
	Queue   string `json:"queue"`
	TaskKey string `json:"taskKey"`
	// OrderingKey is empty for a task without order.
	OrderingKey string            `json:"orderingKey"`
	Payload     []byte            `json:"payloadBase64"`
	Headers     map[string]string `json:"headers"`
	// The fencing token (TaskID, Attempt) increases per ordering key. Attempts start at 1.
	TaskID  uint64 `json:"taskId,string"`
	Attempt int    `json:"attempt"`
	// IdempotencyKey is the same in every attempt of a step.
	IdempotencyKey string `json:"idempotencyKey"`
	Partition      int    `json:"partition"`
	// Step starts at 1.
	Step       int       `json:"step"`
	EnqueuedAt time.Time `json:"-"`
	// Signal is nil unless this step has awaited a signal.
	Signal *Signal `json:"-"`

	// completion holds the fields of the request that completes the task.
	completion jsonObject
}

// Signal is what a step has awaited. If TimedOut is set, the step runs without it, and Payload is empty.
type Signal struct {
	Name     string `json:"name"`
	Payload  []byte `json:"payloadBase64"`
	TimedOut bool   `json:"timedOut"`
}

// StepRequest describes the next step of a task. Of the current step's headers, it inherits only the trace context.
type StepRequest struct {
	Payload []byte
	Headers map[string]string
	Delay   time.Duration
	// Instead of a Delay, the step can wait for the signal named AwaitSignal, for at most SignalTimeout.
	AwaitSignal   string
	SignalTimeout time.Duration
}

// String names the attempt without its payload and headers.
func (t *Task) String() string {
	return fmt.Sprintf("%s/%d (attempt %d)", t.Queue, t.TaskID, t.Attempt)
}

// TraceContext returns the valid W3C trace headers of the task, as a carrier for a propagator.
func (t *Task) TraceContext() map[string]string { return filterTraceContext(t.Headers) }

// ContinueWith sets the next step, which starts in queue if the handler returns nil.
func (t *Task) ContinueWith(queue string, step StepRequest) error {
	if t.completion["nextStep"] != nil {
		return errors.New("fenceq: the task already has a next step")
	}
	traceContext := t.Headers
	if step.Headers["traceparent"] != "" {
		traceContext = nil
	}
	content := createContent(queue, slices.Clone(step.Payload), step.Headers, traceContext, step.Delay)
	if refusal := content.checkText(); refusal != nil {
		return refusal
	}
	nextStep := struct {
		taskContent
		AwaitSignal jsonObject `json:"awaitSignal,omitempty"`
	}{taskContent: content}
	if step.AwaitSignal != "" || step.SignalTimeout != 0 {
		nextStep.AwaitSignal = jsonObject{"name": step.AwaitSignal, "timeoutMillis": convertToMillis(step.SignalTimeout)}
	}
	t.setCompletionField("nextStep", nextStep)
	return nil
}

// SetResult sets up to 4 KiB that are kept with the task if the handler returns nil. It excludes a next step.
func (t *Task) SetResult(result []byte) {
	t.setCompletionField("resultBase64", append([]byte{}, result...))
}

// setCompletionField also accepts a Task that a test has created.
func (t *Task) setCompletionField(name string, value any) {
	if t.completion == nil {
		t.completion = jsonObject{}
	}
	t.completion[name] = value
}

type lease struct {
	Receipt     string `json:"receipt"`
	LeaseMillis int64  `json:"leaseMillis"`
}

// leasedTask is an element of a poll's response.
type leasedTask struct {
	Task
	lease
	TextPayload      string `json:"payload"`
	EnqueuedAtMillis int64  `json:"enqueuedAt"`
	ReceivedSignal   *struct {
		Signal
		TextPayload string `json:"payload"`
	} `json:"signal"`
}

func (l *leasedTask) createTask() *Task {
	task := l.Task
	task.Payload = append(task.Payload, l.TextPayload...) // A response has only one of the two forms.
	if signal := l.ReceivedSignal; signal != nil {
		task.Signal = &Signal{signal.Name, append(signal.Payload, signal.TextPayload...), signal.TimedOut}
	}
	task.Step, task.EnqueuedAt = cmp.Or(task.Step, 1), time.UnixMilli(l.EnqueuedAtMillis)
	return &task
}
