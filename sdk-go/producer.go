package fenceq

import (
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
	resultIndexes                 []int
	byteCount                     int
	deadline                      time.Time
	refusal                       *Error
	mayBeApplied, mustBeSentAlone bool
	// outcome is set before done is closed.
	outcome enqueueOutcome
	done    chan struct{}
}

// callQueue holds the calls of one ordering key that wait for their turn, or one call without a key.
type callQueue struct {
	orderingKey string
	calls       []*enqueueCall
}

// producer commits the tasks of each ordering key in call order, with at most one unresolved request per key.
type producer struct {
	callTimeout     time.Duration
	maxPendingBytes int
	batcher         *batcher
	suspensions     *suspensions
	senders         sync.WaitGroup

	mutex        sync.Mutex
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
	for {
		// Only this goroutine can suspend the key.
		mayBeSuspended := queue.orderingKey != "" && p.suspensions.mayBeSuspended(queue.orderingKey)
		batch := p.takeCalls(queue, !mayBeSuspended)
		if len(batch) == 0 {
			return
		}
		first := batch[0]
		if first.refusal != nil {
			p.resolveCall(first, enqueueOutcome{failure: first.refusal})
			continue
		}
		if mayBeSuspended {
			if rejection := p.suspensions.checkCall(queue.orderingKey, first.tasks, first.deadline); rejection != nil {
				p.finishCall(first, enqueueOutcome{failure: rejection})
				continue
			}
		}
		if unresolved := p.sendTogether(batch); len(unresolved) > 0 {
			p.mutex.Lock()
			queue.calls = slices.Concat(unresolved, queue.calls)
			p.mutex.Unlock()
		}
	}
}

// takeCalls returns the first call, and those behind it that fit into the same atomic request. It drops an empty queue.
func (p *producer) takeCalls(queue *callQueue, mayCombine bool) []*enqueueCall {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(queue.calls) == 0 {
		delete(p.queuesByKey, queue.orderingKey)
		return nil
	}
	first := queue.calls[0]
	mayCombine = mayCombine && first.refusal == nil && !first.mustBeSentAlone
	count, taskCount, byteCount := 1, len(first.tasks), first.byteCount
	for ; mayCombine && count < len(queue.calls); count++ {
		call := queue.calls[count]
		taskCount, byteCount = taskCount+len(call.tasks), byteCount+call.byteCount
		isFull := taskCount > maxBatchTasks || byteCount > maxBatchBytes
		if isFull || call.refusal != nil || call.tasks[0].queue != first.tasks[0].queue {
			break
		}
	}
	batch := slices.Clone(queue.calls[:count])
	clear(queue.calls[:count])
	queue.calls = queue.calls[count:]
	return batch
}

// sendTogether returns the calls for which a failure need not be final.
func (p *producer) sendTogether(batch []*enqueueCall) (unresolved []*enqueueCall) {
	var tasks []encodedTask
	for _, call := range batch {
		tasks = append(tasks, call.tasks...)
	}
	var firstCallTime time.Time
	if key := batch[0].orderingKey; key != "" {
		firstCallTime = p.suspensions.getFirstCallTime(key, tasks)
	}
	var outcome enqueueOutcome
	failure := retryUntil(context.Background(), batch[0].deadline, idempotentChange, func(ctx context.Context) *Error {
		outcome = p.batcher.sendTasks(ctx, tasks, firstCallTime)
		return outcome.failure
	})
	if failure == nil {
		for _, call := range batch {
			results := outcome.results[:len(call.tasks)]
			outcome.results = outcome.results[len(results):]
			p.resolveCall(call, enqueueOutcome{results: results})
		}
		return nil
	}
	for _, call := range batch {
		call.mayBeApplied, call.mustBeSentAlone = call.mayBeApplied || failure.IsOutcomeUnknown(), true
	}
	// Before the deadline, any one call can have caused the failure, so each gets its own answer.
	if len(batch) > 1 && time.Now().Before(batch[0].deadline) {
		return batch
	}
	p.resolveCall(batch[0], enqueueOutcome{failure: failure})
	return batch[1:]
}

func (p *producer) resolveCall(call *enqueueCall, outcome enqueueOutcome) {
	if call.orderingKey != "" {
		p.suspensions.recordOutcome(call.orderingKey, call.tasks, outcome.failure)
	}
	p.finishCall(call, outcome)
}

func (p *producer) finishCall(call *enqueueCall, outcome enqueueOutcome) {
	p.mutex.Lock()
	p.pendingBytes -= call.byteCount
	p.mutex.Unlock()
	if outcome.failure != nil && call.mayBeApplied {
		outcome.failure = outcome.failure.withUnknownOutcome()
	}
	call.outcome, call.tasks = outcome, nil
	close(call.done)
}
