// Runs the commands of the shared SDK scenarios (SdkScenarios.java), which arrive as lines of JSON.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"fenceq"
)

type command struct {
	ID                                                                  int
	Type, Queue, TaskKey, OrderingKey, Payload, Outcome                 string
	TLSCAFile, TokenFile, Signal, Hex                                   string
	Addresses                                                           []string
	TraceContext                                                        map[string]string
	Tasks                                                               []command
	Concurrency                                                         int
	ScheduleAt                                                          int64
	CallTimeoutMillis, LeaseMillis, AttemptTimeoutMillis, TimeoutMillis time.Duration
}

type unreadableError struct{}

func (unreadableError) Error() string { panic("unreadable") }

var (
	errDeclined = errors.New("declined")
	failures    = map[string]error{
		"throw":            errDeclined,
		"retryAfter":       fenceq.RetryAfter(errDeclined, time.Hour),
		"permanent":        fenceq.Permanent(errDeclined),
		"release":          fenceq.Release(0),
		"releaseWithDelay": fenceq.Release(time.Hour),
	}
)

type driver struct {
	client     *fenceq.Client
	stopWorker func() error
	closing    chan struct{}

	mutex             sync.Mutex
	latestTask        *fenceq.Task
	outcomesByTaskKey map[string]chan error
}

func (d *driver) emitEvent(event map[string]any) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := json.NewEncoder(os.Stdout).Encode(event); err != nil {
		panic(err)
	}
}

func (d *driver) handleTask(ctx context.Context, task *fenceq.Task) error {
	switch string(task.Payload) {
	case "throwUnreadable":
		panic(unreadableError{})
	case "rejectUnreadable":
		return unreadableError{}
	}
	outcome := make(chan error, 2)
	d.mutex.Lock()
	d.latestTask, d.outcomesByTaskKey[task.TaskKey] = task, outcome
	d.mutex.Unlock()
	event := map[string]any{
		"taskKey":        task.TaskKey,
		"attempt":        task.Attempt,
		"idempotencyKey": task.IdempotencyKey,
		"traceContext":   task.TraceContext(),
		"taskId":         fmt.Sprint(task.TaskID),
		"payload":        string(task.Payload),
	}
	if signal := task.Signal; signal != nil {
		event["signal"] = fmt.Sprintf("%s %t %x", signal.Name, signal.TimedOut, signal.Payload)
	}
	d.emitEvent(event)
	select {
	case err := <-outcome:
		return err
	case <-d.closing:
		return fenceq.Release(time.Hour)
	case <-ctx.Done():
		event["isCancelled"] = true
		d.emitEvent(event)
		return ctx.Err()
	}
}

func (d *driver) connect(c command) (err error) {
	options := fenceq.ClientOptions{
		Addresses:        c.Addresses,
		PreferredAddress: c.Addresses[0],
		CallTimeout:      c.CallTimeoutMillis * time.Millisecond,
		TokenFile:        c.TokenFile,
		Logger:           slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug})),
	}
	if c.TLSCAFile != "" {
		authority, err := os.ReadFile(c.TLSCAFile)
		if err != nil {
			return err
		}
		options.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		options.TLS.RootCAs.AppendCertsFromPEM(authority)
	}
	d.client, err = fenceq.NewClient(options)
	return err
}

func (d *driver) startWorker(c command) <-chan error {
	connection, termination := make(chan error, 2), make(chan error, 1)
	ctx, stop := context.WithCancel(context.Background())
	d.stopWorker = sync.OnceValue(func() error { stop(); return <-termination })
	go func() {
		err := d.client.RunWorker(ctx, fenceq.WorkerOptions{
			Queues:         []string{c.Queue},
			Concurrency:    c.Concurrency,
			LeaseDuration:  c.LeaseMillis * time.Millisecond,
			AttemptTimeout: c.AttemptTimeoutMillis * time.Millisecond,
			OnConnected:    func() { connection <- nil },
		}, d.handleTask)
		connection <- err
		termination <- err
	}()
	return connection
}

