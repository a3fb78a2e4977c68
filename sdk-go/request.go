package fenceq

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"
)

// TaskRequest describes a task to enqueue. The client copies it before the call returns.
type TaskRequest struct {
	// Enqueueing the same queue, OrderingKey and TaskKey again creates no second task.
	TaskKey string
	// Tasks with one OrderingKey, in all queues of an ordering group, are handled one at a time and in order. A task
	// with an empty one has no order.
	OrderingKey string
	// The ready tasks of a queue take turns by FairnessKey, such as a merchant's ID.
	FairnessKey string
	Payload     []byte
	Headers     map[string]string
	// The task is not handed out before Delay has passed, and holds its ordering key meanwhile.
	Delay time.Duration
	// RunAt is the earliest hand-out, instead of Delay.
	RunAt time.Time
	// Instead of a delay: the task joins its ordering key's order, and gets its task ID, only at ScheduleAt.
	ScheduleAt time.Time
	// TraceContext is a carrier of the W3C traceparent and tracestate. Invalid values are dropped.
	TraceContext map[string]string
}

// EnqueueResult describes a committed task.
type EnqueueResult struct {
	// TaskID is 0 for a scheduled task.
	TaskID    uint64 `json:"taskId,string"`
	Partition int    `json:"partition"`
	// Duplicate reports that an earlier call, or an earlier try of this one, has created the task.
	Duplicate bool   `json:"duplicate"`
	State     string `json:"state"`
}

// taskContent holds the fields that a task and a next step have in common.
type taskContent struct {
	Queue       string            `json:"queue"`
	Payload     []byte            `json:"payloadBase64"`
	Headers     map[string]string `json:"headers,omitempty"`
	DelayMillis int64             `json:"delayMillis,omitempty"`
}

func createContent(queue string, payload []byte, headers, traceContext map[string]string, delay time.Duration) taskContent {
	allHeaders := map[string]string{}
	maps.Copy(allHeaders, headers)
	maps.Copy(allHeaders, filterTraceContext(traceContext))
	if payload == nil {
		payload = []byte{}
	}
	return taskContent{queue, payload, allHeaders, convertToMillis(delay)}
}

// checkText refuses invalid UTF-8, which the JSON encoder would replace, so that two task keys could become one.
func (c taskContent) checkText(keys ...string) *Error {
	for name, value := range c.Headers {
		keys = append(keys, name, value)
	}
	for _, text := range keys {
		if !utf8.ValidString(text) {
			return newError("INVALID_ARGUMENT", "a key or header of the task is not valid UTF-8")
		}
	}
	return nil
}

type taskIdentity struct{ queue, taskKey string }

// encodedTask is a snapshot of a request. An invalid one has a refusal, and still suspends its ordering key.
type encodedTask struct {
	taskIdentity
	json []byte
	// contentDigest is absent after a refusal.
	contentDigest *uint64
	refusal       *Error
	callTime      time.Time
}

func encodeTask(queue string, task TaskRequest) encodedTask {
	encoded := encodedTask{taskIdentity: taskIdentity{queue, task.TaskKey}, callTime: time.Now()}
	content := createContent(queue, task.Payload, task.Headers, task.TraceContext, task.Delay)
	if encoded.refusal = content.checkText(task.TaskKey, task.OrderingKey, task.FairnessKey); encoded.refusal != nil {
		return encoded
	}
	encoded.json = encodeJSON(struct {
		taskContent
		TaskKey     string `json:"taskKey"`
		OrderingKey string `json:"orderingKey,omitempty"`
		FairnessKey string `json:"fairnessKey,omitempty"`
		RunAt       *int64 `json:"runAt,omitempty"`
		ScheduleAt  *int64 `json:"scheduleAt,omitempty"`
	}{content, task.TaskKey, task.OrderingKey, task.FairnessKey, convertToEpochMillis(task.RunAt), convertToEpochMillis(task.ScheduleAt)})
	hash := sha256.New()
	hash.Write(binary.BigEndian.AppendUint64(nil, uint64(len(task.Payload))))
	hash.Write(task.Payload)
	hash.Write([]byte(task.OrderingKey))
	digest := binary.BigEndian.Uint64(hash.Sum(nil))
	encoded.contentDigest = &digest
	return encoded
}

func convertToEpochMillis(instant time.Time) *int64 {
	if instant.IsZero() {
		return nil
	}
	millis := instant.Add(time.Millisecond - 1).UnixMilli()
	return &millis
}

var (
	traceparentPattern = regexp.MustCompile(`^([0-9a-f]{2})-([0-9a-f]{32})-([0-9a-f]{16})-[0-9a-f]{2}(-[!-~]{0,200})?$`)
	tracestatePattern  = regexp.MustCompile(`^[\t -~]{1,512}$`)
)

// filterTraceContext drops invalid values, as the standard demands. They often come from other programs, and must not
// fail a task.
func filterTraceContext(carrier map[string]string) map[string]string {
	filtered := map[string]string{}
	match := traceparentPattern.FindStringSubmatch(carrier["traceparent"])
	if match == nil {
		return filtered
	}
	version, traceID, parentID, suffix := match[1], match[2], match[3], match[4]
	if version == "ff" || (version == "00" && suffix != "") || strings.Trim(traceID, "0") == "" || strings.Trim(parentID, "0") == "" {
		return filtered
	}
	filtered["traceparent"] = match[0]
	if tracestatePattern.MatchString(carrier["tracestate"]) {
		filtered["tracestate"] = carrier["tracestate"]
	}
	return filtered
}

func formatQueuePath(queue string) string { return "/v1/queues/" + url.PathEscape(queue) }

func formatTaskPath(queue, taskKey string) string {
	return formatQueuePath(queue) + "/tasks/" + url.PathEscape(taskKey)
}

// formatQuery returns a query with the parameter name, and with orderingKey unless that is empty.
func formatQuery(orderingKey, name string, value any) string {
	query := url.Values{name: {fmt.Sprint(value)}}
	if orderingKey != "" {
		query.Set("orderingKey", orderingKey)
	}
	return "?" + strings.ReplaceAll(query.Encode(), "+", "%20")
}
