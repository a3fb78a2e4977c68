package fenceq

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	maxBatchTasks         = 1000
	maxBatchBytes         = 4 << 20
	maxConcurrentRequests = 32
	// No restore or recovery is faster, and no task key's retention is this exact.
	ageResolution = 100 * time.Millisecond
)

type enqueueOutcome struct {
	results []EnqueueResult
	failure *Error
}

type batchEntry struct {
	tasks          []encodedTask
	firstCallTime  time.Time
	hasOrderingKey bool
	outcome        chan enqueueOutcome
	// These fields are guarded by the batcher's mutex.
	isSent, isAbandoned, mustBeSentAlone bool
}

type periodEntries struct {
	startTime time.Time
	entries   []*batchEntry
}

// batcher combines the concurrent enqueues of different ordering keys into one request.
// The check against a restore has one age per request, so its calls began within the same ageResolution.
type batcher struct {
	transport *transport
	// lifetime is done when no enqueue awaits a response any more.
	lifetime context.Context

	mutex sync.Mutex
	// periods has the waiting entries, in the order of each period's first entry.
	periods     []*periodEntries
	senderCount int
	// knownHistoryIDs has those that refusals have named.
	knownHistoryIDs []uint64
}

// sendTasks makes one try for tasks that are committed together or not at all.
func (b *batcher) sendTasks(ctx context.Context, tasks []encodedTask, firstCallTime time.Time, hasOrderingKey bool) enqueueOutcome {
	entry := &batchEntry{tasks: tasks, firstCallTime: firstCallTime, hasOrderingKey: hasOrderingKey, outcome: make(chan enqueueOutcome, 1)}
	b.addEntry(entry, false)
	select {
	case outcome := <-entry.outcome:
		return outcome
	case <-ctx.Done():
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entry.isAbandoned = true
	if entry.isSent {
		return enqueueOutcome{failure: newError(CodeOutcomeUnknown, "the call timed out")}
	}
	return enqueueOutcome{failure: newError(CodeUnavailable, "the call timed out")}
}

func (b *batcher) addEntry(entry *batchEntry, mustBeSentAlone bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entry.isSent, entry.mustBeSentAlone = false, mustBeSentAlone
	index := slices.IndexFunc(b.periods, func(period *periodEntries) bool {
		return entry.firstCallTime.Sub(period.startTime).Abs() < ageResolution/2
	})
	if index < 0 {
		index, b.periods = len(b.periods), append(b.periods, &periodEntries{startTime: entry.firstCallTime})
	}
	b.periods[index].entries = append(b.periods[index].entries, entry)
	if b.senderCount < maxConcurrentRequests {
		b.senderCount++
		go func() {
			for batch := b.takeBatch(); len(batch) > 0; batch = b.takeBatch() {
				b.sendBatch(batch)
			}
		}()
	}
}

// takeBatch ends the calling sender if it returns no entry.
func (b *batcher) takeBatch() (batch []*batchEntry) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for len(batch) == 0 && len(b.periods) > 0 {
		if batch = b.periods[0].takeBatch(); len(b.periods[0].entries) == 0 {
			b.periods[0], b.periods = nil, b.periods[1:]
		}
	}
	if len(batch) == 0 {
		b.senderCount--
	}
	return batch
}

func (p *periodEntries) takeBatch() (batch []*batchEntry) {
	for taskCount, byteCount := 0, 0; len(p.entries) > 0; p.entries[0], p.entries = nil, p.entries[1:] {
		entry := p.entries[0]
		if entry.isAbandoned {
			continue
		}
		taskCount, byteCount = taskCount+len(entry.tasks), byteCount+countBytes(entry.tasks)
		isFull := taskCount > maxBatchTasks || byteCount > maxBatchBytes
		if len(batch) > 0 && (isFull || entry.mustBeSentAlone || batch[0].mustBeSentAlone) {
			break
		}
		entry.isSent = true
		batch = append(batch, entry)
	}
	return batch
}

