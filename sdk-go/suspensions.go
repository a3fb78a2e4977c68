package fenceq

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	maxFailedTasksPerKey = 10_000
	maxFailedTasks       = 500_000
)

type failure struct {
	queue string
	// causeQueue is that of the task whose failure made this one fail. Resuming it removes this task too.
	causeQueue string
	resumes    []resume
}

type failedTask struct {
	failure
	identity      taskIdentity
	index         int
	contentDigest *uint64
	callTime      time.Time
	// checkedTime is when it last failed, or was found missing for a rejection. Earlier calls, which can be many, need no lookups.
	checkedTime time.Time
	// The order behind this task is lost, by a restore or by too many failed tasks, so its commit does not help.
	requiresResume bool
}

func (t *failedTask) isRepeatable() bool { return !t.requiresResume && len(t.resumes) == 0 }

func (t *failedTask) describeSuspension() string {
	if len(t.resumes) > 0 {
		return fmt.Sprintf("the group of the queue %q or of the resumed one is not yet known; repeat the call", t.queue)
	} else if t.requiresResume {
		return fmt.Sprintf("too many enqueues have failed, or one precedes a restore; resume the key in the queue %q", t.queue)
	}
	return fmt.Sprintf("the enqueue of the task key %q to the queue %q failed; repeat it or resume the key", t.identity.taskKey, t.queue)
}

// suspensions remembers the failed enqueues of each ordering key, and decides which calls may follow them. A task's
// first call fixes its position in its key, until the task is committed or the key is resumed. The caller of each
// method holds the mutex of lookups.
type suspensions struct {
	lookups
	// Each slice is sorted by index.
	failedTasksByKey    map[string][]*failedTask
	failedTaskCount     int
	areAllKeysSuspended bool
	lastIndex           int
}

func (s *suspensions) mayBeSuspended(key string) bool {
	return s.areAllKeysSuspended || len(s.failedTasksByKey[key]) > 0
}

// checkCall records and returns a rejection if call would overtake an uncommitted task.
func (s *suspensions) checkCall(call *enqueueCall) *Error {
	key, queue := call.orderingKey, call.tasks[0].queue
	var refusedQueues map[string]bool // It is nil before the first lookup of groups.
	for confirmedTasks := map[taskIdentity]bool{}; call.rejection == nil; {
		if s.areAllKeysSuspended {
			return createRejection(key, "too many enqueues have failed; resume all ordering keys")
		}
		task, failed := s.findConflict(s.failedTasksByKey[key], call.tasks, confirmedTasks)
		if failed == nil {
			return nil
		}
		// A late try or another client may have committed the failed task. A duplicate overtakes nothing.
		switch mayLookUp, lookupTime := failed.isRepeatable() && !task.callTime.Before(failed.checkedTime), time.Now(); {
		case len(failed.resumes) > 0 && (refusedQueues == nil || lookupTime.Before(call.deadline)),
			refusedQueues == nil && s.compareQueues(queue, failed.queue) == unknownGroup:
			refusedQueues = s.lookUpGroups(s.listQueues(call), call.deadline)
			s.decideResumes(key, refusedQueues)
		case mayLookUp && s.isCommitted(key, failed.identity, failed.contentDigest, call.deadline):
			s.recordSuccess(key, failed.identity)
		case mayLookUp && s.isCommitted(key, task.taskIdentity, task.contentDigest, call.deadline):
			s.recordSuccess(key, task.taskIdentity)
			confirmedTasks[task.taskIdentity] = true
		case call.rejection == nil:
			if mayLookUp {
				failed.checkedTime = lookupTime
			}
			s.recordTasks(call, s.createFailure(queue, &failed.failure, refusedQueues))
			return createRejection(key, failed.describeSuspension())
		}
	}
	if !s.isResumed(call.rejection, refusedQueues) {
		s.recordTasks(call, call.rejection)
	}
	return createRejection(key, "an earlier enqueue failed, and this call preceded the resume")
}

func createRejection(key, reason string) *Error {
	detail := fmt.Sprintf("the ordering key %q is suspended: %s", key, reason)
	return &Error{Code: CodeUnavailable, Detail: detail, cause: ErrOrderingKeySuspended}
}

// findConflict returns the first of tasks that cannot take the position of the next failed task, and that task. A
// queue whose group is unknown is assumed to share that of every other, which is always safe.
func (s *suspensions) findConflict(failedTasks []*failedTask, tasks []encodedTask, confirmed map[taskIdentity]bool) (encodedTask, *failedTask) {
	skipped := map[taskIdentity]bool{}
	maps.Copy(skipped, confirmed)
	for _, failed := range failedTasks {
		index := slices.IndexFunc(tasks, func(task encodedTask) bool { return !skipped[task.taskIdentity] })
		if index < 0 {
			break
		}
		tasks = tasks[index:]
		if s.compareQueues(tasks[0].queue, failed.queue) == otherGroup {
			continue
		}
		if failed.identity != tasks[0].taskIdentity || !failed.isRepeatable() {
			return tasks[0], failed
		}
		skipped[failed.identity] = true
	}
	return encodedTask{}, nil
}

