package fenceq

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	maxFailedTasksPerKey = 10_000
	maxFailedTasks       = 500_000
	maxCachedGroups      = 200_000
	lookupTimeout        = time.Second
)

type failedTask struct {
	taskIdentity
	contentDigest *uint64
	callTime      time.Time
	// checkedTime is when it last failed, or was found missing for a rejection. Earlier calls, which can be many, need no lookups.
	checkedTime time.Time
	// causeQueue is that of the task whose failure made this one fail. Resuming it removes this task too.
	causeQueue string
}

type suspendedKey struct {
	// failedTasks is in the order of their first calls.
	failedTasks []failedTask
	// The key's order is lost in queuesToResume, by a restore or by too many failed tasks. Each needs a resume.
	queuesToResume []string
}

func (k suspendedKey) findTask(identity taskIdentity) int {
	return slices.IndexFunc(k.failedTasks, func(failed failedTask) bool { return failed.taskIdentity == identity })
}

// suspensions remembers the failed enqueues of each ordering key, and decides which calls may follow them. A task's
// first call fixes its position in its key, until the task is committed or the key is resumed.
type suspensions struct {
	transport *transport

	// mutex is released during lookups.
	mutex               sync.Mutex
	keys                map[string]suspendedKey
	failedTaskCount     int
	areAllKeysSuspended bool
	groupsByQueue       map[string]string
}

func (s *suspensions) mayBeSuspended(key string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isSuspended := s.keys[key]
	return isSuspended || s.areAllKeysSuspended
}

// checkCall records and returns a rejection if tasks, which share a queue, would overtake an uncommitted task.
func (s *suspensions) checkCall(key string, tasks []encodedTask, deadline time.Time) *Error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	reject := func(causeQueue, reason string) *Error {
		s.addTasks(key, tasks, causeQueue)
		detail := fmt.Sprintf("the ordering key %q is suspended: %s", key, reason)
		return &Error{Code: CodeUnavailable, Detail: detail, cause: ErrOrderingKeySuspended}
	}
	s.lookUpGroups(key, tasks[0].queue, deadline)
	for confirmedTasks := map[taskIdentity]bool{}; ; {
		if s.areAllKeysSuspended {
			return reject(tasks[0].queue, "too many enqueues have failed; resume all ordering keys")
		} else if queues := s.keys[key].queuesToResume; len(queues) > 0 {
			return reject(queues[0], "too many enqueues have failed, or one precedes a restore; resume the key")
		}
		task, failed, isOvertaking := s.findOvertakingTask(key, tasks, maps.Clone(confirmedTasks))
		// A late try or another client may have committed the failed task. A duplicate overtakes nothing.
		switch mayLookUp, lookupTime := !task.callTime.Before(failed.checkedTime), time.Now(); {
		case !isOvertaking:
			return nil
		case mayLookUp && s.isCommitted(key, failed.taskIdentity, failed.contentDigest, deadline):
			s.removeTask(key, failed.taskIdentity)
		case mayLookUp && s.isCommitted(key, task.taskIdentity, task.contentDigest, deadline):
			s.removeTask(key, task.taskIdentity)
			confirmedTasks[task.taskIdentity] = true
		case s.keys[key].findTask(failed.taskIdentity) >= 0: // Otherwise the key was resumed meanwhile.
			if suspended := s.keys[key]; mayLookUp {
				suspended.failedTasks[suspended.findTask(failed.taskIdentity)].checkedTime = lookupTime
			}
			subject := fmt.Sprintf("the enqueue of the task key %q to the queue %q", failed.taskKey, failed.queue)
			return reject(failed.causeQueue, subject+" failed; repeat it or resume the key")
		}
	}
}

// findOvertakingTask returns the first of tasks that stands at the position of another, failed one.
func (s *suspensions) findOvertakingTask(key string, tasks []encodedTask, skipped map[taskIdentity]bool) (encodedTask, failedTask, bool) {
	for _, failed := range s.keys[key].failedTasks {
		index := slices.IndexFunc(tasks, func(task encodedTask) bool { return !skipped[task.taskIdentity] })
		if index < 0 {
			break
		}
		tasks = tasks[index:]
		group, failedGroup := s.groupsByQueue[tasks[0].queue], s.groupsByQueue[failed.queue]
		if group != failedGroup && group != "" && failedGroup != "" {
			continue
		}
		if failed.taskIdentity != tasks[0].taskIdentity {
			return tasks[0], failed, true
		}
		skipped[failed.taskIdentity] = true
	}
	return encodedTask{}, failedTask{}, false
}

