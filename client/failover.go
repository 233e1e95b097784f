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

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

const (
	maxPendingAttempts   = 3
	maxImmediateAttempts = 4
	// maxRefusalDoublings bounds the growth of Retry-After, without which retries would take an overloaded cluster's capacity.
	maxRefusalDoublings = 3
	// minLeadingBytes exceeds the headers of a request, so an attempt that has sent as much is uploading.
	minLeadingBytes = 32 << 10
	// stallTimeout exceeds the 15 s in which a node fails a request that makes no progress.
	stallTimeout = 20 * time.Second
	// tokenRefusalTimeout is how long a request that has got a 401 retries the endpoints that fail.
	tokenRefusalTimeout = 2 * time.Second
)

// exchange is the state of one request across its attempts. Only sendRequest's goroutine uses it.
type exchange struct {
	client       *Client
	call         *request
	attempts     []*attempt
	pendingCount int
	finished     chan *attempt
	lastProgress time.Time
	// lastActivity is the later of the last attempt's start and the last transferred byte.
	lastActivity time.Time
	// lastTransfer is the later of the first attempt's start and the last transferred byte.
	lastTransfer time.Time
	firstFailure time.Time
	failureCount int
	// refusalCount is the number of those failures that had the status 429.
	refusalCount int
	// supersededCount is the number of needless hedges.
	supersededCount int
	lastError       error
	// suspicion fires when the endpoint of the last attempt should be checked for a stall.
	suspicion *time.Timer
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
	e := exchange{
		client: c, call: call, finished: make(chan *attempt, maxPendingAttempts), lastProgress: time.Now(),
		lastTransfer: time.Now(), lastError: errNoResponse,
	}
	defer e.cancelAttempts()
	e.suspicion = time.NewTimer(minSuspicionDelay)
	defer e.suspicion.Stop()
	e.startAttempt(ctx)
	timer := time.NewTimer(c.getHedgeDelay())
	defer timer.Stop()
	var probed *attempt
	var probe, stallCheck, hedgeRequest <-chan singleflight.Result
	for {
		select {
		case <-ctx.Done():
			return nil, e.qualifyAbandonment(context.Cause(ctx))
		case a := <-e.finished:
			if e.finishAttempt(a) {
				return a, a.err
			}
			probe = nil
			timer.Reset(e.computeRetryDelay())
			continue
		case <-e.suspicion.C:
			e.startSampling()
			if !e.hedgeIfStalled(ctx) {
				stallCheck = e.startStallCheck()
				continue
			}
		case <-stallCheck:
			if !e.hedgeIfStalled(ctx) {
				continue
			}
		case result := <-hedgeRequest:
			if result.Err != nil {
				continue
			}
			e.startAttempt(ctx)
		case result := <-probe:
			e.acceptProbe(ctx, probed, result.Err)
		case <-timer.C:
			switch awaited := e.findAwaitedAttempt(); {
			case e.collectProgress():
			case time.Since(e.lastProgress) >= c.retryTimeout:
				return nil, e.qualifyAbandonment(fmt.Errorf("%w for %s: %w", ErrNoProgress, c.retryTimeout, e.lastError))
			case call.isLong && awaited != nil:
				probed, probe = awaited, c.probeEndpoint(awaited.endpoint)
				continue
			case slices.ContainsFunc(e.attempts, (*attempt).mayBeAnswered) && !e.isSilent():
				hedgeRequest = c.requestHedge(e.attempts)
			default:
				e.startAttempt(ctx)
			}
		}
		timer.Reset(c.getHedgeDelay() * time.Duration(max(e.pendingCount, 1)))
	}
}

func (e *exchange) getLastAttempt() *attempt { return e.attempts[len(e.attempts)-1] }

// findAwaitedAttempt returns the last attempt if it is pending, or else the last that may be answered, or nil.
func (e *exchange) findAwaitedAttempt() *attempt {
	for _, a := range slices.Backward(e.attempts) {
		if a.mayBeAnswered() || a.isPending && a == e.getLastAttempt() {
			return a
		}
	}
	return nil
}

// isSilent reports whether the pending attempts may be lost. It leaves time for another before the timeout.
func (e *exchange) isSilent() bool {
	return time.Since(e.lastActivity) >= min(stallTimeout, e.client.retryTimeout/2)
}

// needsNewConnection reports whether a silent request is repeated although its node is ready, which does not prove that
// the request's connection works.
func (e *exchange) needsNewConnection() bool {
	return e.isSilent() && (!e.call.isScan || e.getLastAttempt().expectsHeartbeats.Load())
}