func (b *batcher) sendBatch(batch []*batchEntry) {
	r := request{method: "POST", path: "/v1/tasks", body: []byte(`{"tasks":[`), headers: b.createHeaders(batch)}
	// If the headers state the age of the oldest task, each task states its own.
	hasAge := slices.ContainsFunc(batch, func(entry *batchEntry) bool { return time.Since(entry.firstCallTime) >= ageResolution })
	for _, entry := range batch {
		for _, task := range entry.tasks {
			r.body = append(r.body, '{')
			if hasAge {
				r.body = fmt.Appendf(r.body, `"ageMillis":%d,`, time.Since(task.callTime).Milliseconds())
			}
			r.body = append(append(r.body, task.json[1:]...), ',')
		}
	}
	r.body = append(r.body[:len(r.body)-1], "]}"...)
	var response batchResponse
	broker := b.transport.current.Load()
	failure := b.transport.sendRequest(b.lifetime, broker, r, &response)
	b.recordHistoryIDs(response)
	outcomes := make([]enqueueOutcome, len(batch))
	for index, entry := range batch {
		if outcomes[index].failure = failure; failure == nil {
			outcomes[index] = response.takeOutcome(len(entry.tasks))
		}
	}
	if failure == nil && !slices.ContainsFunc(outcomes, func(o enqueueOutcome) bool { return o.failure == nil }) {
		b.transport.recordFailure(broker, outcomes[0].failure)
	}
	for index, entry := range batch {
		if len(batch) > 1 && ((failure != nil && !failure.IsRetryable()) || outcomes[index].failure.isSuspension()) {
			// Another entry can be the cause, by its age or by a queue beyond the token's scope.
			b.addEntry(entry, true)
		} else {
			entry.outcome <- outcomes[index]
		}
	}
}

func (b *batcher) createHeaders(batch []*batchEntry) map[string]string {
	agesByName := map[string]time.Duration{}
	for _, entry := range batch {
		name := "Fenceq-Retry-Age-Millis"
		if entry.hasOrderingKey {
			name = "Fenceq-Call-Age-Millis"
		}
		agesByName[name] = max(agesByName[name], time.Since(entry.firstCallTime))
	}
	historyIDs := "0"
	b.mutex.Lock()
	for _, id := range b.knownHistoryIDs {
		historyIDs += fmt.Sprint(",", id)
	}
	b.mutex.Unlock()
	headers := map[string]string{"Fenceq-Known-History-Ids": historyIDs}
	for name, age := range agesByName {
		if age >= ageResolution {
			headers[name] = fmt.Sprint(age.Milliseconds())
		}
	}
	return headers
}

func (b *batcher) recordHistoryIDs(response batchResponse) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, result := range response.Results {
		if id := result.Problem.HistoryID; id != 0 && !slices.Contains(b.knownHistoryIDs, id) {
			b.knownHistoryIDs = append(b.knownHistoryIDs, id)
		}
	}
}

type batchResponse struct {
	Results []struct {
		Task    *EnqueueResult
		Problem problem
	}
}

func (r *batchResponse) takeOutcome(taskCount int) (outcome enqueueOutcome) {
	count := min(taskCount, len(r.Results))
	for _, result := range r.Results[:count] {
		if result.Task != nil {
			outcome.results = append(outcome.results, *result.Task)
		} else if outcome.failure == nil {
			outcome.failure = result.Problem.createError()
		}
	}
	r.Results = r.Results[count:]
	if outcome.failure == nil && len(outcome.results) < taskCount {
		outcome.failure = newError(CodeOutcomeUnknown, "the response lacks the result of a task")
	}
	return outcome
}

func countBytes(tasks []encodedTask) (byteCount int) {
	for _, task := range tasks {
		byteCount += len(task.json)
	}
	return byteCount
}