// createFailure names no cause while a later lookup can still show another group, because a resume would follow it.
func (s *suspensions) createFailure(queue string, cause *failure, refusedQueues map[string]bool) *failure {
	if refusedQueues[queue] || refusedQueues[cause.queue] || s.compareQueues(queue, cause.queue) == sameGroup {
		return &failure{queue: queue, causeQueue: cause.causeQueue}
	}
	return &failure{queue: queue, causeQueue: queue}
}

// getFirstCallTime requires tasks in call order.
// restoreFirstCallTimes gives each repeated task the callTime of its failed call, and returns the earliest callTime.
func (s *suspensions) restoreFirstCallTimes(key string, tasks []encodedTask) time.Time {
	for index, task := range tasks {
		if failed := s.findTask(key, task.taskIdentity); failed != nil {
			tasks[index].callTime = failed.callTime
		}
	}
	return slices.MinFunc(tasks, func(a, b encodedTask) int { return a.callTime.Compare(b.callTime) }).callTime
}

func (s *suspensions) recordOutcome(call *enqueueCall, err *Error) {
	if queue := call.tasks[0].queue; err != nil {
		for _, failed := range s.recordTasks(call, &failure{queue: queue, causeQueue: queue}) {
			failed.causeQueue, failed.requiresResume = queue, failed.requiresResume || err.isSuspension()
		}
	} else if s.mayBeSuspended(call.orderingKey) {
		for _, task := range call.tasks {
			s.recordSuccess(call.orderingKey, task.taskIdentity)
		}
	}
}

func (s *suspensions) recordSuccess(key string, identity taskIdentity) {
	if failed := s.findTask(key, identity); failed != nil && !failed.requiresResume {
		s.storeTasks(key, deleteTask(s.failedTasksByKey[key], identity))
	}
}

// recordTasks returns the records of the tasks of call. Beyond the limit, an earlier one stands for the new tasks.
func (s *suspensions) recordTasks(call *enqueueCall, f *failure) (records []*failedTask) {
	s.areAllKeysSuspended = s.areAllKeysSuspended || s.failedTaskCount >= maxFailedTasks
	if s.areAllKeysSuspended {
		return nil
	}
	key := call.orderingKey
	mayStandForNewTask := func(failed *failedTask) bool { return failed.queue == f.queue && len(failed.resumes) == 0 }
	for _, task := range call.tasks {
		failedTasks, index := s.failedTasksByKey[key], s.createIndex()
		failed := s.findTask(key, task.taskIdentity)
		if failed != nil {
			failed.recordRepeat(f, index, task.callTime)
		} else if len(failedTasks) >= maxFailedTasksPerKey && slices.ContainsFunc(failedTasks, mayStandForNewTask) {
			failedTasks[slices.IndexFunc(failedTasks, mayStandForNewTask)].requiresResume = true
			continue
		} else {
			failed = &failedTask{failure: *f, identity: task.taskIdentity, index: index, callTime: task.callTime}
			failed.resumes = slices.Clone(f.resumes)
			s.storeTasks(key, append(failedTasks, failed))
		}
		failed.contentDigest, failed.checkedTime = task.contentDigest, time.Now()
		records = append(records, failed)
	}
	return records
}

// recordRepeat notes the call that has ended in f at each pending resume that preceded that call.
func (t *failedTask) recordRepeat(f *failure, callIndex int, callTime time.Time) {
	for index := range t.resumes {
		if r := &t.resumes[index]; r.repeatIndex == 0 && (len(f.resumes) == 0 || r.index < f.resumes[0].index) {
			r.repeatIndex, r.repeatTime = callIndex, callTime
		}
	}
}

func (s *suspensions) findTask(key string, identity taskIdentity) *failedTask {
	for _, failed := range s.failedTasksByKey[key] {
		if failed.identity == identity {
			return failed
		}
	}
	return nil
}

func deleteTask(failedTasks []*failedTask, identity taskIdentity) []*failedTask {
	if index := slices.IndexFunc(failedTasks, func(failed *failedTask) bool { return failed.identity == identity }); index >= 0 {
		return slices.Delete(failedTasks, index, index+1)
	}
	return failedTasks
}

func (s *suspensions) storeTasks(key string, failedTasks []*failedTask) {
	s.failedTaskCount += len(failedTasks) - len(s.failedTasksByKey[key])
	if s.failedTasksByKey[key] = failedTasks; len(failedTasks) == 0 {
		delete(s.failedTasksByKey, key)
	}
}

func (s *suspensions) listQueues(call *enqueueCall) map[string]bool {
	queues := map[string]bool{call.tasks[0].queue: true}
	for _, failed := range s.failedTasksByKey[call.orderingKey] {
		queues[failed.queue] = true
		for _, r := range failed.resumes {
			queues[*r.queue] = true // A resume of all queues is never pending.
		}
	}
	return queues
}

func (s *suspensions) createIndex() int {
	s.lastIndex++
	return s.lastIndex
}
