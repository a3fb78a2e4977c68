package fenceq

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

const taskOverheadBytes = 512

// enqueueCall holds tasks of one queue and ordering key that are committed together or not at all.
type enqueueCall struct {
	orderingKey string
	tasks       []encodedTask
	// resultIndexes has the index of each task among the caller's.
	resultIndexes                         []int
	byteCount                             int
	deadline                              time.Time
	refusal                               *Error
	isSent, mayBeApplied, mustBeSentAlone bool
	// rejection is set if a resume has found the call behind a failure. The call then fails at its turn.
	rejection *failure
	// outcome is set before done is closed.
	outcome enqueueOutcome
	done    chan struct{}
}

// callQueue holds the calls of one ordering key that have no result, or one call without a key.
type callQueue struct {
	orderingKey string
	calls       []*enqueueCall
}

// producer commits the tasks of each ordering key in call order, with at most one unresolved request per key.
type producer struct {
	callTimeout     time.Duration
	maxPendingBytes int
	batcher         *batcher
	retryBudget     retryBudget
	senders         sync.WaitGroup

	// mutex also guards the pending calls. A sender holds it except during requests.
	mutex        sync.Mutex
	suspensions  suspensions
	queuesByKey  map[string]*callQueue
	pendingBytes int
	isClosed     bool
}

// PendingEnqueue is the future result of SubmitTasks.
type PendingEnqueue struct {
	calls     []*enqueueCall
	taskCount int
	isRefused bool
}

// Wait returns one result per task, or the first failure. If ctx is done before, the enqueue continues in its
// position, and the error is OUTCOME_UNKNOWN.
func (p *PendingEnqueue) Wait(ctx context.Context) ([]EnqueueResult, error) {
	if p.isRefused {
		return nil, ErrClosed
	}
	for _, call := range p.calls {
		select {
		case <-call.done:
		case <-ctx.Done():
			return nil, &Error{Code: CodeOutcomeUnknown, Detail: "the context ended before the enqueue", cause: ctx.Err()}
		}
	}
	results := make([]EnqueueResult, p.taskCount)
	for _, call := range p.calls {
		if call.outcome.failure != nil {
			return nil, call.outcome.failure
		}
		for index, result := range call.outcome.results {
			results[call.resultIndexes[index]] = result
		}
	}
	return results, nil
}

