package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

// A hedge is an attempt that joins an unanswered one. It helps if one endpoint has failed, and only adds
// load if all are slow. A client therefore hedges freely once it has evidence that an endpoint is stalled,
// and otherwise late, within a budget, and only to an endpoint with spare capacity.

const (
	// minSuspicionDelay is how long a small request waits before its endpoint is checked for a stall, and
	// stallProbeTimeout how long that check waits at least.
	minSuspicionDelay = 50 * time.Millisecond
	stallProbeTimeout = 60 * time.Millisecond
	// referenceFactor is how many times as long as another endpoint a suspected one may take to answer a probe.
	referenceFactor = 4

	// minHedgeDelay is how long a request waits before a hedge without evidence.
	minHedgeDelay = 500 * time.Millisecond
	// maxIdleProbeLatency is the latency of a probe above which its endpoint counts as busy.
	maxIdleProbeLatency = 100 * time.Millisecond
)

var errBusy = errors.New("the endpoint is busy")

// getSuspicionDelay grows with the usual latency, as on a slow link or an overloaded cluster.
func (c *Client) getSuspicionDelay() time.Duration {
	return max(minSuspicionDelay, 2*time.Duration(c.meanLatency.Load()))
}

func (c *Client) getHedgeDelay() time.Duration { return max(minHedgeDelay, c.getSuspicionDelay()) }

// recordLatency accounts for the answer to a small request.
func (c *Client) recordLatency(latency time.Duration) {
	mean := cmp.Or(c.meanLatency.Load(), int64(latency))
	c.meanLatency.Store(mean + (int64(latency)-mean)/16) // A lost update is harmless.
	if latency < minSuspicionDelay {
		c.checkBudget.addTokens(1.0 / fastAnswersPerToken)
		c.hedgeBudget.addTokens(1.0 / fastAnswersPerToken)
	}
}

// requestHedge asks whether a hedge may join attempts although no endpoint is stalled. That needs a token,
// and another endpoint that answers a probe in time and is not busy. It returns nil if the answer is no
// at once, and otherwise a channel that yields a result without an error for yes.
func (c *Client) requestHedge(attempts []*attempt) <-chan singleflight.Result {
	target := c.selectEndpoint(attempts)
	if target == nil || !c.hedgeBudget.takeToken() {
		return nil
	}
	return target.probes.DoChan("capacity", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		start := time.Now()
		probe := c.sendProbe(ctx, target)
		isLate := time.Since(start) > maxIdleProbeLatency
		if probe.err == nil && (isLate || probe.response.Header[wire.BusyHeader] != nil) {
			return nil, errBusy
		}
		return nil, probe.err
	})
}

// checkEndpoint updates suspect.isStalled. Concurrent callers share a check.
func (c *Client) checkEndpoint(suspect *endpoint) <-chan singleflight.Result {
	return suspect.probes.DoChan("stall", func() (any, error) {
		if !suspect.isStalled.Load() && c.detectStall(suspect) {
			suspect.markStalled()
			c.checkBudget.addTokens(1) // only a false suspicion has a cost
		}
		return nil, nil
	})
}

// detectStall reports whether suspect answers neither a request nor a probe, in much more time than another
// endpoint needs for a probe. That comparison rules out a slow link, a paused client and a general overload.
func (c *Client) detectStall(suspect *endpoint) bool {
	lastResponse := suspect.lastResponse.Load()
	if lastResponse != nil && time.Since(*lastResponse) < minSuspicionDelay/2 || !c.checkBudget.takeToken() {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	go func() {
		if probe := c.sendProbe(ctx, suspect); probe.response != nil {
			cancel()
		}
	}()
	staysSilent := func(duration time.Duration) bool {
		select {
		case <-time.After(duration):
			return suspect.lastResponse.Load() == lastResponse
		case <-ctx.Done():
			return false
		}
	}
	if !staysSilent(stallProbeTimeout) {
		return false
	}
	reference, start := c.selectEndpoint([]*attempt{{endpoint: suspect, isPending: true}}), time.Now()
	if reference == nil || c.sendProbe(ctx, reference).response == nil {
		return false
	}
	return staysSilent((referenceFactor - 1) * time.Since(start))
}
