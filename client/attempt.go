package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// request is what all attempts of one HTTP exchange send.
type request struct {
	method, route string
	header        http.Header
	// The body is data, which nobody may modify afterwards, or else section.
	data       []byte
	section    *io.SectionReader
	onProgress func(int64)
	// isCompressed sends section as zstd frames.
	isCompressed bool
	// trailingHash, if not nil, is sent after section.
	trailingHash *pendingHash
	// write is nil for a request without an idempotency key.
	write *writeState
	// isLong means that a healthy node may be silent for long, or that a hedge is expensive.
	isLong bool
	// mayWait marks a long request of unbounded duration, as in a wait for a claim. Without heartbeats, its silence is
	// progress while its node is ready. isScan marks one that is also too expensive to repeat for that silence alone.
	mayWait, isScan bool
	// isBatch marks a long request that may use the connection of the affinity, and that is repeatable.
	isBatch bool
	// isStateless marks a POST that changes nothing, and so is repeatable.
	isStateless bool
	// isStreamed leaves the body of a successful response to the caller, who must call cancel.
	isStreamed bool
	// firstEndpoint, if not nil, receives the first attempt.
	firstEndpoint *endpoint
	// earlierFailures are the responses to earlier requests that broke off. Their endpoints are tried last.
	earlierFailures []*attempt
	// checkReply, if not nil, may fail an attempt by the body of its successful response.
	checkReply func([]byte) error
	// attemptCount is the number of attempts that sendRequest has started.
	attemptCount int
}

// attempt is one exchange with one endpoint.
type attempt struct {
	endpoint  *endpoint
	start     time.Time
	cancel    context.CancelFunc
	isPending bool
	// isSuperseded means that the exchange has canceled the attempt, because another is further ahead, or to replace it.
	isSuperseded bool
	// lastProgress is zero until traffic was first sampled.
	lastProgress time.Time
	// expectsHeartbeats means that silence is no progress, even if request.mayWait is set.
	expectsHeartbeats atomic.Bool

	traffic  trafficMeter
	upload   uploadBody
	response *http.Response
	data     []byte
	err      error
}

func (a *attempt) mayBeAnswered() bool {
	return a.isPending && !a.isSuperseded && !a.endpoint.isStalled.Load()
}

func (c *Client) runAttempt(ctx context.Context, call *request, a *attempt) error {
	ctx = a.traffic.attachTrace(ctx)
	message, err := http.NewRequestWithContext(ctx, call.method, a.endpoint.url+call.route, bytes.NewReader(call.data))
	if err != nil {
		return sourceError{err}
	}
	maps.Copy(message.Header, call.header)
	message.Header["Authorization"] = c.authorization
	setLastReadHeader(ctx, message.Header)
	setVerificationHeader(ctx, message.Header)
	setRequestIDHeader(ctx, message.Header)
	setLeaseHeader(ctx, message.Header)
	if call.mayWait && c.checkHeartbeats(ctx, a.endpoint) {
		requestHeartbeats(message.Header, c.getHeartbeatInterval())
		a.expectsHeartbeats.Store(true)
	}
	if call.section != nil {
		message.Body, message.GetBody, message.ContentLength = &a.upload, nil, call.section.Size()
		message.Header.Set("Expect", "100-continue") // A refusal or a duplicate then costs no upload.
	}
	if call.isCompressed {
		message.Body, message.ContentLength = &frameEncoder{ReadCloser: &a.upload}, -1
	}
	if call.trailingHash != nil {
		attachTrailingHash(message, &a.upload, call.trailingHash)
	}
	if a.response, err = c.transport.RoundTrip(message); err != nil {
		if failure := a.upload.failure.Load(); failure != nil {
			return *failure
		}
		return fmt.Errorf("%s: %w", a.endpoint.url, hideEOF(explainHandshakeError(err)))
	}
	a.endpoint.lastResponse.Store(new(time.Now()))
	isSuccess := a.response.StatusCode/100 == 2
	if isSuccess && call.isStreamed {
		return nil
	}
	defer a.response.Body.Close()
	if a.data, err = io.ReadAll(a.response.Body); err != nil {
		return fmt.Errorf("%s: %w", a.endpoint.url, hideEOF(err))
	}
	if !isSuccess {
		return decodeError(a.response, a.data)
	}
	if call.checkReply != nil {
		return call.checkReply(a.data)
	}
	return nil
}

// sourceError is a failure of the caller's input, which no other endpoint would cure.
type sourceError struct{ error }

func (e sourceError) Unwrap() error { return e.error }

// uploadBody reads a large body for one attempt. After Close it no longer touches the caller's
// source, even if the transport is still running.
type uploadBody struct {
	mutex      sync.Mutex
	section    *io.SectionReader
	offset     int64
	onProgress func(int64)
	// isPartlySent means that offset is inside section.
	isPartlySent atomic.Bool
	failure      atomic.Pointer[sourceError]
}

func (b *uploadBody) Read(buffer []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.section == nil {
		return 0, http.ErrBodyReadAfterClose
	}
	count, err := b.section.ReadAt(buffer, b.offset)
	b.offset += int64(count)
	b.isPartlySent.Store(b.offset < b.section.Size())
	if b.onProgress != nil {
		b.onProgress(b.offset)
	}
	if err != nil && b.offset < b.section.Size() {
		failure := sourceError{fmt.Errorf("read input at offset %d of %d: %w", b.offset, b.section.Size(), err)}
		b.failure.Store(&failure)
		return count, failure
	}
	return count, err
}

func (b *uploadBody) Close() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.section = nil
	return nil
}
