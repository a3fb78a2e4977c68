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

	nextStep *taskContent
}

// StepRequest describes the next step of a task. Of the current step's headers, it inherits only the trace context.
type StepRequest struct {
	Payload []byte
	Headers map[string]string
	Delay   time.Duration
}

// String names the attempt without its payload and headers.
func (t *Task) String() string {
	return fmt.Sprintf("%s/%d (attempt %d)", t.Queue, t.TaskID, t.Attempt)
}

// TraceContext returns the valid W3C trace headers of the task, as a carrier for a propagator.
func (t *Task) TraceContext() map[string]string { return filterTraceContext(t.Headers) }

// ContinueWith sets the next step, which starts in queue if the handler returns nil.
func (t *Task) ContinueWith(queue string, step StepRequest) error {
	if t.nextStep != nil {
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
	t.nextStep = &content
	return nil
}

func (t *Task) createCompletion() outcome {
	fields := jsonObject{}
	if t.nextStep != nil {
		fields["nextStep"] = t.nextStep
	}
	return outcome{"complete", fields}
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
}

func (l *leasedTask) createTask() *Task {
	task := l.Task
	if task.Payload == nil {
		task.Payload = []byte(l.TextPayload)
	}
	task.Step, task.EnqueuedAt = cmp.Or(task.Step, 1), time.UnixMilli(l.EnqueuedAtMillis)
	return &task
}
