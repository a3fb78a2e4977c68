package fenceq

import (
	"encoding/json"
	"regexp"
	"strconv"
	"time"
)

// A broker refuses a wait beyond maxWaitMillis at once.
const maxWaitMillis = 999_999

var waitPattern = regexp.MustCompile(`([?&]waitMillis=)(\d{1,6})(&|$)`)

// findWait returns the waitMillis in the query or body of r, or 0.
func (r request) findWait() time.Duration {
	var fields struct{ WaitMillis int }
	if match := waitPattern.FindStringSubmatch(r.path); match != nil {
		fields.WaitMillis, _ = strconv.Atoi(match[2])
	} else if json.Unmarshal(r.body, &fields) != nil || fields.WaitMillis < 0 || fields.WaitMillis > maxWaitMillis {
		return 0
	}
	return time.Duration(fields.WaitMillis) * time.Millisecond
}

// shortenWait returns the request for the wait that remains after elapsed.
func (r request) shortenWait(elapsed time.Duration) request {
	if r.wait == 0 {
		return r
	}
	r.wait = max(0, r.wait-elapsed.Truncate(time.Millisecond))
	millis := strconv.FormatInt(r.wait.Milliseconds(), 10)
	var fields map[string]json.RawMessage
	if waitPattern.MatchString(r.path) {
		r.path = waitPattern.ReplaceAllString(r.path, "${1}"+millis+"${3}")
	} else if json.Unmarshal(r.body, &fields) == nil && fields["waitMillis"] != nil {
		fields["waitMillis"] = json.RawMessage(millis)
		r.body = encodeJSON(fields)
	}
	return r
}
