package fenceq

import (
	"sync"
	"time"
)

// responseTimer expires when a request has made no progress for its timeout.
type responseTimer struct {
	mutex     sync.Mutex
	timer     *time.Timer
	timeout   time.Duration
	startTime time.Time
}

func startResponseTimer(timeout time.Duration, expire func()) *responseTimer {
	return &responseTimer{timer: time.AfterFunc(timeout, expire), timeout: timeout, startTime: time.Now()}
}

func (r *responseTimer) restart() {
	r.update(func() { r.startTime = time.Now() })
}

func (r *responseTimer) setTimeout(timeout time.Duration) {
	r.update(func() { r.timeout, r.startTime = timeout, time.Now() })
}

func (r *responseTimer) extend(extension time.Duration) {
	r.update(func() { r.timeout += extension })
}

func (r *responseTimer) stop() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.timer.Stop()
}

// update has no effect once the timer has expired or is stopped.
func (r *responseTimer) update(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.timer.Stop() {
		change()
		r.timer.Reset(r.timeout - time.Since(r.startTime))
	}
}
