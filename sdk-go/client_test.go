// These tests cover what is specific to Go. The scenarios and the order of calls are tested in system-tests.
package fenceq

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

var background = context.Background()

// stubBroker commits every enqueue, refuses requests that name the queue "foreign", and hands out one task.
type stubBroker struct {
	// Enqueues wait until gate is closed.
	gate      chan struct{}
	hasLeased atomic.Bool
}

func (s *stubBroker) ServeHTTP(response http.ResponseWriter, r *http.Request) {
	var body struct{ Tasks []taskContent }
	json.NewDecoder(r.Body).Decode(&body)
	switch path := r.URL.Path; {
	case path == "/v1/leases" && !s.hasLeased.Swap(true):
		fmt.Fprint(response, `{"tasks": [{"taskId": "1", "payloadBase64": "/w==", "receipt": "r", "leaseMillis": 60000}]}`)
	case path == "/v1/tasks":
		<-s.gate
		if slices.ContainsFunc(body.Tasks, func(task taskContent) bool { return task.Queue == "foreign" }) {
			http.Error(response, `{"code": "PERMISSION_DENIED", "retryable": false}`, http.StatusForbidden)
			return
		}
		fmt.Fprintf(response, `{"results": [%s]}`, strings.Repeat(`,{"task": {"taskId": "1"}}`, len(body.Tasks))[1:])
	case strings.Contains(path, "/tasks/"):
		http.Error(response, `{"code": "TASK_NOT_FOUND", "retryable": false}`, http.StatusNotFound)
	case path == "/v1/queues/foreign":
		refuseRequest("PERMISSION_DENIED", false)(response, r)
	default:
		group, _, _ := strings.Cut(strings.TrimPrefix(path, "/v1/queues/"), ".")
		fmt.Fprintf(response, `{"orderingGroup": %q}`, group)
	}
}

func startClient(t *testing.T, options ClientOptions) (*Client, *stubBroker) {
	broker := &stubBroker{gate: make(chan struct{})}
	return connectToHandler(t, options, broker.ServeHTTP), broker
}

// assertResult expects a success if expectedText is empty, and otherwise an error that contains it.
func assertResult(t *testing.T, pending *PendingEnqueue, expectedText string) {
	t.Helper()
	_, err := pending.Wait(background)
	if (err == nil) != (expectedText == "") || !strings.Contains(fmt.Sprint(err), expectedText) {
		t.Fatalf("expected %q, got %v", expectedText, err)
	}
}

func TestInvalidTaskSuspendsOnlyItsGroup(t *testing.T) {
	client, broker := startClient(t, ClientOptions{})
	close(broker.gate)
	refund := TaskRequest{TaskKey: "refund", OrderingKey: "7"}
	assertResult(t, client.SubmitTasks("pay.charges", TaskRequest{TaskKey: "\xff", OrderingKey: "7"}), "UTF-8")
	assertResult(t, client.SubmitTasks("pay.refunds", refund), "suspended")
	assertResult(t, client.SubmitTasks("mail.receipts", refund), "")
	client.ResumeOrderingKey("mail.receipts", "7")
	assertResult(t, client.SubmitTasks("pay.refunds", refund), "suspended")
	client.ResumeOrderingKey("pay.charges", "7")
	assertResult(t, client.SubmitTasks("pay.refunds", refund), "")
}

func TestRefusalOfRequestFailsOnlyItsCause(t *testing.T) {
	client, broker := startClient(t, ClientOptions{})
	close(broker.gate)
	var batch []*batchEntry
	for _, queue := range []string{"foreign", "own"} {
		tasks := []encodedTask{encodeTask(queue, TaskRequest{TaskKey: "charge"})}
		batch = append(batch, &batchEntry{tasks: tasks, outcome: make(chan enqueueOutcome, 1)})
	}
	client.producer.batcher.sendBatch(batch)
	if refused, allowed := <-batch[0].outcome, <-batch[1].outcome; refused.failure == nil || allowed.failure != nil {
		t.Fatalf("got %v and %v", refused.failure, allowed.failure)
	}
}

