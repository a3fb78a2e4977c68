package fenceq

import (
	"cmp"
	"slices"
	"time"
)

// resume is a resume as one failure sees it. It is pending while a group is unknown. See journal/resume-scope.md.
type resume struct {
	index int
	// queue is nil for a resume of all queues.
	queue *string
	// followsResumedFailure reports that the resume applies to an earlier failure. That decides if a lookup is refused.
	followsResumedFailure bool
	// repeatIndex is that of the task's first call after the resume, or 0. If the resume applies, that is its position.
	repeatIndex int
	repeatTime  time.Time
}

// resumeKey gives up the failed tasks of the group of queue, and those of the pending calls that are behind them.
func (s *suspensions) resumeKey(queue *string, key string, calls []*enqueueCall) {
	r := resume{index: s.createIndex(), queue: queue}
	for _, f := range s.stopCalls(key, calls) {
		f.resumes = append(f.resumes, r)
		r.followsResumedFailure = r.followsResumedFailure || s.isResumed(f, nil)
	}
	s.decideResumes(key, nil)
}

func (s *suspensions) resumeAllKeys(queuesByKey map[string]*callQueue) {
	for key, queue := range queuesByKey {
		s.resumeKey(nil, key, queue.calls)
	}
	for key := range s.failedTasksByKey {
		if queuesByKey[key] == nil {
			s.resumeKey(nil, key, nil)
		}
	}
	s.areAllKeysSuspended = false
}

// stopCalls rejects the calls behind a failure. It returns the failed tasks that no call repeats, and the rejections.
func (s *suspensions) stopCalls(key string, calls []*enqueueCall) (failures []*failure) {
	failedTasks := slices.Clone(s.failedTasksByKey[key])
	var rejections []*failure
	for _, call := range calls {
		if !call.isSent && call.rejection == nil {
			call.rejection = s.findRejection(call, failedTasks, rejections)
		}
		if call.rejection == nil {
			for _, task := range call.tasks {
				failedTasks = deleteTask(failedTasks, task.taskIdentity)
			}
		} else if !s.isResumed(call.rejection, nil) {
			rejections = append(rejections, call.rejection)
		}
	}
	for _, failed := range failedTasks {
		failures = append(failures, &failed.failure)
	}
	return append(failures, rejections...)
}

func (s *suspensions) findRejection(call *enqueueCall, failedTasks []*failedTask, earlierRejections []*failure) *failure {
	queue := call.tasks[0].queue
	mayShareGroup := func(f *failure) bool { return s.compareQueues(queue, f.queue) != otherGroup }
	if _, failed := s.findConflict(failedTasks, call.tasks, nil); failed != nil {
		return s.createFailure(queue, &failed.failure, nil)
	} else if index := slices.IndexFunc(earlierRejections, mayShareGroup); index >= 0 {
		return s.createFailure(queue, earlierRejections[index], nil)
	} else if s.areAllKeysSuspended {
		return &failure{queue: queue, causeQueue: queue}
	}
	return nil
}

// decideResumes applies or drops each resume whose groups are no longer unknown.
func (s *suspensions) decideResumes(key string, refusedQueues map[string]bool) {
	var remaining []*failedTask
	for _, failed := range s.failedTasksByKey[key] {
		if s.isResumed(&failed.failure, refusedQueues) {
			continue
		}
		failed.resumes = slices.DeleteFunc(failed.resumes, func(r resume) bool {
			relation := s.compareResume(r, &failed.failure, refusedQueues)
			if relation == sameGroup && r.repeatIndex > failed.index {
				failed.index, failed.callTime, failed.requiresResume = r.repeatIndex, r.repeatTime, false
			}
			return relation != unknownGroup
		})
		remaining = append(remaining, failed)
	}
	slices.SortFunc(remaining, func(a, b *failedTask) int { return cmp.Compare(a.index, b.index) })
	s.storeTasks(key, remaining)
}

func (s *suspensions) compareResume(r resume, f *failure, refusedQueues map[string]bool) groupRelation {
	if r.queue == nil || *r.queue == f.causeQueue {
		return sameGroup
	}
	relation := s.compareQueues(*r.queue, f.queue)
	if relation != unknownGroup || !(refusedQueues[*r.queue] || refusedQueues[f.queue]) {
		return relation
	} else if r.followsResumedFailure {
		return sameGroup
	}
	return otherGroup
}

func (s *suspensions) isResumed(f *failure, refusedQueues map[string]bool) bool {
	return slices.ContainsFunc(f.resumes, func(r resume) bool {
		return r.repeatIndex == 0 && s.compareResume(r, f, refusedQueues) == sameGroup
	})
}
