package fenceq

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"regexp"
	"slices"
	"sync/atomic"
	"time"
)

const (
	maxBodyBytes = 8 << 20
	// A broker works on a request for 5 s, beyond its wait and its transfer.
	responseTimeout = 7 * time.Second
	// A proxy's buffer can hide an upload's progress. For this long after a slow one, timeouts allow for the minimum rate.
	slowUploadDuration    = time.Minute
	minLinkBytesPerSecond = 32 << 10
	bodyTimeout           = 90 * time.Second
	// A broker closes an idle connection after 75 s.
	idleTimeout        = 30 * time.Second
	maxIdleConnections = 4096
)

var addressPattern = regexp.MustCompile(`^([\w.-]+|\[[\da-fA-F:.]+\]):\d{1,5}$`)

// A broker reads all of this request, and refuses it. It takes a second at the minimum rate.
var linkProbeBody = fmt.Appendf(nil, "%-*s", minLinkBytesPerSecond, `{"tasks":[]}`)

type jsonObject = map[string]any

type request struct {
	method, path string
	body         []byte
	// wait is the time for which the request asks the broker to wait.
	wait    time.Duration
	headers map[string]string
}

// transport sends single HTTP requests, and chooses the broker. See journal/python-and-go-sdks.md.
type transport struct {
	httpClient *http.Client
	brokers    []*broker
	current    atomic.Pointer[broker]
	tokens     *tokenSource
	logger     *slog.Logger
	// slowUploadTime is the end of the latest upload that took responseTimeout or longer.
	slowUploadTime atomic.Pointer[time.Time]
}

func newTransport(options ClientOptions) (*transport, error) {
	isInvalid := func(address string) bool { return !addressPattern.MatchString(address) }
	if len(options.Addresses) == 0 || slices.ContainsFunc(options.Addresses, isInvalid) {
		return nil, fmt.Errorf("fenceq: Addresses must have the form HOST:PORT, but are %q", options.Addresses)
	}
	randomAddress := options.Addresses[rand.N(len(options.Addresses))]
	firstIndex := slices.Index(options.Addresses, cmp.Or(options.PreferredAddress, randomAddress))
	if firstIndex < 0 {
		return nil, fmt.Errorf("fenceq: PreferredAddress=%q is not among %q", options.PreferredAddress, options.Addresses)
	}
	tokens, err := newTokenSource(options.Token, options.TokenFile)
	if err != nil {
		return nil, err
	}
	t := &transport{tokens: tokens, logger: cmp.Or(options.Logger, slog.Default())}
	t.httpClient = &http.Client{
		// The callers limit their requests. A limit here would let waiting polls delay lease extensions.
		Transport: &http.Transport{
			DialContext:         (&net.Dialer{Timeout: responseTimeout}).DialContext,
			TLSClientConfig:     options.TLS.Clone(),
			TLSHandshakeTimeout: responseTimeout,
			IdleConnTimeout:     idleTimeout,
			MaxIdleConnsPerHost: maxIdleConnections,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	scheme := "http://"
	if options.TLS != nil {
		scheme = "https://"
	}
	for index, address := range options.Addresses {
		t.brokers = append(t.brokers, &broker{
			index:        index,
			url:          scheme + address,
			httpClient:   t.httpClient,
			requests:     map[*context.CancelFunc]struct{}{},
			probeTimeout: minProbeTimeout,
		})
	}
	t.current.Store(t.brokers[firstIndex])
	return t, nil
}

// sendRequest makes one try, and decodes its JSON into response unless that is nil. After a failure that another
// broker might not have, t.current is the next one.
func (t *transport) sendRequest(ctx context.Context, b *broker, r request, response any) *Error {
	failure := t.exchangeMessages(ctx, b, r, response)
	if failure != nil && ctx.Err() == nil {
		t.recordFailure(b, failure)
	}
	return failure
}

func (t *transport) recordFailure(b *broker, failure *Error) {
	next := t.brokers[(b.index+1)%len(t.brokers)]
	if (failure.Code == CodeUnavailable || failure.IsOutcomeUnknown()) && t.current.CompareAndSwap(b, next) {
		t.logger.Debug("Continuing at the next broker", "broker", next.url, "error", failure)
	}
}

func (t *transport) exchangeMessages(ctx context.Context, b *broker, r request, response any) *Error {
	if len(r.body) > maxBodyBytes {
		return newError("PAYLOAD_TOO_LARGE", "the request has %d bytes, of at most %d", len(r.body), maxBodyBytes)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	expire := func() {
		// Behind a load balancer, the idle connections can lead to the same lost broker.
		t.httpClient.CloseIdleConnections()
		cancel()
	}
	defer b.monitorRequest(expire)()
	defer t.recordUpload(r, time.Now())
	timer := startResponseTimer(responseTimeout+r.wait, expire)
	defer timer.stop()
	if t.isLinkSlow() {
		timer.extend(time.Duration(len(r.body)) * time.Second / minLinkBytesPerSecond)
	} else if len(r.body) > minLinkBytesPerSecond {
		// Without this, a buffered upload would look like a lost broker behind a load balancer.
		probeContext := ctx
		defer time.AfterFunc((responseTimeout+r.wait)/2, func() {
			timer.extend(t.estimateTransferTime(probeContext, b, len(r.body)))
		}).Stop()
	}

	var isConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) }})
	httpRequest, err := http.NewRequestWithContext(ctx, r.method, b.url+r.path, bytes.NewReader(r.body))
	if err != nil {
		return newError("INVALID_ARGUMENT", "%v", err)
	}
	if len(r.body) > minLinkBytesPerSecond {
		httpRequest.Body = io.NopCloser(progressReader{httpRequest.Body, timer.restart})
	}
	t.setHeaders(httpRequest, r.headers)
	httpResponse, err := t.httpClient.Do(httpRequest)
	if err != nil && !isConnected.Load() {
		return newError(CodeUnavailable, "cannot connect: %v", err)
	} else if err != nil {
		return newError(CodeOutcomeUnknown, "no response: %v", err)
	}
	defer httpResponse.Body.Close()
	b.recordProgress()
	timer.setTimeout(bodyTimeout)
	body, err := io.ReadAll(progressReader{httpResponse.Body, b.recordProgress})
	if err != nil {
		return newError(CodeOutcomeUnknown, "the response of %s is incomplete: %v", b.url, err)
	}
	b.recordResponse()
	return parseResponse(httpResponse.StatusCode, body, response)
}

