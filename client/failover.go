package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	minHedgeDelay        = 500 * time.Millisecond
	maxPendingAttempts   = 3
	maxImmediateAttempts = 4
	// stallTimeout exceeds the 15 s in which a node fails a request that makes no progress.
	stallTimeout = 20 * time.Second
)

// exchange is the state of one request across its attempts. Only sendRequest's goroutine uses it.
type exchange struct {
	client       *Client
	call         *request
	attempts     []*attempt
	pendingCount int
	finished     chan *attempt
	lastProgress time.Time
	// lastActivity is the later of the last attempt's start and the last uploaded byte.
	lastActivity time.Time
	firstFailure time.Time
	lastError    error
}

var errNoResponse = errors.New("no endpoint answered")

// sendRequest returns the first successful attempt, or the first error that a retry cannot change.
// A silent attempt is never canceled on suspicion: another one joins it, and the first answer wins.
func (c *Client) sendRequest(ctx context.Context, call *request) (*attempt, error) {
	if err := cmp.Or(ctx.Err(), validateHeader(call.header)); err != nil {
		return nil, err
	}
	c.activeCount.Add(1)
	defer c.activeCount.Add(-1)
	e := exchange{client: c, call: call, finished: make(chan *attempt, maxPendingAttempts), lastProgress: time.Now(), lastError: errNoResponse}
	defer e.cancelAttempts()
	e.startAttempt(ctx)
	timer := time.NewTimer(c.getHedgeDelay())
	defer timer.Stop()
	var probe <-chan singleflight.Result
	for {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case a := <-e.finished:
			if e.finishAttempt(a) {
				return a, a.err
			}
			probe = nil
			timer.Reset(e.computeRetryDelay())
			continue
		case result := <-probe:
			if result.Err == nil {
				e.lastProgress = time.Now()
			}
			// A ready node does not prove that this request's connection works.
			if result.Err != nil || call.write != nil && time.Since(e.lastActivity) > stallTimeout {
				e.startAttempt(ctx)
			}
		case <-timer.C:
			switch {
			case e.collectProgress():
			case time.Since(e.lastProgress) >= c.retryTimeout:
				return nil, fmt.Errorf("no progress for %s: %w", c.retryTimeout, e.lastError)
			case call.isLong && e.attempts[len(e.attempts)-1].isPending:
				probe = c.probeEndpoint(e.attempts[len(e.attempts)-1].endpoint)
				continue
			default:
				e.startAttempt(ctx)
			}
		}
		timer.Reset(c.getHedgeDelay() * time.Duration(max(e.pendingCount, 1)))
	}
}

// getHedgeDelay grows with the usual latency, so that hedges do not multiply the load on a slow
// link or an overloaded cluster.
func (c *Client) getHedgeDelay() time.Duration {
	return max(minHedgeDelay, 2*time.Duration(c.meanLatency.Load()))
}

func (e *exchange) startAttempt(ctx context.Context) {
	if e.pendingCount == maxPendingAttempts || e.pendingCount > 0 && !e.call.isRepeatable() {
		return
	}
	target := cmp.Or(e.call.firstEndpoint, e.client.getAffinity(e.call))
	if target == nil || len(e.attempts) > 0 {
		target = e.client.selectEndpoint(e.attempts)
	}
	if target == nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	a := &attempt{endpoint: target, start: time.Now(), cancel: cancel, isPending: true, upload: uploadBody{section: e.call.section, onProgress: e.call.onProgress}}
	e.attempts, e.lastActivity = append(e.attempts, a), a.start
	e.pendingCount++
	e.call.attemptCount++
	go func() {
		a.err = e.client.runAttempt(ctx, e.call, a)
		e.finished <- a
	}()
}

func (r *request) isRepeatable() bool {
	return r.write != nil || r.method == http.MethodGet || r.method == http.MethodHead
}

