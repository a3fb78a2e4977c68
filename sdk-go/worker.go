package fenceq

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"time"
)

const (
	// pollWait is short, because it counts against the lease, and a stopping worker awaits the end of its poll.
	pollWait     = time.Second
	maxPollTasks = 1000
)

// Handler completes its task by returning nil. After an error or a panic, the task is retried; see also RetryAfter,
// Permanent and Release. The context is done when the lease may be lost, and at the attempt and shutdown timeouts.
type Handler func(ctx context.Context, task *Task) error

// WorkerOptions configures RunWorker. Only Queues is required.
type WorkerOptions struct {
	// Queues holds names, and prefixes that end in "*".
	Queues []string
	// Concurrency is the number of handlers that may run at once. The default is 16.
	Concurrency int
	// LeaseDuration is how long a task waits after its worker has died. The default is the queue's.
	LeaseDuration time.Duration
	// AttemptTimeout cancels a handler, whose task fails unless it still returns nil. The default is 15 minutes.
	AttemptTimeout time.Duration
	// ShutdownTimeout is how long a stopped worker waits for its handlers and their outcomes. The default is 30 s.
	ShutdownTimeout time.Duration
	// WorkerID is shown in task histories. The default is "pid-" and the process ID.
	WorkerID string
	// OnConnected is called once, when a broker has first answered a poll.
	OnConnected func()
}

type worker struct {
	transport *transport
	options   WorkerOptions
	handler   Handler
	// stopping is done when the shutdown begins, and aborting at its timeout.
	stopping, aborting context.Context
	freedSlots         chan struct{}
	freeSlotCount      int
}

// RunWorker polls for as many tasks as it has free slots, and runs handler for each on a goroutine. When ctx is done,
// it takes no more tasks, releases those that have not started, waits for the others, and returns nil or
// ErrShutdownTimeout. If a broker refuses the worker, for example for its token, it ends likewise with that Error.
func (c *Client) RunWorker(ctx context.Context, options WorkerOptions, handler Handler) error {
	if handler == nil || options.Concurrency < 0 || min(options.AttemptTimeout, options.ShutdownTimeout) < 0 {
		return errors.New("fenceq: handler must not be nil, and Concurrency, AttemptTimeout and ShutdownTimeout not negative")
	}
	options.Concurrency = cmp.Or(options.Concurrency, 16)
	options.AttemptTimeout = cmp.Or(options.AttemptTimeout, 15*time.Minute)
	options.ShutdownTimeout = cmp.Or(options.ShutdownTimeout, 30*time.Second)
	options.WorkerID = cmp.Or(options.WorkerID, fmt.Sprintf("pid-%d", os.Getpid()))
	stopping, stop := context.WithCancel(ctx)
	aborting, abort := context.WithCancel(context.WithoutCancel(ctx))
	defer abort()
	context.AfterFunc(stopping, func() {
		sleep(aborting, options.ShutdownTimeout)
		abort()
	})

	w := &worker{c.transport, options, handler, stopping, aborting, make(chan struct{}, options.Concurrency), options.Concurrency}
	refusal := w.pollUntilStopped().asError()
	stop()
	for ; w.freeSlotCount < options.Concurrency && aborting.Err() == nil; w.freeSlotCount++ {
		select {
		case <-w.freedSlots:
		case <-aborting.Done():
		}
	}
	if aborting.Err() != nil {
		return errors.Join(refusal, ErrShutdownTimeout)
	}
	return refusal
}

func (w *worker) pollUntilStopped() *Error {
	wait, failureCount, isAuthenticated := time.Duration(0), 0, false
	for w.waitForFreeSlots() {
		pollTime := time.Now()
		tasks, failure := w.pollTasks(min(w.freeSlotCount, maxPollTasks), wait)
		if failure != nil {
			if failure.Code == "UNAUTHENTICATED" && isAuthenticated {
				isAuthenticated = false // Any change of the token's scope ends a waiting poll in this way.
			} else if !failure.IsRetryable() {
				return failure
			}
			if failureCount == 0 {
				w.transport.logger.Warn("Polling failed, and is repeated", "error", failure)
			}
			sleep(w.stopping, computeBackoff(failureCount))
			failureCount++
			continue
		}
		for _, task := range tasks {
			a := &attempt{worker: w, task: task.createTask()}
			a.acceptLease(task.lease, pollTime)
			w.freeSlotCount--
			go func() {
				defer func() { w.freedSlots <- struct{}{} }()
				a.run()
			}()
		}
		if wait == 0 && w.options.OnConnected != nil {
			w.options.OnConnected()
		}
		wait, failureCount, isAuthenticated = pollWait, 0, true
	}
	return nil
}

// waitForFreeSlots returns false once the worker is stopping.
func (w *worker) waitForFreeSlots() bool {
	for (w.freeSlotCount <= 0 || len(w.freedSlots) > 0) && w.stopping.Err() == nil {
		select {
		case <-w.freedSlots:
			w.freeSlotCount++
		case <-w.stopping.Done():
		}
	}
	return w.stopping.Err() == nil
}

func (w *worker) pollTasks(maxTasks int, wait time.Duration) ([]leasedTask, *Error) {
	fields := jsonObject{
		"queues":     w.options.Queues,
		"workerId":   w.options.WorkerID,
		"maxTasks":   maxTasks,
		"waitMillis": wait.Milliseconds(),
		"requestId":  createRequestID(),
	}
	if w.options.LeaseDuration != 0 {
		fields["leaseMillis"] = convertToMillis(w.options.LeaseDuration)
	}
	poll := request{method: "POST", path: "/v1/leases", body: encodeJSON(fields), wait: wait}
	var response struct{ Tasks []leasedTask }
	b := w.transport.current.Load()
	failure := w.transport.sendRequest(w.aborting, b, poll, &response)
	if failure != nil && failure.IsOutcomeUnknown() {
		// Only the same broker can return the leases of a lost response.
		if b.hasFailedProbe() {
			b = w.transport.current.Load()
		}
		response.Tasks = nil
		failure = w.transport.sendRequest(w.aborting, b, poll, &response)
	}
	return response.Tasks, failure
}

func createRequestID() string {
	var id [16]byte
	if _, err := rand.Read(id[:]); err != nil {
		panic(err)
	}
	return hex.EncodeToString(id[:])
}