// acceptProbe continues after a probe of the endpoint of the silent attempt probed.
func (e *exchange) acceptProbe(ctx context.Context, probed *attempt, probeErr error) {
	switch {
	case e.collectProgress():
	case probeErr == nil:
		isWaiting := e.call.mayWait && !probed.expectsHeartbeats.Load() && !probed.upload.isPartlySent.Load() &&
			time.Since(e.lastTransfer)/maxSilenceFactor < e.client.retryTimeout
		if isWaiting {
			e.lastProgress, probed.lastProgress = time.Now(), time.Now()
		}
		switch {
		case !e.needsNewConnection():
		case isWaiting && e.pendingCount == maxPendingAttempts: // Its timeout is far, so it makes room for another.
			probed.isSuperseded = true
			probed.cancel()
		default:
			e.startAttempt(ctx)
		}
	case e.isSilent() || time.Since(e.lastActivity) >= computeSilenceLimit(e.supersededCount):
		probed.endpoint.markStalled()
		e.startAttempt(ctx)
	}
}

// computeSilenceLimit returns how long a transfer must be silent before a failed probe counts against it. On a
// congested link probes time out too, so the limit grows with each suspicion.
func computeSilenceLimit(suspicionCount int) time.Duration {
	return min(2*probeTimeout*(1<<min(suspicionCount, 4)-1), stallTimeout)
}

// qualifyAbandonment marks err if it leaves a write unanswered that has no writeState to record that.
func (e *exchange) qualifyAbandonment(err error) error {
	if e.pendingCount > 0 && !e.call.isRepeatable() {
		return markOutcomeUnknown(err)
	}
	return err
}

func (e *exchange) canHedgeEarly() bool {
	return e.getLastAttempt().isPending && !e.call.isLong && e.call.isRepeatable() && e.client.countEndpoints() > 1
}

func (e *exchange) hedgeIfStalled(ctx context.Context) (isHedged bool) {
	if !e.canHedgeEarly() || !e.getLastAttempt().endpoint.isStalled.Load() {
		return false
	}
	e.startAttempt(ctx)
	return true
}

// startStallCheck returns nil if no check is due. It schedules the next one for twice the age of the last attempt.
func (e *exchange) startStallCheck() <-chan singleflight.Result {
	if !e.canHedgeEarly() {
		return nil
	}
	age := time.Since(e.getLastAttempt().start)
	e.suspicion.Reset(age)
	if age < e.client.getSuspicionDelay() {
		return nil
	}
	return e.client.checkEndpoint(e.getLastAttempt().endpoint)
}

func (e *exchange) startAttempt(ctx context.Context) {
	if e.pendingCount == maxPendingAttempts || e.pendingCount > 0 && !e.call.isRepeatable() {
		return
	}
	target := cmp.Or(e.call.firstEndpoint, e.client.getAffinity(e.call))
	if target == nil || len(e.attempts)+len(e.call.earlierFailures) > 0 {
		// After a long silence, a new connection to the same endpoint is worth a try. It may be a load balancer.
		used, mayRepeat := slices.Clone(e.call.earlierFailures), len(e.attempts) > 0 && e.needsNewConnection()
		for _, a := range e.attempts {
			used = append(used, &attempt{endpoint: a.endpoint, isPending: a.isPending && !mayRepeat})
		}
		target = e.client.selectEndpoint(used)
	}
	if target == nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	a := &attempt{
		endpoint: target, start: time.Now(), cancel: cancel, isPending: true,
		upload: uploadBody{section: e.call.section, onProgress: e.call.onProgress},
	}
	e.attempts, e.lastActivity = append(e.attempts, a), a.start
	e.suspicion.Reset(minSuspicionDelay)
	e.pendingCount++
	e.call.attemptCount++
	go func() {
		a.err = e.client.runAttempt(ctx, e.call, a)
		e.finished <- a
	}()
}

func (r *request) isRepeatable() bool {
	return r.write != nil || r.isBatch || r.isStateless || r.method == http.MethodGet || r.method == http.MethodHead
}

// startSampling skips the bytes that a new attempt sends at once, which a paused node accepts too.
func (e *exchange) startSampling() {
	if a := e.getLastAttempt(); a.isPending && a.lastProgress.IsZero() {
		a.traffic.sampleProgress()
		a.lastProgress = a.start
	}
}

// collectProgress reports whether any attempt has moved bytes since the last call. An upload that has
// done so takes the bandwidth of the attempts that are behind it.
func (e *exchange) collectProgress() bool {
	var leader *attempt
	for _, a := range e.attempts {
		if !a.isPending || a.isSuperseded || !a.traffic.sampleProgress() {
			continue
		}
		now := time.Now()
		e.lastProgress, e.lastActivity, e.lastTransfer, a.lastProgress = now, now, now, now
		if leader == nil || a.traffic.countSentBytes() > leader.traffic.countSentBytes() {
			leader = a
		}
	}
	if leader == nil || leader.traffic.countSentBytes() < minLeadingBytes {
		return leader != nil
	}
	leader.endpoint.isStalled.Store(false)
	for _, a := range e.attempts {
		if a.isPending && !a.isSuperseded && a != leader && a.traffic.countSentBytes() < leader.traffic.countSentBytes() {
			a.isSuperseded = true
			e.supersededCount++
			a.cancel()
		}
	}
	return true
}

