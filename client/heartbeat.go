package client

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

// A scan, or a wait for another upload, can be silent for hours, and so can a request that a proxy has lost. Heartbeats
// tell the two apart. They pass no HTTP proxy, so a probe first tests the path.

const (
	maxHeartbeatInterval = 5 * time.Second
	// maxSilenceFactor, times Config.RetryTimeout, is how long the silence of a request without heartbeats is progress.
	maxSilenceFactor = 60
)

// errRewrittenHeartbeat ends a probe whose heartbeat has headers, and closes its connection. They come from a proxy that
// has taken the heartbeat for the final response.
var errRewrittenHeartbeat = errors.New("a proxy has rewritten the interim response")

// heartbeatSupport is the result of probeHeartbeats.
type heartbeatSupport struct {
	isSupported bool
	expires     time.Time
}

func requestHeartbeats(header http.Header, interval time.Duration) {
	header.Set("Connection", wire.HeartbeatHeader)
	header.Set(wire.HeartbeatHeader, interval.String())
}

func (c *Client) getHeartbeatInterval() time.Duration {
	return min(maxHeartbeatInterval, c.retryTimeout/8)
}

// checkHeartbeats reports whether the heartbeats of target reach the client. Concurrent callers share a probe.
func (c *Client) checkHeartbeats(ctx context.Context, target *endpoint) bool {
	if known := target.heartbeats.Load(); known != nil && time.Now().Before(known.expires) {
		return known.isSupported
	}
	select {
	case <-ctx.Done():
		return false
	case result := <-target.probes.DoChan("heartbeats", func() (any, error) {
		isSupported := c.probeHeartbeats(target)
		target.heartbeats.Store(&heartbeatSupport{isSupported, time.Now().Add(discoveryInterval)})
		return isSupported, nil
	}):
		return result.Val.(bool)
	}
}

// probeHeartbeats repeats a probe that gets no answer at all, which may be lost too.
func (c *Client) probeHeartbeats(target *endpoint) bool {
	call := &request{method: http.MethodGet, route: readyRoute, header: http.Header{}}
	requestHeartbeats(call.header, 0)
	for range maxPendingAttempts {
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		probe := &attempt{endpoint: target, traffic: trafficMeter{isHeartbeatProbe: true}}
		err := c.runAttempt(ctx, call, probe)
		hasTimedOut, hasHeartbeat := ctx.Err() != nil, probe.traffic.hasHeartbeat.Load()
		if cancel(); hasHeartbeat || !hasTimedOut {
			return hasHeartbeat && err == nil
		}
	}
	return false
}
