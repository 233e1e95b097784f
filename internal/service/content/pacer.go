package content

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// ratePolicy holds the rates of one kind of work on one node, in bytes per second.
type ratePolicy struct {
	// congestionControl selects a rate from minRate to fullRate. A critical batch gets at least criticalRate.
	minRate, criticalRate, fullRate float64
	// After a backlog of agingDelay, the lowest level rises, so that the work converges on a congested node too.
	agingDelay time.Duration
}

var (
	// repairPolicy counts the bytes that rebuilds and large copies read.
	repairPolicy = ratePolicy{minRate: 20e6, criticalRate: 125e6, fullRate: 250e6, agingDelay: 30 * time.Minute}
	// encodingPolicy counts the content, and its fragments when they are written and when they are read back.
	encodingPolicy = ratePolicy{minRate: 16e6, fullRate: 500e6, agingDelay: time.Minute}
	// smallRepairPolicy counts the replacements of small blobs that the node directs.
	smallRepairPolicy = ratePolicy{minRate: 16e6, criticalRate: 64e6, fullRate: 500e6, agingDelay: time.Minute}
	// smallCopyPolicy counts the third replicas of small blobs that the node directs.
	smallCopyPolicy = ratePolicy{minRate: 4e6, fullRate: 500e6, agingDelay: time.Minute}
)

// getMaxAge returns the age at which a backlog gets fullRate.
func (p ratePolicy) getMaxAge() time.Duration { return 4 * p.agingDelay }

// computeRate interpolates geometrically, so that a step of level changes the rate by a constant factor.
func (p ratePolicy) computeRate(level float64, backlogAge time.Duration, isCritical bool) float64 {
	level = max(level, float64(backlogAge-p.agingDelay)/float64(p.getMaxAge()-p.agingDelay))
	rate := p.minRate * math.Pow(p.fullRate/p.minRate, level)
	if isCritical {
		return max(rate, p.criticalRate)
	}
	return rate
}

const (
	// A transfer counts as at least 1/minTransferBlockFraction of a block, for its messages and fsyncs.
	minTransferBlockFraction = 16
	// A batch that is up to timerTolerance late keeps its start time. Timers would otherwise cap the rate.
	timerTolerance = 2 * time.Millisecond
)

// pacer spaces the background transfers of one kind evenly, so that a small request finds at most one block of
// them ahead of it in any queue. A limit on the mean rate would still send whole stripes at once.
// See journal/background-pacing.md.
type pacer struct {
	congestion *congestionControl
	policy     ratePolicy
	minBytes   int

	// lock is first in, first out, and guards the fields below.
	lock     chan struct{}
	nextTime time.Time
	// backlogAge is the busy time minus the idle time. It settles where the rate is twice that of the arrivals.
	backlogAge time.Duration
}

// pacers holds a pacer for each kind of work, so that no kind queues behind another.
type pacers struct {
	congestion                                    *congestionControl
	repairs, encodings, smallRepairs, smallCopies *pacer
}

func newPacers(congestion *congestionControl, blockSize int) pacers {
	newPacer := func(policy ratePolicy) *pacer {
		return &pacer{
			congestion: congestion, policy: policy,
			minBytes: blockSize / minTransferBlockFraction, lock: make(chan struct{}, 1),
		}
	}
	return pacers{
		congestion:   congestion,
		repairs:      newPacer(repairPolicy),
		encodings:    newPacer(encodingPolicy),
		smallRepairs: newPacer(smallRepairPolicy),
		smallCopies:  newPacer(smallCopyPolicy),
	}
}

// transferBatch describes count concurrent transfers of size bytes each.
type transferBatch struct {
	count, size int
	// nodes holds the nodes that may take part. The pacer retains it.
	nodes []core.NodeID
	// isCritical means that the content has one replica left, or has lost several fragments.
	isCritical bool
}

// scheduleBatch returns when the first transfer of batch may start.
func (p *pacer) scheduleBatch(ctx context.Context, batch transferBatch) (*transferSchedule, error) {
	select {
	case p.lock <- struct{}{}:
		defer func() { <-p.lock }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if idleTime := time.Since(p.nextTime); idleTime > timerTolerance {
		p.nextTime, p.backlogAge = time.Now(), max(p.backlogAge-idleTime, 0)
	} else if idleTime < 0 && !core.Sleep(ctx, -idleTime) {
		return nil, ctx.Err()
	}
	rate := p.policy.computeRate(p.congestion.getLevel(), p.backlogAge, batch.isCritical)
	seconds := float64(max(batch.size, p.minBytes)) / rate
	schedule := &transferSchedule{start: p.nextTime, interval: time.Duration(seconds * float64(time.Second))}
	schedule.duration = time.Duration(batch.count) * schedule.interval
	p.nextTime = p.nextTime.Add(schedule.duration)
	p.backlogAge = min(p.backlogAge+schedule.duration, p.policy.getMaxAge())
	p.congestion.watchNodes(batch.nodes, p.nextTime)
	return schedule, nil
}

// transferSchedule holds the start times of the transfers of one batch. It is safe for concurrent use.
type transferSchedule struct {
	start              time.Time
	interval, duration time.Duration
	startedCount       atomic.Int64
}

// waitForStart returns at the next unused start time, or when ctx ends.
func (s *transferSchedule) waitForStart(ctx context.Context) {
	offset := time.Duration(s.startedCount.Add(1)-1) * s.interval
	if delay := time.Until(s.start.Add(offset)); delay > 0 {
		core.Sleep(ctx, delay)
	}
}