func (p *producer) submitTasks(queue string, tasks []TaskRequest) *PendingEnqueue {
	pending := &PendingEnqueue{taskCount: len(tasks)}
	callsByKey := map[string]*enqueueCall{}
	for index, task := range tasks {
		call := callsByKey[task.OrderingKey]
		if call == nil || task.OrderingKey == "" {
			call = &enqueueCall{orderingKey: task.OrderingKey, done: make(chan struct{})}
			callsByKey[task.OrderingKey], pending.calls = call, append(pending.calls, call)
		}
		encoded := encodeTask(queue, task)
		call.tasks, call.resultIndexes = append(call.tasks, encoded), append(call.resultIndexes, index)
		if encoded.refusal != nil {
			call.refusal = encoded.refusal
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if pending.isRefused = p.isClosed; !p.isClosed {
		for _, call := range pending.calls {
			p.addCall(call)
		}
	}
	return pending
}

func (p *producer) resumeKey(queue, key string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var calls []*enqueueCall
	if pending := p.queuesByKey[key]; pending != nil {
		calls = pending.calls
	}
	p.suspensions.resumeKey(&queue, key, calls)
}

func (p *producer) resumeAllKeys() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.suspensions.resumeAllKeys(p.queuesByKey)
}

func (p *producer) close() {
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	p.senders.Wait()
}

func (p *producer) addCall(call *enqueueCall) {
	call.deadline = time.Now().Add(p.callTimeout)
	call.byteCount = countBytes(call.tasks) + len(call.tasks)*taskOverheadBytes
	if call.refusal == nil && p.pendingBytes > 0 && p.pendingBytes+call.byteCount > p.maxPendingBytes {
		call.refusal = newError(CodeOverloaded, "the pending enqueues exceed MaxPendingBytes=%d", p.maxPendingBytes)
	}
	if call.refusal != nil { // It waits for its turn too, because its failure must keep its position.
		call.byteCount = 0
		for index := range call.tasks {
			call.tasks[index].json = nil
		}
	}
	p.pendingBytes += call.byteCount
	if queue := p.queuesByKey[call.orderingKey]; queue != nil {
		queue.calls = append(queue.calls, call)
		return
	}
	queue := &callQueue{call.orderingKey, []*enqueueCall{call}}
	if call.orderingKey != "" {
		p.queuesByKey[call.orderingKey] = queue
	}
	p.senders.Add(1)
	go p.sendCalls(queue)
}

func (p *producer) sendCalls(queue *callQueue) {
	defer p.senders.Done()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(queue.calls) > 0 {
		first := queue.calls[0]
		if first.refusal != nil && first.rejection == nil {
			p.resolveFirstCall(queue, enqueueOutcome{failure: first.refusal})
		} else if queue.orderingKey == "" || (first.rejection == nil && !p.suspensions.mayBeSuspended(queue.orderingKey)) {
			p.sendTogether(queue, queue.countCombinableCalls())
		} else if rejection := p.suspensions.checkCall(first); rejection != nil {
			p.finishFirstCall(queue, enqueueOutcome{failure: cmp.Or(first.refusal, rejection)})
		} else {
			p.sendTogether(queue, 1)
		}
	}
	delete(p.queuesByKey, queue.orderingKey)
}

// countCombinableCalls counts the first call, and those behind it that fit into the same atomic request.
func (q *callQueue) countCombinableCalls() int {
	first := q.calls[0]
	count, taskCount, byteCount := 1, len(first.tasks), first.byteCount
	for ; !first.mustBeSentAlone && count < len(q.calls); count++ {
		call := q.calls[count]
		taskCount, byteCount = taskCount+len(call.tasks), byteCount+call.byteCount
		isFull := taskCount > maxBatchTasks || byteCount > maxBatchBytes
		if isFull || call.refusal != nil || call.rejection != nil || call.tasks[0].queue != first.tasks[0].queue {
			break
		}
	}
	return count
}

// sendTogether sends the first callCount calls. Those for which a failure need not be final stay in queue.
func (p *producer) sendTogether(queue *callQueue, callCount int) {
	batch := slices.Clone(queue.calls[:callCount])
	var tasks []encodedTask
	for _, call := range batch {
		tasks, call.isSent = append(tasks, call.tasks...), true
	}
	firstCallTime := tasks[0].callTime
	if queue.orderingKey != "" {
		firstCallTime = p.suspensions.restoreFirstCallTimes(queue.orderingKey, tasks)
	}
	var outcome enqueueOutcome
	p.mutex.Unlock()
	failure := retryUntil(context.Background(), batch[0].deadline, idempotentChange, &p.retryBudget, func(ctx context.Context) *Error {
		outcome = p.batcher.sendTasks(ctx, tasks, firstCallTime, queue.orderingKey != "")
		return outcome.failure
	})
	p.mutex.Lock()
	if failure == nil {
		for _, call := range batch {
			results := outcome.results[:len(call.tasks)]
			outcome.results = outcome.results[len(results):]
			p.resolveFirstCall(queue, enqueueOutcome{results: results})
		}
		return
	}
	for _, call := range batch {
		call.mayBeApplied = call.mayBeApplied || failure.IsOutcomeUnknown()
		call.isSent, call.mustBeSentAlone = false, true
	}
	// Before the deadline, any one call can have caused the failure, so each gets its own answer.
	if len(batch) == 1 || !time.Now().Before(batch[0].deadline) {
		p.resolveFirstCall(queue, enqueueOutcome{failure: failure})
	}
}

func (p *producer) resolveFirstCall(queue *callQueue, outcome enqueueOutcome) {
	if queue.orderingKey != "" {
		p.suspensions.recordOutcome(queue.calls[0], outcome.failure)
	}
	p.finishFirstCall(queue, outcome)
}

func (p *producer) finishFirstCall(queue *callQueue, outcome enqueueOutcome) {
	call := queue.calls[0]
	queue.calls[0], queue.calls = nil, queue.calls[1:]
	p.pendingBytes -= call.byteCount
	if outcome.failure != nil && call.mayBeApplied {
		outcome.failure = outcome.failure.withUnknownOutcome()
	}
	call.outcome, call.tasks = outcome, nil
	close(call.done)
}