// finishAttempt records the result of a and reports whether it is final.
func (e *exchange) finishAttempt(a *attempt) (isFinal bool) {
	a.isPending = false
	e.pendingCount--
	if a.err != nil || !e.call.isStreamed {
		a.cancel()
	}
	isTruncatedBatch := e.call.isBatch && a.isSuperseded && a.traffic.countSentBytes() < int64(len(e.call.data))
	mayHaveApplied := a.err != nil && !isRefusal(a.err) && !isTruncatedBatch
	if mayHaveApplied && e.call.write != nil {
		e.call.write.mayHaveApplied = true
	}
	if a.isSuperseded && (a.err != nil || e.call.isStreamed) {
		return false
	}
	e.lastError = a.err
	if a.response != nil {
		a.endpoint.isStalled.Store(false)
	}
	if isMisconfigured(a.err) {
		a.endpoint.startQuarantine()
		e.firstFailure = cmp.Or(e.firstFailure, time.Now())
		return e.isTokenRefused()
	}
	// Only a majority tells a wrong expiry from a wrong clock on a few nodes.
	if isKeyExpired(a.err) && e.computeRefusingFraction(isKeyExpired) > 0.5 {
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
		isProgressing := func(other *attempt) bool {
			return other.isPending && time.Since(other.lastProgress) < e.client.retryTimeout
		}
		e.failureCount++
		if a.response != nil && a.response.StatusCode == http.StatusTooManyRequests {
			e.refusalCount++
		}
		return e.failureCount >= maxImmediateAttempts && time.Since(e.firstFailure) >= e.client.retryTimeout &&
			!slices.ContainsFunc(e.attempts, isProgressing)
	}
	e.recordAnswer(a)
	return true
}

// recordAnswer updates what the client knows of its endpoints from the final attempt a.
func (e *exchange) recordAnswer(a *attempt) {
	for _, overtaken := range e.attempts[:slices.Index(e.attempts, a)] {
		if overtaken.isPending {
			overtaken.endpoint.markStalled()
		}
	}
	if a.response != nil && a.response.Header[wire.SlowHeader] != nil {
		a.endpoint.startQuarantine()
	} else {
		a.endpoint.quarantineEnd.Store(nil)
		e.client.recordAffinity(a.endpoint)
	}
	if a.err == nil {
		a.endpoint.lastReady.Store(new(time.Now())) // A busy node that answers needs no probe.
	}
	if !e.call.isLong {
		e.client.recordLatency(time.Since(a.start))
	}
}

// isTokenRefused tells a wrong token, CA or scheme from an endpoint that belongs to another cluster, or whose
// certificate has expired.
func (e *exchange) isTokenRefused() bool {
	if slices.ContainsFunc(e.attempts, (*attempt).mayBeAnswered) {
		return false
	}
	fraction, elapsed := e.computeRefusingFraction(isMisconfigured), time.Since(e.firstFailure)
	return fraction >= 1 || fraction >= 0.5 && elapsed >= tokenRefusalTimeout || elapsed >= e.client.retryTimeout
}

// computeRefusingFraction returns the number of endpoints that have answered with a matching error, divided by
// the number that a request tries at once.
func (e *exchange) computeRefusingFraction(matches func(error) bool) float64 {
	refusers := map[*endpoint]bool{}
	for _, a := range e.attempts {
		if !a.isPending && matches(a.err) {
			refusers[a.endpoint] = true
		}
	}
	return float64(len(refusers)) / float64(min(e.client.countEndpoints(), maxImmediateAttempts))
}

// computeRetryDelay moves on at once for the first few endpoints, because a 503 or a broken
// connection concerns one node. After that, and after any 429, it backs off and honors Retry-After.
func (e *exchange) computeRetryDelay() time.Duration {
	failure, isResponse := errors.AsType[*Error](e.lastError)
	if len(e.attempts) < min(e.client.countEndpoints(), maxImmediateAttempts) &&
		(!isResponse || failure.Status != http.StatusTooManyRequests) {
		return 0
	}
	delay := 10 * time.Millisecond << min(len(e.attempts), 6)
	if isResponse {
		delay = max(delay, failure.retryAfter<<min(max(e.refusalCount-1, 0), maxRefusalDoublings))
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