func TestFullBufferSuspendsKeyAndCancellationDoesNot(t *testing.T) {
	client, broker := startClient(t, ClientOptions{MaxPendingBytes: 2000})
	cancelled, cancel := context.WithCancel(background)
	cancel()
	_, err := client.EnqueueTask(cancelled, "q", TaskRequest{TaskKey: "first", OrderingKey: "7"})
	if failure := new(*Error); !errors.Is(err, context.Canceled) || !errors.As(err, failure) || !(*failure).IsOutcomeUnknown() {
		t.Errorf("got %v", err)
	}
	second := client.SubmitTasks("q", TaskRequest{TaskKey: "second", OrderingKey: "7"})
	large := client.SubmitTasks("q", TaskRequest{TaskKey: "large", OrderingKey: "7", Payload: make([]byte, 2000)})
	last := client.SubmitTasks("q", TaskRequest{TaskKey: "last", OrderingKey: "7"})
	close(broker.gate)
	assertResult(t, second, "")
	assertResult(t, large, CodeOverloaded)
	assertResult(t, last, "suspended")
	client.Close()
	assertResult(t, client.SubmitTasks("q", TaskRequest{TaskKey: "late"}), "closed")
}

func TestKeyWithTooManyFailedTasksNeedsResume(t *testing.T) {
	client, broker := startClient(t, ClientOptions{})
	close(broker.gate)
	var tasks []TaskRequest
	for index := range maxFailedTasksPerKey + 1 {
		tasks = append(tasks, TaskRequest{TaskKey: fmt.Sprint(index), OrderingKey: "7"})
	}
	assertResult(t, client.SubmitTasks("foreign", tasks...), "PERMISSION_DENIED")
	assertResult(t, client.SubmitTasks("foreign", tasks[0]), "many enqueues")
	client.ResumeOrderingKey("foreign", "7")
	assertResult(t, client.SubmitTasks("own", tasks[0]), "")
}

func TestLostOrderSuspendsOnlyItsGroup(t *testing.T) {
	broker := &stubBroker{gate: make(chan struct{})}
	close(broker.gate)
	var hasRefused atomic.Bool
	client := connectToHandler(t, ClientOptions{}, func(response http.ResponseWriter, r *http.Request) {
		if hasRefused.Swap(true) {
			broker.ServeHTTP(response, r)
		} else {
			refuseRequest(CodeUnavailable, false)(response, r)
		}
	})
	task := TaskRequest{TaskKey: "charge", OrderingKey: "7"}
	for _, queue := range []string{"pay.charges", "pay.charges", "pay.refunds"} {
		assertResult(t, client.SubmitTasks(queue, task), "resume the key")
	}
	assertResult(t, client.SubmitTasks("mail.receipts", task), "")
	client.ResumeOrderingKey("pay.fees", "7")
	assertResult(t, client.SubmitTasks("pay.charges", task), "")
}

func TestCallAfterResumeOutlastsFailedLookups(t *testing.T) {
	t.Parallel()
	broker := &stubBroker{gate: make(chan struct{})}
	close(broker.gate)
	outageEnd := time.Now().Add(lookupTimeout * 3 / 2)
	client := connectToHandler(t, ClientOptions{}, func(response http.ResponseWriter, r *http.Request) {
		if time.Now().After(outageEnd) {
			broker.ServeHTTP(response, r)
		} else {
			refuseRequest(CodeUnavailable, true)(response, r)
		}
	})
	assertResult(t, client.SubmitTasks("pay.refunds", TaskRequest{TaskKey: "\xff", OrderingKey: "7"}), "UTF-8")
	client.ResumeOrderingKey("pay.charges", "7")
	assertResult(t, client.SubmitTasks("pay.charges", TaskRequest{TaskKey: "charge", OrderingKey: "7"}), "")
}

func TestResumeFailsCallsBehindFailedOne(t *testing.T) {
	for _, resumeKey := range []func(*Client){(*Client).ResumeAllOrderingKeys, func(c *Client) { c.ResumeOrderingKey("foreign", "7") }} {
		client, broker := startClient(t, ClientOptions{})
		charge := client.SubmitTasks("foreign", TaskRequest{TaskKey: "charge", OrderingKey: "7"})
		refund := client.SubmitTasks("pay.refunds", TaskRequest{TaskKey: "refund", OrderingKey: "7"})
		close(broker.gate)
		assertResult(t, charge, "PERMISSION_DENIED")
		resumeKey(client)
		assertResult(t, client.SubmitTasks("pay.charges", TaskRequest{TaskKey: "charge", OrderingKey: "7"}), "")
		assertResult(t, refund, "suspended")
	}
}

