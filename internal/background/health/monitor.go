// Package health finds out whether the disk, the network or the processor of the local node is much slower than those
// of its peers, and records that as core.Member.IsSlow. Other packages then move work away from the node.
//
// A node compares itself with a peer at the same moment and by the same probes, so the verdict needs no
// absolute threshold, ignores an overload of the whole cluster, and can change while the node gets no work.
// It subtracts the time that its probes wait for a processor, because that follows the node's load. The processor has
// its own verdict (starvation.go).
package health

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

const (
	// A healthy node takes one sample per sampleInterval at most, and only after writesPerSample writes.
	sampleInterval  = time.Second
	writesPerSample = 16
	// confirmationInterval replaces sampleInterval after a slow sample, until the verdict is clear.
	confirmationInterval = 100 * time.Millisecond
	// membersPerSlowMember bounds the fraction of a cluster that gives up its work. One member always may.
	membersPerSlowMember = 5
	// schedulingDelaysPerProbe bounds a probe's wait for a processor, as a multiple of the mean wait of a goroutine.
	// A probe passes through several goroutines and the network poller. See journal/slow-hosts.md.
	schedulingDelaysPerProbe = 16
	// That mean omits the time for which the whole process waits, as in a VM. The lateness of timers shows it, beyond
	// timerResolution, and a probe has about wakeupsPerProbe such waits.
	wakeupsPerProbe = 4
	timerResolution = time.Millisecond
)

// Config holds the dependencies of a Monitor.
type Config struct {
	Endpoint *rpc.Endpoint
	Members  core.Membership
	// SyncDisk performs one small, durable write.
	SyncDisk func() error
	// CountWrites returns a number that changes by about one for each durable write.
	CountWrites func() int64
	// MeasureSchedulingDelay, if not nil, has the contract of SchedulingMeter.MeasureMeanDelay.
	MeasureSchedulingDelay func() time.Duration
	// SampleProcessor, if not nil, has the contract of ProcessorMeter.TakeSample.
	SampleProcessor func(ctx context.Context, isRequired bool) ProcessorSample
	// SetSlow changes the node's member record.
	SetSlow func(ctx context.Context, isSlow bool) error
	Logger  *slog.Logger
}

// Monitor measures the local node, for itself and as a reference for its peers.
type Monitor struct {
	config        Config
	disk, network verdict
	isSlow        atomic.Bool
	// isDiskSlow and isNetworkSlow copy those verdicts for publishVerdict, whose calls publicationMu orders.
	isDiskSlow, isNetworkSlow atomic.Bool
	publicationMu             sync.Mutex
	// isStarved and processorSample are the results of watchProcessor.
	isStarved       atomic.Bool
	processorSample atomic.Pointer[ProcessorSample]
}

// NewMonitor returns a Monitor and registers its handlers.
func NewMonitor(config Config) *Monitor {
	m := &Monitor{config: config}
	m.registerHandlers()
	return m
}

// IsSlow reports whether the node is slow, and recorded as such. It is safe for concurrent use.
func (m *Monitor) IsSlow() bool { return m.isSlow.Load() }

// Run takes samples and records their verdict until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	if m.config.SampleProcessor != nil {
		watcher.Go(func() { m.watchProcessor(ctx) })
	}
	// An idle node shares its wake-up with other loops. Active nodes sample at different offsets from that.
	offset, sampledCount := rand.N(sampleInterval/2), m.config.CountWrites()
	for core.Sleep(ctx, core.ComputeTickDelay(sampleInterval)) {
		count := m.config.CountWrites()
		isActive := max(count-sampledCount, sampledCount-count) >= writesPerSample
		if (isActive || m.disk.isSlow || m.network.isSlow) && core.Sleep(ctx, offset) {
			sampledCount = count
			m.updateVerdicts(ctx)
		}
		m.publishVerdict(ctx)
	}
}

func (m *Monitor) updateVerdicts(ctx context.Context) {
	for {
		taken, ok := m.takeSample(ctx)
		if !ok {
			return
		}
		processorWait := m.estimateProcessorWait()
		m.disk.addSample(taken.own.Sync-processorWait, taken.reference.Sync)
		m.network.addSample(taken.own.RoundTrip-processorWait, taken.reference.RoundTrip)
		m.isDiskSlow.Store(m.disk.isSlow)
		m.isNetworkSlow.Store(m.network.isSlow)
		isClear := m.disk.isSlow || m.network.isSlow || m.disk.score+m.network.score == 0
		if isClear || !core.Sleep(ctx, confirmationInterval) {
			return
		}
	}
}

// estimateProcessorWait returns the part of a probe's duration that says nothing about the disk or the network.
func (m *Monitor) estimateProcessorWait() (wait time.Duration) {
	if m.config.MeasureSchedulingDelay != nil {
		wait = schedulingDelaysPerProbe * m.config.MeasureSchedulingDelay()
	}
	if latest := m.processorSample.Load(); latest != nil {
		wait = max(wait, wakeupsPerProbe*(latest.Lateness-timerResolution))
	}
	return wait
}

func (m *Monitor) publishVerdict(ctx context.Context) {
	m.publicationMu.Lock()
	defer m.publicationMu.Unlock()
	recorded, isMember := m.config.Members.GetMember(m.config.Endpoint.Self())
	isDiskSlow, isNetworkSlow, isStarved := m.isDiskSlow.Load(), m.isNetworkSlow.Load(), m.isStarved.Load()
	isSlow := (isDiskSlow || isNetworkSlow || isStarved) && (recorded.IsSlow || m.canAddSlowMember())
	m.isSlow.Store(isSlow)
	if !isMember || recorded.IsSlow == isSlow {
		return
	}
	switch err := m.config.SetSlow(ctx, isSlow); {
	case err != nil:
		m.config.Logger.Debug("the verdict on the node's speed was not recorded", "error", err)
	case isSlow:
		coverage.Mark("node became slow")
		m.config.Logger.Warn("the node is much slower than its peers, and gives up its leaderships and new data",
			"is_disk_slow", isDiskSlow, "is_network_slow", isNetworkSlow, "is_processor_slow", isStarved)
	default:
		coverage.Mark("slow node recovered")
		m.config.Logger.Info("the node is no longer slow")
	}
}

func (m *Monitor) canAddSlowMember() bool {
	members, _ := m.config.Members.ListMembers()
	var acceptingCount, slowCount int
	for _, member := range members {
		if !member.AcceptsReplicas() {
			continue
		}
		acceptingCount++
		if member.IsSlow {
			slowCount++
		}
	}
	return slowCount < max(acceptingCount/membersPerSlowMember, 1)
}
