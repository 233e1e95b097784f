package pacing

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// ForegroundWindow is the duration for which one small request makes background work yield.
	ForegroundWindow = 30 * time.Second
	// The level changes by one of these after each sample, so it is stable when one sample in 40 is delayed.
	levelIncrease, levelDecrease = 0.004, 39 * levelIncrease
	// A sample is delayed if it exceeds its baseline by half, and by minQueueDelay.
	minQueueDelay = 3 * time.Millisecond
	// A baseline rises by this fraction of itself with each sample, and so follows a lasting change of the path.
	baselineDriftDivisor = 1000

	meanSampleInterval = 25 * time.Millisecond
	sampleTimeout      = 200 * time.Millisecond
)

// CongestionControl finds the level, from 0 for the lowest rates to 1 for the full ones, at which background
// transfers build no queues. It compares the latency of samples with the lowest one seen. A sample is a call and an
// fsync on a node that takes part in the transfers, so it waits for whatever a small save waits for: network, cores
// or disk. The saves themselves are too rare on one node to serve as samples.
type CongestionControl struct {
	self  core.NodeID
	group *core.Group
	// syncNode performs one sample.
	syncNode func(context.Context, core.NodeID) error
	// lastRequestTime is in Unix nanoseconds.
	lastRequestTime atomic.Int64

	mu        sync.Mutex
	level     float64
	baselines map[core.NodeID]time.Duration
	// While isSampling, a goroutine samples self and nodes until watchEndTime.
	isSampling   bool
	nodes        []core.NodeID
	watchEndTime time.Time
}

// NewCongestionControl returns a control for node self, whose samples call syncNode on a goroutine of group.
func NewCongestionControl(
	self core.NodeID, group *core.Group, syncNode func(context.Context, core.NodeID) error,
) *CongestionControl {
	return &CongestionControl{self: self, group: group, syncNode: syncNode, baselines: map[core.NodeID]time.Duration{}}
}

// RecordRequest notes that this node takes part in a client's small save or read.
func (c *CongestionControl) RecordRequest() { c.lastRequestTime.Store(time.Now().UnixNano()) }

func (c *CongestionControl) hasRecentRequest() bool {
	return time.Since(time.Unix(0, c.lastRequestTime.Load())).Abs() < ForegroundWindow
}

// getLevel returns a value from 0, for the lowest rates, to 1.
func (c *CongestionControl) getLevel() float64 {
	if !c.hasRecentRequest() {
		return 1
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.level
}

// watchNodes announces transfers with nodes that last until endTime.
func (c *CongestionControl) watchNodes(nodes []core.NodeID, endTime time.Time) {
	if !c.hasRecentRequest() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(nodes) > 0 {
		c.nodes = nodes
	}
	if endTime.After(c.watchEndTime) {
		c.watchEndTime = endTime
	}
	if !c.isSampling {
		c.isSampling = c.group.Go(c.runSampling)
	}
}

// runSampling waits for random intervals, so that its samples are independent of the phase of the transfers.
func (c *CongestionControl) runSampling() {
	for core.Sleep(c.group.Context(), rand.N(2*meanSampleInterval)) {
		node, ok := c.selectNode()
		if !ok {
			return
		}
		start := time.Now()
		ctx, cancel := context.WithTimeout(c.group.Context(), sampleTimeout)
		if err := c.syncNode(ctx, node); err == nil || ctx.Err() != nil {
			c.recordSample(node, time.Since(start))
		}
		cancel()
	}
}

// SelectNode returns the node of the next sample, or ends the sampling.
func (c *CongestionControl) selectNode() (core.NodeID, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isSampling = time.Now().Before(c.watchEndTime)
	if index := rand.N(len(c.nodes) + 1); index < len(c.nodes) {
		return c.nodes[index], c.isSampling
	}
	return c.self, c.isSampling
}

func (c *CongestionControl) recordSample(node core.NodeID, latency time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	baseline, isKnown := c.baselines[node]
	if !isKnown {
		c.baselines[node] = latency
		return
	}
	c.baselines[node] = min(baseline+baseline/baselineDriftDivisor, latency)
	if latency-baseline > max(baseline/2, minQueueDelay) {
		c.level = max(c.level-levelDecrease, 0)
	} else {
		c.level = min(c.level+levelIncrease, 1)
	}
}
