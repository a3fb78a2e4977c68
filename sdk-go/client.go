// Package fenceq is the producer and the worker for the fenceq task queue.
package fenceq

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net/url"
	"strings"
	"time"
)

// ClientOptions configures NewClient. Only Addresses is required.
type ClientOptions struct {
	// Addresses holds the brokers, each as HOST:PORT.
	Addresses []string
	// PreferredAddress is the one to try first. The default is a random one.
	PreferredAddress string
	// CallTimeout limits a call with all its retries. The default is 30 s.
	CallTimeout time.Duration
	// An enqueue beyond MaxPendingBytes fails with OVERLOADED. A task counts as its encoded size plus 512 bytes. The
	// default is 64 MiB.
	MaxPendingBytes int
	// TLS enables TLS. Put the cluster's authority into its RootCAs.
	TLS *tls.Config
	// Token is the bearer token. TokenFile, instead, is read again every second while the client sends requests.
	Token, TokenFile string
	// Logger never receives a token, a payload or the text of a handler's error. The default is slog.Default().
	Logger *slog.Logger
}

// Client is safe for concurrent use, and one per process is enough.
type Client struct {
	transport   *transport
	producer    *producer
	endLifetime context.CancelFunc
}

// NewClient checks options. It connects only when a call needs it.
func NewClient(options ClientOptions) (*Client, error) {
	if options.CallTimeout < 0 || options.MaxPendingBytes < 0 {
		return nil, fmt.Errorf("fenceq: CallTimeout=%v and MaxPendingBytes=%d must not be negative", options.CallTimeout, options.MaxPendingBytes)
	}
	t, err := newTransport(options)
	if err != nil {
		return nil, err
	}
	lifetime, endLifetime := context.WithCancel(context.Background())
	p := &producer{
		callTimeout:     cmp.Or(options.CallTimeout, 30*time.Second),
		maxPendingBytes: cmp.Or(options.MaxPendingBytes, 64<<20),
		batcher:         &batcher{transport: t, lifetime: lifetime},
		queuesByKey:     map[string]*callQueue{},
	}
	p.suspensions = suspensions{lookups: lookups{t, &p.mutex, map[string]string{}}, failedTasksByKey: map[string][]*failedTask{}}
	return &Client{t, p, endLifetime}, nil
}

// EnqueueTask returns after the commit. A failure suspends the task's ordering key; see ErrOrderingKeySuspended. If
// ctx is done before, the enqueue continues in its position, and the error is OUTCOME_UNKNOWN.
func (c *Client) EnqueueTask(ctx context.Context, queue string, task TaskRequest) (EnqueueResult, error) {
	results, err := c.SubmitTasks(queue, task).Wait(ctx)
	if err != nil {
		return EnqueueResult{}, err
	}
	return results[0], nil
}

// SubmitTasks fixes the positions of tasks in their ordering keys, and returns without waiting for the commit. The
// tasks of one ordering key are committed atomically.
func (c *Client) SubmitTasks(queue string, tasks ...TaskRequest) *PendingEnqueue {
	return c.producer.submitTasks(queue, tasks)
}

// ResumeOrderingKey ends a suspension. The calls that wait behind it fail, and failed tasks stay missing or commit later.
func (c *Client) ResumeOrderingKey(queue, orderingKey string) {
	c.producer.resumeKey(queue, orderingKey)
}

// ResumeAllOrderingKeys does so for every key.
func (c *Client) ResumeAllOrderingKeys() { c.producer.resumeAllKeys() }

// CreateQueue creates the queue, or confirms an identical one. settings has the names of the HTTP API, and may be nil.
func (c *Client) CreateQueue(ctx context.Context, queue, orderingGroup string, settings map[string]any) error {
	fields := jsonObject{"orderingGroup": orderingGroup, "requestId": createRequestID()}
	maps.Copy(fields, settings)
	return c.callBroker(ctx, idempotentChange, request{method: "PUT", path: formatQueuePath(queue)}, fields, nil)
}

// TaskStatus is the main part of a task's status. CallAPI can decode all of it.
type TaskStatus struct {
	TaskID       uint64 `json:"taskId,string"`
	State        string `json:"state"`
	Attempt      int    `json:"attempt"`
	FailureCount int    `json:"failureCount"`
	// Result is empty unless the task has one, and the token may read payloads.
	Result []byte `json:"resultBase64"`
}

// GetTask returns the status of a task. orderingKey is empty for a task without one.
func (c *Client) GetTask(ctx context.Context, queue, taskKey, orderingKey string) (TaskStatus, error) {
	return c.WaitForTask(ctx, queue, taskKey, orderingKey, 0)
}

// WaitForTask returns the status once the task is finished, or after wait, which is at most a minute.
func (c *Client) WaitForTask(ctx context.Context, queue, taskKey, orderingKey string, wait time.Duration) (TaskStatus, error) {
	var response struct {
		TaskStatus
		TextResult string `json:"result"`
	}
	path := formatTaskPath(queue, taskKey) + formatQuery(orderingKey, "waitMillis", convertToMillis(wait))
	err := c.callBroker(ctx, readOnly, request{method: "GET", path: path}, nil, &response)
	response.Result = append(response.Result, response.TextResult...)
	return response.TaskStatus, err
}

// SignalResult describes a signal that a task has received.
type SignalResult struct {
	Duplicate bool `json:"duplicate"`
	// Late reports that the step that awaited the signal had already been handed out as timed out.
	Late bool `json:"late"`
}

// SendSignal gives an unfinished task the signal name. Repeating the call is safe.
func (c *Client) SendSignal(ctx context.Context, queue, taskKey, orderingKey, name string, payload []byte) (result SignalResult, err error) {
	fields := jsonObject{"payloadBase64": append([]byte{}, payload...)}
	if orderingKey != "" {
		fields["orderingKey"] = orderingKey
	}
	path := formatTaskPath(queue, taskKey) + "/signals/" + url.PathEscape(name)
	err = c.callBroker(ctx, idempotentChange, request{method: "POST", path: path}, fields, &result)
	return result, err
}

// CallAPI makes any request of the HTTP API, with retries. Only a GET is repeated after an unknown outcome. It encodes
// fields and decodes into response with encoding/json; each may be nil.
func (c *Client) CallAPI(ctx context.Context, method, path string, fields, response any) error {
	if !strings.HasPrefix(path, "/") {
		return newError("INVALID_ARGUMENT", "path must start with '/', but is %q", path)
	}
	kind := unrepeatableChange
	if method == "GET" {
		kind = readOnly
	}
	return c.callBroker(ctx, kind, request{method: method, path: path}, fields, response)
}

// Close waits for the result of every enqueue, and refuses later ones. Call it after RunWorker has returned.
func (c *Client) Close() {
	c.producer.close()
	c.endLifetime()
	c.transport.httpClient.CloseIdleConnections()
}

func (c *Client) callBroker(ctx context.Context, kind callKind, r request, fields, response any) (err error) {
	if fields != nil {
		if r.body, err = json.Marshal(fields); err != nil {
			return newError("INVALID_ARGUMENT", "%v", err)
		}
	}
	r.wait = r.findWait()
	deadline := time.Now().Add(c.producer.callTimeout)
	return c.transport.callBroker(ctx, deadline, kind, r, response).asError()
}
