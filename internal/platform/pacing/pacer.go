// Package pacing makes background and bulk transfers yield to small requests.
package pacing

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// Policy holds the rates of one kind of work on one node, in bytes per second.
type Policy struct {
	// CongestionControl selects a rate from MinRate to FullRate. A critical batch gets at least criticalRate.
	MinRate, criticalRate, FullRate float64
	// After a backlog of AgingDelay, the lowest rate rises toward AgedRate, so that the work converges on a
	// congested node too.
	AgedRate   float64
	AgingDelay time.Duration
	// floorRate, unless it is zero, is the lowest rate from the start.
	floorRate float64
}

// No congestion keeps a lasting repair below these rates, on which the loss model of docs/sizing.md relies. A repair
// of hard disks takes days, so it starts at its floor. See journal/repair-floor.md.
const (
	RepairFloor = 125e6
	// A pacer gives no credit for idle time, so it must allow more than the 250 MB/s that a repair should sustain.
	DiskRepairFloor = 300e6
)

var (
	// RepairPolicy counts the bytes that rebuilds and large copies read.
	RepairPolicy = Policy{
		MinRate: 10e6, criticalRate: RepairFloor, FullRate: 500e6, AgedRate: RepairFloor, AgingDelay: 30 * time.Second,
	}
	// encodingPolicy counts the content and its fragments.
	encodingPolicy = Policy{MinRate: 16e6, FullRate: 500e6, AgedRate: 500e6, AgingDelay: time.Minute}
	// smallRepairPolicy counts the replacements of small blobs that the node directs.
	smallRepairPolicy = Policy{
		MinRate: 16e6, criticalRate: 64e6, FullRate: 500e6, AgedRate: 500e6, AgingDelay: time.Minute,
	}
	// smallCopyPolicy counts the third replicas of small blobs that the node directs.
	smallCopyPolicy = Policy{MinRate: 4e6, FullRate: 500e6, AgedRate: 500e6, AgingDelay: time.Minute}
)

// GetMaxAge returns the age at which a backlog gets AgedRate.
func (p Policy) GetMaxAge() time.Duration { return 4 * p.AgingDelay }

// raiseLevel returns the higher of level and the one to which a backlog of backlogAge is entitled.
func (p Policy) raiseLevel(level float64, backlogAge time.Duration) float64 {
	level = max(level, p.computeLevel(p.floorRate))
	if backlogAge <= p.AgingDelay {
		return level
	}
	return max(level, p.computeLevel(p.AgedRate)*float64(backlogAge-p.AgingDelay)/float64(p.GetMaxAge()-p.AgingDelay))
}

// computeLevel is the inverse of computeRate.
func (p Policy) computeLevel(rate float64) float64 {
	if rate <= p.MinRate {
		return 0
	}
	return math.Log(rate/p.MinRate) / math.Log(p.FullRate/p.MinRate)
}

// computeRate interpolates geometrically, so that a step of level changes the rate by a constant factor.
func (p Policy) computeRate(level float64, backlogAge time.Duration, isCritical bool) float64 {
	rate := p.MinRate * math.Pow(p.FullRate/p.MinRate, p.raiseLevel(level, backlogAge))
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

// Pacer spaces the background transfers of one kind evenly, so that a small request finds at most one block of
// them ahead of it in any queue. A limit on the mean rate would still send whole stripes at once.
// See journal/background-pacing.md.
type Pacer struct {
	congestion *CongestionControl
	Policy     Policy
	minBytes   int

	// lock is first in, first out, and guards the fields below.
	lock     chan struct{}
	nextTime time.Time
	// backlogAge is the busy time minus the idle time. It settles where the rate is twice that of the arrivals.
	backlogAge time.Duration
	// publishedAge is a copy of backlogAge that needs no lock.
	publishedAge atomic.Int64
}

// Pacers holds a pacer for each kind of work, so that no kind queues behind another.
type Pacers struct {
	Congestion                                    *CongestionControl
	Bulk                                          *BulkGate
	BulkRate                                      *BulkLimiter
	Repairs, Encodings, SmallRepairs, SmallCopies *Pacer
	// Removals counts rows instead of bytes.
	Removals *Pacer
}

// NewPacers returns the pacers of a node whose blocks have blockSize bytes.
func NewPacers(congestion *CongestionControl, blockSize int, hasDisks bool) Pacers {
	repairPolicy := RepairPolicy
	if hasDisks {
		repairPolicy.floorRate = DiskRepairFloor
	}
	newPacer := func(policy Policy) *Pacer {
		return &Pacer{
			congestion: congestion, Policy: policy,
			minBytes: blockSize / minTransferBlockFraction, lock: make(chan struct{}, 1),
		}
	}
	return Pacers{
		Congestion:   congestion,
		Bulk:         &BulkGate{permit: make(chan struct{}, 1)},
		BulkRate:     newBulkLimiter(congestion),
		Repairs:      newPacer(repairPolicy),
		Encodings:    newPacer(encodingPolicy),
		SmallRepairs: newPacer(smallRepairPolicy),
		SmallCopies:  newPacer(smallCopyPolicy),
		Removals:     &Pacer{congestion: congestion, Policy: removalPolicy, lock: make(chan struct{}, 1)},
	}
}

// Batch describes count concurrent transfers of size bytes each.
type Batch struct {
	Count, Size int
	// Nodes holds the nodes that may take part. The pacer retains it.
	Nodes []core.NodeID
	// IsCritical means that the content has one replica left, or has lost several fragments.
	IsCritical bool
}

// ScheduleBatch returns when the first transfer of batch may start.
func (p *Pacer) ScheduleBatch(ctx context.Context, batch Batch) (*Schedule, error) {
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
	rate := p.Policy.computeRate(p.congestion.getLevel(), p.backlogAge, batch.IsCritical)
	seconds := float64(max(batch.Size, p.minBytes)) / rate
	schedule := &Schedule{start: p.nextTime, interval: time.Duration(seconds * float64(time.Second))}
	schedule.Duration = time.Duration(batch.Count) * schedule.interval
	p.nextTime = p.nextTime.Add(schedule.Duration)
	p.backlogAge = min(p.backlogAge+schedule.Duration, p.Policy.GetMaxAge())
	p.publishedAge.Store(int64(p.backlogAge))
	p.congestion.watchNodes(batch.Nodes, p.nextTime)
	return schedule, nil
}

// GetLevel returns the position of the present rate between 0, for Policy.MinRate, and 1.
func (p *Pacer) GetLevel() float64 {
	return p.Policy.raiseLevel(p.congestion.getLevel(), time.Duration(p.publishedAge.Load()))
}

// Schedule holds the start times of the transfers of one batch. It is safe for concurrent use.
type Schedule struct {
	start              time.Time
	interval, Duration time.Duration
	startedCount       atomic.Int64
}

// WaitForStart returns at the next unused start time, or when ctx ends.
func (s *Schedule) WaitForStart(ctx context.Context) {
	offset := time.Duration(s.startedCount.Add(1)-1) * s.interval
	if delay := time.Until(s.start.Add(offset)); delay > 0 {
		core.Sleep(ctx, delay)
	}
}
