package fenceq

import (
	"context"
	"net/http"
	"sync"
	"time"
)

const (
	// silenceTimeout is above the wait of a poll, so that an idle worker sends no probes.
	silenceTimeout  = 1250 * time.Millisecond
	minProbeTimeout = time.Second
	maxProbeTimeout = 8 * time.Second
)

// broker ends the requests to an address that is silent and fails a probe, as a paused or unreachable one does.
type broker struct {
	index      int
	url        string
	httpClient *http.Client

	mutex        sync.Mutex
	requests     map[*context.CancelFunc]struct{}
	silenceStart time.Time
	probeTimeout time.Duration
	isMonitored  bool
}

// monitorRequest calls cancel if the broker fails before the returned function is called.
func (b *broker) monitorRequest(cancel context.CancelFunc) (finish func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.requests) == 0 {
		b.silenceStart = time.Now()
	}
	b.requests[&cancel] = struct{}{}
	if !b.isMonitored {
		b.isMonitored = true
		time.AfterFunc(silenceTimeout, b.checkSilence)
	}
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		delete(b.requests, &cancel)
	}
}

// recordProgress ends a silence at any byte of a response, because on a slow link a probe waits behind the body.
func (b *broker) recordProgress() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.silenceStart = time.Now()
}

func (b *broker) recordResponse() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.silenceStart, b.probeTimeout = time.Now(), minProbeTimeout
}

func (b *broker) hasFailedProbe() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.probeTimeout > minProbeTimeout
}

func (b *broker) checkSilence() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.requests) > 0 && time.Since(b.silenceStart) >= silenceTimeout {
		probeStart, timeout := time.Now(), b.probeTimeout
		b.mutex.Unlock()
		b.sendProbe(timeout)
		b.mutex.Lock()
		if b.silenceStart.Before(probeStart) {
			// On a slow link, the requests themselves can delay the probe, so the next one gets more time.
			b.probeTimeout = min(2*timeout, maxProbeTimeout)
			for cancel := range b.requests {
				(*cancel)()
			}
			clear(b.requests)
		}
	}
	b.isMonitored = len(b.requests) > 0
	if b.isMonitored {
		time.AfterFunc(silenceTimeout-time.Since(b.silenceStart), b.checkSilence)
	}
}

func (b *broker) sendProbe(timeout time.Duration) {
	probeClient := *b.httpClient
	probeClient.Timeout = timeout
	if response, err := probeClient.Get(b.url + "/healthz"); err == nil {
		response.Body.Close()
		if response.StatusCode < http.StatusInternalServerError {
			b.recordResponse()
		}
	}
}