func (d *driver) submitTasks(queue string, tasks ...command) *fenceq.PendingEnqueue {
	var requests []fenceq.TaskRequest
	for _, c := range tasks {
		request := fenceq.TaskRequest{TaskKey: c.TaskKey, OrderingKey: c.OrderingKey, Payload: []byte(c.Payload), TraceContext: c.TraceContext}
		if c.ScheduleAt != 0 {
			request.ScheduleAt = time.UnixMilli(c.ScheduleAt)
		}
		requests = append(requests, request)
	}
	return d.client.SubmitTasks(queue, requests...)
}

// startCommand does what must happen in the order of the commands, and returns a function that waits for the result.
func (d *driver) startCommand(c command) func() string {
	ctx := context.Background()
	d.mutex.Lock()
	task, outcome := d.latestTask, d.outcomesByTaskKey[c.TaskKey]
	d.mutex.Unlock()
	content, err := hex.DecodeString(c.Hex)
	switch c.Type {
	case "connect":
		err = d.connect(c)
	case "enqueueTask":
		pending := d.submitTasks(c.Queue, c)
		return func() string {
			results, err := pending.Wait(ctx)
			if err == nil && results[0].Duplicate {
				return "DUPLICATE"
			}
			return formatResult(err)
		}
	case "enqueueTasks":
		pending := d.submitTasks(c.Queue, c.Tasks...)
		return func() string { _, err := pending.Wait(ctx); return formatResult(err) }
	case "resumeOrderingKey":
		d.client.ResumeOrderingKey(c.Queue, c.OrderingKey)
	case "startWorker":
		err = <-d.startWorker(c)
	case "continueTask":
		err = task.ContinueWith(c.Queue, fenceq.StepRequest{Payload: []byte(c.Payload), AwaitSignal: c.Signal, SignalTimeout: c.TimeoutMillis * time.Millisecond})
	case "sendSignal":
		var result fenceq.SignalResult
		if result, err = d.client.SendSignal(ctx, c.Queue, c.TaskKey, c.OrderingKey, c.Signal, content); result.Duplicate {
			return func() string { return "DUPLICATE" }
		}
	case "setResult":
		task.SetResult(content)
	case "waitForTask":
		return func() string {
			status, err := d.client.WaitForTask(ctx, c.Queue, c.TaskKey, c.OrderingKey, time.Minute)
			if err != nil {
				return formatResult(err)
			}
			return fmt.Sprintf("%s %x", status.State, status.Result)
		}
	case "runTaskNow", "rescheduleTask":
		repair := map[string]any{"action": "runNow"}
		if c.Type == "rescheduleTask" {
			repair = map[string]any{"action": "reschedule", "scheduleAt": 1}
		}
		err = d.client.CallAPI(ctx, "POST", "/v1/queues/"+c.Queue+"/tasks/"+c.TaskKey+"/repair", repair, nil)
	case "finishTask":
		select {
		case outcome <- failures[c.Outcome]:
		default:
		}
	case "shutdownWorker":
		stopWorker := d.stopWorker
		return func() string { return formatResult(stopWorker()) }
	default:
		err = fmt.Errorf("unknown command %s", c.Type)
	}
	return func() string { return formatResult(err) }
}

func formatResult(err error) string {
	var failure *fenceq.Error
	switch {
	case err == nil:
		return "OK"
	case errors.Is(err, fenceq.ErrOrderingKeySuspended):
		return "SUSPENDED"
	case errors.As(err, &failure):
		return failure.Code
	}
	return err.Error()
}

func main() {
	d := &driver{stopWorker: func() error { return nil }, closing: make(chan struct{}), outcomesByTaskKey: map[string]chan error{}}
	for decoder := json.NewDecoder(os.Stdin); decoder.More(); {
		var c command
		if err := decoder.Decode(&c); err != nil {
			panic(err)
		}
		getResult := d.startCommand(c)
		go func() { d.emitEvent(map[string]any{"id": c.ID, "result": getResult()}) }()
	}
	close(d.closing)
	if err := d.stopWorker(); errors.Is(err, fenceq.ErrShutdownTimeout) {
		panic(err)
	}
	d.client.Close()
}