// collectProgress reports whether any attempt has uploaded bytes since the last call. If several
// have, a hedge was needless, and only the one that is furthest ahead keeps the bandwidth.
func (e *exchange) collectProgress() bool {
	var leader *attempt
	var leaderOffset int64
	for _, a := range e.attempts {
		offset := a.upload.newOffset.Swap(0)
		if offset == 0 || !a.isPending {
			continue
		}
		e.lastProgress, e.lastActivity = time.Now(), time.Now()
		trailing := a
		if offset > leaderOffset {
			trailing, leader, leaderOffset = leader, a, offset
		}
		if trailing != nil {
			trailing.cancel()
		}
	}
	return leader != nil
}

// finishAttempt records the result of a and reports whether it is final.
func (e *exchange) finishAttempt(a *attempt) (isFinal bool) {
	a.isPending, e.lastError = false, a.err
	e.pendingCount--
	if a.err != nil || !e.call.isStreamed {
		a.cancel()
	}
	mayHaveApplied := a.err != nil && !isRefusal(a.err)
	if mayHaveApplied && e.call.write != nil {
		e.call.write.mayHaveApplied = true
	}
	if errors.Is(a.err, errKeyExpired) && e.isKeyRefusedByMajority() {
		if date, err := http.ParseTime(a.response.Header.Get("Date")); err == nil {
			e.client.clockOffset.Store(int64(time.Until(date)))
		}
	} else if a.err != nil && isRetryable(a.err) {
		a.endpoint.startQuarantine()
		if mayHaveApplied && !e.call.isRepeatable() {
			a.err = markOutcomeUnknown(a.err)
			return true
		}
		// Attempts that progress and then fail would never trip the timeout on progress.
		e.firstFailure = cmp.Or(e.firstFailure, time.Now())
		return len(e.attempts) >= maxImmediateAttempts && time.Since(e.firstFailure) >= e.client.retryTimeout
	}
	for _, overtaken := range e.attempts[:slices.Index(e.attempts, a)] {
		if overtaken.isPending {
			overtaken.endpoint.startQuarantine()
		}
	}
	a.endpoint.quarantineEnd.Store(nil)
	e.client.recordAffinity(a.endpoint)
	if a.err == nil {
		a.endpoint.lastReady.Store(new(time.Now())) // A busy node that answers needs no probe.
	}
	if mean := e.client.meanLatency.Load(); !e.call.isLong {
		e.client.meanLatency.Store(mean + (int64(time.Since(a.start))-mean)/16) // A lost update is harmless.
	}
	return true
}

// isKeyRefusedByMajority tells a wrong expiry from a wrong clock on a few nodes.
func (e *exchange) isKeyRefusedByMajority() bool {
	refusers := map[*endpoint]bool{}
	for _, a := range e.attempts {
		if !a.isPending && errors.Is(a.err, errKeyExpired) {
			refusers[a.endpoint] = true
		}
	}
	return len(refusers) > min(e.client.countEndpoints(), maxImmediateAttempts)/2
}

// computeRetryDelay moves on at once for the first few endpoints, because a 503 or a broken
// connection concerns one node. After that, and after any 429, it backs off and honors Retry-After.
func (e *exchange) computeRetryDelay() time.Duration {
	failure, isResponse := errors.AsType[*Error](e.lastError)
	if len(e.attempts) < min(e.client.countEndpoints(), maxImmediateAttempts) && (!isResponse || failure.Status != http.StatusTooManyRequests) {
		return 0
	}
	delay := 10 * time.Millisecond << min(len(e.attempts), 6)
	if isResponse {
		delay = max(delay, failure.retryAfter)
	}
	return min(delay+rand.N(delay/4), e.client.retryTimeout)
}

func (e *exchange) cancelAttempts() {
	for _, a := range e.attempts {
		if a.isPending {
			a.cancel()
		}
		_ = a.upload.Close()
	}
	if e.pendingCount > 0 && e.call.write != nil {
		e.call.write.mayHaveApplied = true
	}
}