func TestShutdownTimeoutCancelsHandler(t *testing.T) {
	client, _ := startClient(t, ClientOptions{})
	ctx, stop := context.WithCancel(background)
	payloads, finish := make(chan []byte), make(chan struct{})
	defer close(finish)
	err := client.RunWorker(ctx, WorkerOptions{ShutdownTimeout: time.Millisecond}, func(ctx context.Context, task *Task) error {
		stop()
		<-ctx.Done()
		payloads <- task.Payload
		<-finish
		return nil
	})
	if payload := <-payloads; !errors.Is(err, ErrShutdownTimeout) || string(payload) != "\xff" {
		t.Fatalf("got %v and the payload %q", err, payload)
	}
}

func TestInvalidTokenAppearsInNoError(t *testing.T) {
	_, err := NewClient(ClientOptions{Addresses: []string{"127.0.0.1:1"}, Token: "ID.secret\nX: y"})
	if err == nil || strings.Contains(err.Error(), "secret") {
		t.Fatalf("got %v", err)
	}
}

func TestRetryStatesItsAgeAndTheHistoryIDOfItsRefusal(t *testing.T) {
	headers := make(chan http.Header, 2)
	client := connectToHandler(t, ClientOptions{}, func(response http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/tasks" {
			return
		}
		if headers <- r.Header; len(headers) == 2 {
			fmt.Fprint(response, `{"results": [{"task": {"taskId": "1"}}]}`)
			return
		}
		time.Sleep(150 * time.Millisecond)
		fmt.Fprint(response, `{"results": [{"problem": {"code": "UNAVAILABLE", "retryable": true, "historyId": "7"}}]}`)
	})
	assertResult(t, client.SubmitTasks("mail", TaskRequest{TaskKey: "receipt"}), "")
	first, retry := <-headers, <-headers
	if first.Get("Fenceq-Known-History-Ids") != "0" || retry.Get("Fenceq-Known-History-Ids") != "0,7" ||
		retry.Get("Fenceq-Retry-Age-Millis") == "" || retry.Get("Fenceq-Call-Age-Millis") != "" {
		t.Fatalf("got %v and %v", first, retry)
	}
}

func TestEachTaskOfARepeatedBatchStatesItsOwnAge(t *testing.T) {
	var isRefused atomic.Bool
	ages := make(chan []struct{ AgeMillis *int64 }, 1)
	client := connectToHandler(t, ClientOptions{}, func(response http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/tasks" {
			return
		}
		if !isRefused.Swap(true) {
			time.Sleep(200 * time.Millisecond)
			fmt.Fprint(response, `{"results": [{"problem": {"code": "PERMISSION_DENIED", "retryable": false}}]}`)
			return
		}
		var body struct{ Tasks []struct{ AgeMillis *int64 } }
		_ = json.NewDecoder(r.Body).Decode(&body)
		ages <- body.Tasks
		fmt.Fprint(response, `{"results": [{"task": {"taskId": "1"}}, {"task": {"taskId": "2"}}]}`)
	})
	payout, charge := TaskRequest{TaskKey: "payout", OrderingKey: "k"}, TaskRequest{TaskKey: "charge", OrderingKey: "k"}
	assertResult(t, client.SubmitTasks("q", payout), "PERMISSION_DENIED")
	assertResult(t, client.SubmitTasks("q", payout, charge), "")
	if tasks := <-ages; tasks[0].AgeMillis == nil || tasks[1].AgeMillis == nil || *tasks[1].AgeMillis >= *tasks[0].AgeMillis {
		t.Fatalf("got %v", tasks)
	}
}

func TestCallsOfDifferentAgesShareNoRequest(t *testing.T) {
	// No sender starts, so all entries wait.
	b := &batcher{senderCount: maxConcurrentRequests}
	now := time.Now()
	for _, age := range []time.Duration{time.Hour, 0, time.Hour, ageResolution, 0} {
		b.addEntry(&batchEntry{tasks: []encodedTask{encodeTask("q", TaskRequest{TaskKey: "charge"})}, firstCallTime: now.Add(-age)}, false)
	}
	var ages [][]time.Duration
	for batch := b.takeBatch(); len(batch) > 0; batch = b.takeBatch() {
		ages = append(ages, nil)
		for _, entry := range batch {
			ages[len(ages)-1] = append(ages[len(ages)-1], now.Sub(entry.firstCallTime))
		}
	}
	if fmt.Sprint(ages) != "[[1h0m0s 1h0m0s] [0s 0s] [100ms]]" {
		t.Fatalf("got %v", ages)
	}
}