func (t *transport) setHeaders(httpRequest *http.Request, headers map[string]string) {
	httpRequest.Header.Set("Content-Type", "application/json")
	for name, value := range headers {
		httpRequest.Header.Set(name, value)
	}
	if token := t.tokens.getToken(t.logger); token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+token)
	}
}

// estimateTransferTime extrapolates from a probe on a new connection. It returns 0 if that fails.
func (t *transport) estimateTransferTime(ctx context.Context, b *broker, bodyBytes int) time.Duration {
	probe, err := http.NewRequestWithContext(ctx, http.MethodPost, b.url+"/v1/tasks", bytes.NewReader(linkProbeBody))
	if err != nil {
		return 0
	}
	t.setHeaders(probe, nil)
	t.httpClient.CloseIdleConnections()
	startTime := time.Now()
	response, err := t.httpClient.Do(probe)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return min(time.Since(startTime), time.Second) * time.Duration(bodyBytes) / minLinkBytesPerSecond
}

func (t *transport) isLinkSlow() bool {
	slowTime := t.slowUploadTime.Load()
	return slowTime != nil && time.Since(*slowTime) < slowUploadDuration
}

func (t *transport) recordUpload(r request, startTime time.Time) {
	if len(r.body) > minLinkBytesPerSecond && time.Since(startTime) >= responseTimeout {
		endTime := time.Now()
		t.slowUploadTime.Store(&endTime)
	}
}

// progressReader calls onProgress after each read that returns bytes.
type progressReader struct {
	reader     io.Reader
	onProgress func()
}

func (p progressReader) Read(buffer []byte) (int, error) {
	byteCount, err := p.reader.Read(buffer)
	if byteCount > 0 {
		p.onProgress()
	}
	return byteCount, err
}

func parseResponse(status int, body []byte, response any) *Error {
	if response == nil {
		response = &struct{}{}
	}
	if status == http.StatusOK && json.Unmarshal(body, response) == nil {
		return nil
	}
	var p problem
	if json.Unmarshal(body, &p) == nil && p.createError() != nil {
		return p.createError()
	}
	code := CodeOutcomeUnknown
	if status >= 300 && status < 500 && status != http.StatusRequestTimeout && status != http.StatusTooManyRequests {
		code = "INVALID_ARGUMENT"
	}
	return newError(code, "the response with HTTP status %d is not a broker's, or has other types than expected", status)
}

// encodeJSON is for the SDK's own values, all of which can be encoded.
func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}