// getFirstCallTime requires tasks in call order.
func (s *suspensions) getFirstCallTime(key string, tasks []encodedTask) time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	suspended := s.keys[key]
	for _, task := range tasks {
		if index := suspended.findTask(task.taskIdentity); index >= 0 {
			return suspended.failedTasks[index].callTime
		}
	}
	return tasks[0].callTime
}

func (s *suspensions) recordOutcome(key string, tasks []encodedTask, failure *Error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if failure.isSuspension() {
		s.storeKey(key, suspendedKey{s.keys[key].failedTasks, append(s.keys[key].queuesToResume, tasks[0].queue)})
	}
	if failure != nil {
		s.addTasks(key, tasks, tasks[0].queue)
	} else if _, isSuspended := s.keys[key]; isSuspended {
		for _, task := range tasks {
			s.removeTask(key, task.taskIdentity)
		}
	}
}

func (s *suspensions) resumeKey(queue, key string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	group := s.groupsByQueue[queue]
	isResumed := func(other string) bool { return other == queue || (group != "" && s.groupsByQueue[other] == group) }
	s.storeKey(key, suspendedKey{
		slices.DeleteFunc(s.keys[key].failedTasks, func(t failedTask) bool { return isResumed(t.queue) || t.causeQueue == queue }),
		slices.DeleteFunc(s.keys[key].queuesToResume, isResumed),
	})
}

func (s *suspensions) resumeAllKeys() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.keys, s.failedTaskCount, s.areAllKeysSuspended = map[string]suspendedKey{}, 0, false
}

func (s *suspensions) addTasks(key string, tasks []encodedTask, causeQueue string) {
	s.areAllKeysSuspended = s.areAllKeysSuspended || s.failedTaskCount >= maxFailedTasks
	if s.areAllKeysSuspended {
		return
	}
	suspended := s.keys[key]
	for _, task := range tasks {
		if index := suspended.findTask(task.taskIdentity); index >= 0 {
			failed := &suspended.failedTasks[index]
			failed.contentDigest, failed.checkedTime = task.contentDigest, time.Now()
		} else if len(suspended.failedTasks) < maxFailedTasksPerKey {
			suspended.failedTasks = append(suspended.failedTasks, failedTask{task.taskIdentity, task.contentDigest, task.callTime, time.Now(), causeQueue})
		} else if !slices.Contains(suspended.queuesToResume, causeQueue) {
			suspended.queuesToResume = append(suspended.queuesToResume, causeQueue)
		}
	}
	s.storeKey(key, suspended)
}

func (s *suspensions) removeTask(key string, identity taskIdentity) {
	suspended := s.keys[key]
	if index := suspended.findTask(identity); index >= 0 {
		suspended.failedTasks = slices.Delete(suspended.failedTasks, index, index+1)
		s.storeKey(key, suspended)
	}
}

func (s *suspensions) storeKey(key string, suspended suspendedKey) {
	s.failedTaskCount += len(suspended.failedTasks) - len(s.keys[key].failedTasks)
	if s.keys[key] = suspended; len(suspended.failedTasks)+len(suspended.queuesToResume) == 0 {
		delete(s.keys, key)
	}
}

// lookUpGroups can leave a group unknown. That queue is assumed to share the group of every other, which is always safe.
func (s *suspensions) lookUpGroups(key, queue string, deadline time.Time) {
	queues := map[string]bool{queue: true}
	for _, failed := range s.keys[key].failedTasks {
		queues[failed.queue] = true
	}
	if len(s.groupsByQueue) > maxCachedGroups {
		clear(s.groupsByQueue)
	}
	for name := range queues {
		var response struct{ OrderingGroup string }
		if len(queues) > 1 && s.groupsByQueue[name] == "" && s.lookUp(formatQueuePath(name)+"?omitPartitions=true", deadline, &response) {
			s.groupsByQueue[name] = response.OrderingGroup
		}
	}
}

func (s *suspensions) isCommitted(key string, task taskIdentity, contentDigest *uint64, deadline time.Time) bool {
	if contentDigest == nil {
		return false
	}
	var response struct{ State string }
	path := formatTaskPath(task.queue, task.taskKey) + formatQuery(key, "contentDigest", *contentDigest)
	return s.lookUp(path, deadline, &response) && response.State != ""
}

func (s *suspensions) lookUp(path string, deadline time.Time, response any) bool {
	s.mutex.Unlock()
	defer s.mutex.Lock()
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	return s.transport.callBroker(ctx, deadline, readOnly, request{method: "GET", path: path}, response) == nil
}
