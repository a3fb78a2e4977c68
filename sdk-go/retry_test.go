package fenceq

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

func countFastRetries(budget *retryBudget, now time.Time) (count int) {
	for range 2000 {
		if budget.reserveDelay(0, now) < time.Second {
			count++
		}
	}
	return count
}

func TestTimeAndSuccessesRefillRetryBudget(t *testing.T) {
	var budget retryBudget
	now := time.Now()
	counts := [3]int{countFastRetries(&budget, now)}
	for range 52 {
		budget.recordSuccess()
	}
	counts[1] = countFastRetries(&budget, now)
	counts[2] = countFastRetries(&budget, now.Add(3*time.Second))
	if expected := [3]int{1000, 10, 30}; counts != expected {
		t.Fatalf("expected %v fast retries, got %v", expected, counts)
	}
}

func TestEnqueueWithoutRetryTokenWaitsForMaximumBackoff(t *testing.T) {
	var requestCount atomic.Int32
	client := connectToHandler(t, ClientOptions{CallTimeout: 900 * time.Millisecond}, func(response http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/tasks" {
			requestCount.Add(1)
		}
		refuseRequest(CodeOverloaded, true)(response, r)
	})
	// As of an hour from now, so that no token is earned during the test.
	countFastRetries(&client.producer.retryBudget, time.Now().Add(time.Hour))

	if _, err := client.SubmitTasks("q", TaskRequest{TaskKey: "charge"}).Wait(background); err == nil {
		t.Fatal("expected a failure")
	}
	if requestCount.Load() > 1 {
		t.Fatalf("expected at most one try, got %d", requestCount.Load())
	}
}
