package fenceq

import (
	"context"
	"sync"
	"time"
)

const (
	maxCachedGroups = 200_000
	lookupTimeout   = time.Second
)

type groupRelation int

const (
	unknownGroup groupRelation = iota
	sameGroup
	otherGroup
)

// lookups finds the ordering groups of queues, and whether tasks are committed.
type lookups struct {
	transport *transport
	// The caller of each method holds mutex, which is released during requests.
	mutex         *sync.Mutex
	groupsByQueue map[string]string
}

func (l *lookups) compareQueues(queue, otherQueue string) groupRelation {
	group, secondGroup := l.groupsByQueue[queue], l.groupsByQueue[otherQueue]
	switch {
	case queue == otherQueue || (group == secondGroup && group != ""):
		return sameGroup
	case group == "" || secondGroup == "":
		return unknownGroup
	}
	return otherGroup
}

// lookUpGroups returns the queues whose lookup was refused, for example because they do not exist.
func (l *lookups) lookUpGroups(queues map[string]bool, deadline time.Time) (refusedQueues map[string]bool) {
	if len(l.groupsByQueue) > maxCachedGroups {
		clear(l.groupsByQueue)
	}
	refusedQueues = map[string]bool{}
	for queue := range queues {
		if len(queues) == 1 || l.groupsByQueue[queue] != "" {
			continue
		}
		var response struct{ OrderingGroup string }
		failure := l.lookUp(formatQueuePath(queue)+"?omitPartitions=true", deadline, &response)
		if failure == nil && response.OrderingGroup != "" {
			l.groupsByQueue[queue] = response.OrderingGroup
		} else {
			refusedQueues[queue] = failure == nil || !failure.IsRetryable()
		}
	}
	return refusedQueues
}

func (l *lookups) isCommitted(key string, task taskIdentity, contentDigest *uint64, deadline time.Time) bool {
	if contentDigest == nil {
		return false
	}
	var response struct{ State string }
	path := formatTaskPath(task.queue, task.taskKey) + formatQuery(key, "contentDigest", *contentDigest)
	return l.lookUp(path, deadline, &response) == nil && response.State != ""
}

func (l *lookups) lookUp(path string, deadline time.Time, response any) *Error {
	l.mutex.Unlock()
	defer l.mutex.Lock()
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	return l.transport.callBroker(ctx, deadline, readOnly, request{method: "GET", path: path}, response)
}
