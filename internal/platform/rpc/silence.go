package rpc

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// SuspicionDelay is the shortest wait for a reply before a caller has the peer checked for silence.
const SuspicionDelay = 20 * time.Millisecond

const (
	// The timeout of a check is twice the peak latency of recent checks, within these limits.
	minSilenceTimeout = 80 * time.Millisecond
	maxSilenceTimeout = 800 * time.Millisecond
	peakHalfLife      = 20 * time.Second
	// connectionRoundTripCount is for TCP, TLS and the ping. A peer in another site gets that many round trips more.
	connectionRoundTripCount = 3
	// A check counts ticks and not elapsed time, so that a pause or an overload of this process is not
	// attributed to the peer.
	checkTickInterval = 10 * time.Millisecond
	// maxCheckDuration is how long a check waits for a late reply, which raises the peak latency.
	maxCheckDuration = time.Second
	// A verdict of silence is checked again if it is used after recheckDelay, and expires after verdictLifetime.
	recheckDelay    = 250 * time.Millisecond
	verdictLifetime = 2 * time.Second
)

// The values of peerSilence.state.
const (
	peerResponsive int32 = iota
	peerAwaited
	peerSilent
)

var pingMethod = NewMethod[codec.Empty, codec.Empty]("rpc.ping")

// SilenceDetector tells a failed peer from a busy one. A peer is silent if it refuses a ping, or sends
// no frame of any kind for a timeout after it. The detector sends nothing unless a caller suspects a peer.
//
// A verdict may be wrong, so it may only end a wait. It is safe for concurrent use.
type SilenceDetector struct {
	suspicionEstimator
	endpoint  *Endpoint
	createdAt time.Time
	// peers maps each core.NodeID that was ever checked to its *peerSilence.
	peers sync.Map

	mu          sync.Mutex
	peakLatency time.Duration
	peakAt      time.Time
}

type peerSilence struct {
	state     atomic.Int32
	verdictAt atomic.Pointer[time.Time]
	// lastFrameOffset is the time.Duration from SilenceDetector.createdAt to the peer's last frame, or zero.
	lastFrameOffset atomic.Int64
	// concluded is nil unless a check runs. SilenceDetector.mu guards it.
	concluded chan struct{}
}

func newSilenceDetector(endpoint *Endpoint) *SilenceDetector {
	pingMethod.Handle(endpoint, func(_ context.Context, empty *codec.Empty) (*codec.Empty, error) { return empty, nil })
	return &SilenceDetector{endpoint: endpoint, createdAt: time.Now()}
}

func (d *SilenceDetector) findPeer(node core.NodeID) *peerSilence {
	stored, _ := d.peers.Load(node)
	peer, _ := stored.(*peerSilence)
	return peer
}

// recordFrame ends the silence of node.
func (d *SilenceDetector) recordFrame(node core.NodeID) {
	peer := d.findPeer(node)
	if peer == nil {
		return
	}
	peer.lastFrameOffset.Store(int64(time.Since(d.createdAt)))
	if peer.state.Load() != peerResponsive {
		peer.state.Store(peerResponsive)
	}
}

// HasRecentFrame reports whether node has sent a frame within GetExcessDelay. It knows only nodes that were ever checked.
func (d *SilenceDetector) HasRecentFrame(node core.NodeID) bool {
	peer := d.findPeer(node)
	return peer != nil && time.Since(d.createdAt)-time.Duration(peer.lastFrameOffset.Load()) < d.GetExcessDelay()
}

// IsSilent reports whether a recent check has found node silent, and node has sent nothing since. It does not block.
func (d *SilenceDetector) IsSilent(node core.NodeID) bool {
	peer := d.findPeer(node)
	if peer == nil || peer.state.Load() != peerSilent {
		return false
	}
	age := time.Since(*peer.verdictAt.Load())
	if age > recheckDelay {
		d.StartCheck(node)
	}
	return age < verdictLifetime
}

// CheckSilence is IsSilent, after a check if node is not known to be silent.
func (d *SilenceDetector) CheckSilence(ctx context.Context, node core.NodeID) bool {
	if d.IsSilent(node) {
		return true
	}
	select {
	case <-d.StartCheck(node):
	case <-ctx.Done():
	}
	return d.IsSilent(node)
}

// StartCheck pings node unless a check is running. It returns a channel that is closed once IsSilent has the verdict.
func (d *SilenceDetector) StartCheck(node core.NodeID) <-chan struct{} {
	d.mu.Lock()
	defer d.mu.Unlock()
	peer := d.findPeer(node)
	if peer == nil {
		peer = &peerSilence{}
		d.peers.Store(node, peer)
	}
	if peer.concluded == nil {
		concluded := make(chan struct{})
		peer.concluded = concluded
		go func() {
			conclude := sync.OnceFunc(func() { close(concluded) })
			defer conclude()
			d.runCheck(node, peer, conclude)
			d.mu.Lock()
			defer d.mu.Unlock()
			peer.concluded = nil
		}()
	}
	return peer.concluded
}

// runCheck calls conclude if it goes on waiting after its timeout.
func (d *SilenceDetector) runCheck(node core.NodeID, peer *peerSilence, conclude func()) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	start, timeout, distance := time.Now(), d.computeTimeout(), time.Duration(0)
	if d.endpoint.IsInOtherSite(node) {
		distance = connectionRoundTripCount * d.GetSiteRoundTrip()
	}
	wasResponsive := peer.state.CompareAndSwap(peerResponsive, peerAwaited)
	pinged := make(chan error, 1)
	go func() { pinged <- d.SendPing(ctx, node) }()
	for waited := time.Duration(0); peer.state.Load() != peerResponsive; waited += checkTickInterval {
		if waited >= timeout+distance {
			peer.markSilent()
			conclude()
		}
		if waited >= maxCheckDuration+distance {
			return
		}
		select {
		case <-time.After(checkTickInterval):
		case err := <-pinged:
			if err != nil {
				peer.markSilent()
				return
			}
			peer.state.Store(peerResponsive)
		}
	}
	if wasResponsive {
		d.recordLatency(time.Since(start) - distance)
	}
}

// markSilent has no effect if the peer has sent a frame since the check began.
func (p *peerSilence) markSilent() {
	p.verdictAt.Store(new(time.Now()))
	p.state.CompareAndSwap(peerAwaited, peerSilent)
}

// SendPing returns nil once node has answered. It tries a new connection if an established one fails.
func (d *SilenceDetector) SendPing(ctx context.Context, node core.NodeID) error {
	_, err := pingMethod.Call(ctx, d.endpoint, node, &codec.Empty{})
	if err != nil && !errors.Is(err, ErrNotSent) && ctx.Err() == nil {
		_, err = pingMethod.Call(ctx, d.endpoint, node, &codec.Empty{})
	}
	return err
}

func (d *SilenceDetector) computeTimeout() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return min(max(2*d.computeDecayedPeak(), minSilenceTimeout), maxSilenceTimeout)
}

func (d *SilenceDetector) recordLatency(latency time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.peakLatency, d.peakAt = max(d.computeDecayedPeak(), min(latency, maxSilenceTimeout/2)), time.Now()
}

// computeDecayedPeak requires d.mu.
func (d *SilenceDetector) computeDecayedPeak() time.Duration {
	halfLifeCount := float64(time.Since(d.peakAt)) / float64(peakHalfLife)
	return time.Duration(float64(d.peakLatency) * math.Exp2(-halfLifeCount))
}
