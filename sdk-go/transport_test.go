package fenceq

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// startScriptedClient answers the requests with the functions of script in turn, and later ones with a success. It
// fails every probe.
func startScriptedClient(t *testing.T, options ClientOptions, script ...http.HandlerFunc) *Client {
	var requestCount atomic.Int64
	return connectToHandler(t, options, func(response http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/healthz" {
			closeConnection(response, r)
		} else if index := int(requestCount.Add(1)) - 1; index < len(script) {
			script[index](response, r)
		} else {
			fmt.Fprint(response, "{}")
		}
	})
}

func connectToHandler(t *testing.T, options ClientOptions, handler http.HandlerFunc) *Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	options.Addresses = []string{server.Listener.Addr().String()}
	client, err := NewClient(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func closeConnection(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func refuseRequest(code string, isRetryable bool) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		http.Error(response, fmt.Sprintf(`{"code": %q, "retryable": %t}`, code, isRetryable), http.StatusConflict)
	}
}

func assertCode(t *testing.T, err error, expectedCode string) {
	t.Helper()
	if failure := new(*Error); !errors.As(err, failure) || (*failure).Code != expectedCode {
		t.Fatalf("expected %s, got %v", expectedCode, err)
	}
}

func TestBrokerDecidesWhetherErrorIsRetryable(t *testing.T) {
	client := startScriptedClient(t, ClientOptions{}, refuseRequest("PREDECESSOR_MISSING", true))
	if err := client.CallAPI(background, "POST", "/v1/queues/q/tasks", nil, nil); err != nil {
		t.Fatal(err)
	}
}

func TestChangeIsNotRepeatedAfterLostResponse(t *testing.T) {
	for _, method := range []string{"PUT", "DELETE", "POST"} {
		client := startScriptedClient(t, ClientOptions{}, refuseRequest(CodeOverloaded, true), closeConnection)
		assertCode(t, client.CallAPI(background, method, "/v1/queues/q", nil, nil), CodeOutcomeUnknown)
	}
}

func TestReadReportsAnswerAfterLostResponse(t *testing.T) {
	client := startScriptedClient(t, ClientOptions{}, closeConnection, refuseRequest("TASK_NOT_FOUND", false))
	_, err := client.GetTask(background, "q", "charge", "")
	assertCode(t, err, "TASK_NOT_FOUND")
}

func TestWaitExtendsTimeoutAndRetryAsksForItsRest(t *testing.T) {
	refuseAfterDelay := func(response http.ResponseWriter, r *http.Request) {
		time.Sleep(200 * time.Millisecond)
		refuseRequest(CodeUnavailable, true)(response, r)
	}
	checkWait := func(response http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		text := regexp.MustCompile(`\d+`).FindString(r.URL.RawQuery + string(body))
		if waitMillis, _ := strconv.Atoi(text); waitMillis <= 0 || waitMillis > 59_800 {
			t.Errorf("the retry has waitMillis=%s", text)
		}
		fmt.Fprint(response, "{}")
	}
	options := ClientOptions{CallTimeout: 100 * time.Millisecond}
	client := startScriptedClient(t, options, refuseAfterDelay, checkWait, refuseAfterDelay, checkWait)
	err := errors.Join(
		client.CallAPI(background, "GET", "/v1/groups/g/events?waitMillis=60000&cursor=c", nil, nil),
		client.CallAPI(background, "POST", "/v1/leases", jsonObject{"waitMillis": 60_000}, nil))
	if err != nil {
		t.Fatal(err)
	}
}

func TestArrivingBodyNeedsNoProbe(t *testing.T) {
	t.Parallel()
	client := startScriptedClient(t, ClientOptions{}, func(response http.ResponseWriter, _ *http.Request) {
		for range 40 {
			fmt.Fprint(response, " ")
			response.(http.Flusher).Flush()
			time.Sleep(50 * time.Millisecond)
		}
		fmt.Fprint(response, "{}")
	})
	if err := client.CallAPI(background, "POST", "/v1/leases", nil, nil); err != nil {
		t.Fatal(err)
	}
}

func TestLargeRequestLeavesConnectionsToLostBroker(t *testing.T) {
	t.Parallel()
	const connectionCount = 16
	var allConnected, calls sync.WaitGroup
	var lostAddresses sync.Map
	allConnected.Add(connectionCount)
	client := connectToHandler(t, ClientOptions{}, func(response http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		if r.URL.Path == "/v1/other" {
			lostAddresses.Store(r.RemoteAddr, true)
			allConnected.Done()
			allConnected.Wait()
		} else if _, isLost := lostAddresses.Load(r.RemoteAddr); isLost && r.URL.Path != "/healthz" {
			<-r.Context().Done() // Probes succeed, as they do on a connection to another broker.
		}
		fmt.Fprint(response, `{"results": [{"task": {"taskId": "1"}}]}`)
	})
	calls.Add(connectionCount)
	for range connectionCount {
		go func() {
			defer calls.Done()
			client.CallAPI(background, "POST", "/v1/other", nil, nil)
		}()
	}
	calls.Wait()
	assertResult(t, client.SubmitTasks("q", TaskRequest{TaskKey: "charge", Payload: make([]byte, 1<<20)}), "")
}

func TestUploadThatProxyBuffersIsSentOnce(t *testing.T) {
	t.Parallel()
	const linkBytesPerSecond = 150_000
	var uploadCount atomic.Int64
	client := connectToHandler(t, ClientOptions{}, func(response http.ResponseWriter, r *http.Request) {
		byteCount, _ := io.Copy(io.Discard, r.Body)
		if byteCount > 1<<20 {
			uploadCount.Add(1)
		}
		time.Sleep(time.Duration(byteCount) * time.Second / linkBytesPerSecond)
		fmt.Fprint(response, `{"results": [{"task": {"taskId": "1"}}]}`)
	})
	assertResult(t, client.SubmitTasks("q", TaskRequest{TaskKey: "charge", Payload: make([]byte, 1<<20)}), "")
	if count := uploadCount.Load(); count != 1 {
		t.Fatalf("the task was uploaded %d times", count)
	}
}

func TestWorkerEndsOnlyIfNewPollIsUnauthenticatedToo(t *testing.T) {
	answerPoll := func(response http.ResponseWriter, _ *http.Request) { fmt.Fprint(response, "{}") }
	refusal := refuseRequest("UNAUTHENTICATED", false)
	var hasContinued atomic.Bool
	client := startScriptedClient(t, ClientOptions{}, answerPoll, refusal, func(response http.ResponseWriter, r *http.Request) {
		hasContinued.Store(true)
		answerPoll(response, r)
	}, refusal, refusal)
	assertCode(t, client.RunWorker(background, WorkerOptions{}, func(context.Context, *Task) error { return nil }), "UNAUTHENTICATED")
	if !hasContinued.Load() {
		t.Fatal("the worker has ended at the first refusal")
	}
}

func TestTokenFileMayBeginWithByteOrderMark(t *testing.T) {
	file := filepath.Join(t.TempDir(), "token")
	if err := os.WriteFile(file, []byte("\ufeffID.secret\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if source, err := newTokenSource("", file); err != nil || source.token != "ID.secret" {
		t.Fatalf("got %v", err)
	}
}
