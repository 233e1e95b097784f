package balance

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// loadInterval is the length of one window of measurement.
	loadInterval = time.Second
	// A load counts once it has lasted for minWindowCount windows. Its lowest value in the last maxWindowCount applies.
	minWindowCount = 2
	maxWindowCount = 3
	// sampledNodeCount is the number of random peers with which a strained node compares itself.
	sampledNodeCount = 12
	// surveyTimeout bounds the wait for the load of a peer.
	surveyTimeout = loadInterval / 2
)

// directive is what the node's monitor asks of the task of one shard.
type directive struct {
	// end is that of the range which was measured.
	end       shard.Key
	isBusy    bool
	splitKeys []shard.Key
	// growing, if nonzero, holds the paths to stripe.
	growing   shard.KeyRange
	successor core.NodeID
}

type shardStart struct {
	kind shard.Kind
	key  shard.Key
}

// trackedShard is the load of one shard since its range or its leader last changed.
type trackedShard struct {
	leader     *multiraft.Leader
	directives chan directive
	descriptor shard.Descriptor
	sampledAt  time.Time
	rates      []float64
	keys       keySamples
	// readRate is that of the last window. hotReadRate is its value when the followers began to serve reads, or zero.
	readRate, hotReadRate float64
}

// getRate returns zero until the shard has minWindowCount windows.
func (t *trackedShard) getRate() float64 {
	if len(t.rates) < minWindowCount {
		return 0
	}
	return slices.Min(t.rates)
}

func (t *trackedShard) setHotReadRate(rate float64) {
	t.hotReadRate = rate
	t.leader.SetHot(rate > 0)
}

// sendDirective drops sent if the task has yet to take the previous one.
func (t *trackedShard) sendDirective(sent directive) {
	select {
	case t.directives <- sent:
	default:
	}
}

func appendWindow[Value any](windows []Value, added Value) []Value {
	return append(slices.Delete(windows, 0, max(len(windows)+1-maxWindowCount, 0)), added)
}

func (b *Balancer) getSummary() *mirrorSummary { return b.summaries.getSummary(b.config.Mirror) }

// trackShard begins to measure the shard of leader, and reports whether it is known to be busy.
func (b *Balancer) trackShard(leader *multiraft.Leader) (_ <-chan directive, isBusy bool) {
	descriptor := leader.GetStatus().Descriptor
	if descriptor.Kind == shard.Control {
		return nil, false
	}
	isBusy = b.config.Mirror.GetDirectoryEntry(descriptor.Kind, descriptor.Start).IsBusy
	leader.TakeLoadSample() // That of an earlier term.
	tracked := &trackedShard{leader: leader, directives: make(chan directive, 1), descriptor: descriptor, sampledAt: time.Now()}
	tracked.setHotReadRate(0)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.shards[leader] = tracked
	return tracked.directives, isBusy || b.busyStarts[shardStart{descriptor.Kind, descriptor.Start}]
}

func (b *Balancer) untrackShard(leader *multiraft.Leader) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.shards, leader)
}

// Run measures the node's load, and directs splits and handovers, until ctx ends.
func (b *Balancer) Run(ctx context.Context) {
	measureUtilization := b.newUtilizationMeter()
	for windowsSinceSurvey := 0; core.Sleep(ctx, core.ComputeTickDelay(loadInterval)); {
		shards, own := b.finishWindow(measureUtilization())
		var planned relief
		if windowsSinceSurvey++; windowsSinceSurvey >= minWindowCount && own.isStrained() &&
			own.Rate >= minSplitRateFraction*b.config.SplitRate {
			planned, windowsSinceSurvey = b.surveyPeers(ctx, own, shards).planRelief(), 0
		}
		b.directTasks(shards, planned)
	}
}

// newUtilizationMeter returns a function that measures nodeLoad.Utilization since its previous call.
func (b *Balancer) newUtilizationMeter() func() float64 {
	if b.config.MeasureCPUTime == nil {
		return func() float64 { return 0 }
	}
	measuredAt, cpuTime := time.Now(), b.config.MeasureCPUTime()
	return func() float64 {
		available := max(time.Since(measuredAt), 1) * time.Duration(min(runtime.GOMAXPROCS(0), runtime.NumCPU()))
		previous := cpuTime
		measuredAt, cpuTime = time.Now(), b.config.MeasureCPUTime()
		return float64(cpuTime-previous) / float64(available)
	}
}

// finishWindow returns the shards that are not quiet, the busiest first, and the node's lowest recent load.
func (b *Balancer) finishWindow(utilization float64) (shards []*trackedShard, own nodeLoad) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var queueingTime time.Duration
	var submissionCount int64
	for _, tracked := range b.shards {
		sample := b.sampleShard(tracked)
		queueingTime, submissionCount = queueingTime+sample.QueueingTime, submissionCount+sample.SubmissionCount
		if own.Rate += tracked.getRate(); tracked.getRate() >= quietRateFraction*b.config.SplitRate {
			shards = append(shards, tracked)
		}
	}
	slices.SortFunc(shards, func(a, b *trackedShard) int {
		return cmp.Or(cmp.Compare(b.getRate(), a.getRate()), cmp.Compare(a.descriptor.ID, b.descriptor.ID))
	})
	own.Utilization, own.Queueing = utilization, queueingTime/time.Duration(max(submissionCount, 1))
	b.windows = appendWindow(b.windows, own)
	for _, window := range b.windows {
		own.Utilization, own.Queueing = min(own.Utilization, window.Utilization), min(own.Queueing, window.Queueing)
	}
	return shards, own
}

// sampleShard requires b.mu. It extends a window that would be short.
func (b *Balancer) sampleShard(tracked *trackedShard) (sample multiraft.LoadSample) {
	elapsed, descriptor := time.Since(tracked.sampledAt), tracked.leader.GetStatus().Descriptor
	if elapsed < loadInterval/2 {
		return sample
	}
	sample = tracked.leader.TakeLoadSample()
	rate := float64(sample.OperationCount) / elapsed.Seconds()
	hasSameRange := descriptor.End == tracked.descriptor.End && slices.Equal(descriptor.StripedRanges, tracked.descriptor.StripedRanges)
	if !hasSameRange { // A split begins with a window, so most of this one is from after it.
		tracked.rates, tracked.keys = nil, keySamples{}
		sample.Keys = slices.DeleteFunc(sample.Keys, func(key shard.Key) bool { return !descriptor.Contains(key) })
	}
	tracked.descriptor, tracked.sampledAt, tracked.rates = descriptor, time.Now(), appendWindow(tracked.rates, rate)
	// The followers relieve the node, so only a lower rate can show that it no longer needs them.
	if tracked.readRate = float64(sample.ReadCount) / elapsed.Seconds(); tracked.readRate < tracked.hotReadRate/2 || !hasSameRange {
		tracked.setHotReadRate(0)
	}
	if rate >= quietRateFraction*b.config.SplitRate {
		tracked.keys.addKeys(sample.Keys)
	} else {
		tracked.keys = keySamples{}
	}
	return sample
}

// serveLoad reports means, whereas a node judges itself by its lowest values. Noise therefore makes no node hot.
func (b *Balancer) serveLoad(context.Context, *codec.Empty) (*nodeLoad, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	mean := &nodeLoad{}
	for _, window := range b.windows {
		mean.Utilization += window.Utilization / float64(len(b.windows))
		mean.Queueing += window.Queueing / time.Duration(len(b.windows))
	}
	for _, tracked := range b.shards {
		mean.Rate += tracked.getMeanRate()
	}
	return mean, nil
}

func (t *trackedShard) getMeanRate() (mean float64) {
	for _, rate := range t.rates {
		mean += rate / float64(len(t.rates))
	}
	return mean
}

// surveyPeers gets no answer before core.Version5.
func (b *Balancer) surveyPeers(ctx context.Context, own nodeLoad, shards []*trackedShard) *loadSurvey {
	survey, members := &loadSurvey{own: own, peers: map[core.NodeID]nodeLoad{}}, b.getSummary().members
	isCandidate := func(node core.NodeID) bool {
		member, isKnown := members[node]
		return isKnown && node != b.config.Endpoint.Self() && member.AcceptsReplicas() && isFitToLead(member)
	}
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(members)), func(node core.NodeID) bool { return !isCandidate(node) })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	survey.sample, survey.nodeCount = others[:min(len(others), sampledNodeCount)], len(others)+1
	nodes := slices.Clone(survey.sample)
	for _, tracked := range shards {
		led, homeSite := shardLoad{rate: tracked.getRate()}, b.getSummary().homes.findSite(&tracked.descriptor)
		for _, replica := range tracked.descriptor.Replicas {
			if !replica.IsLearner && isCandidate(replica.Node) && (homeSite == "" || members[replica.Node].Site == homeSite) {
				led.successors = append(led.successors, replica.Node)
			}
		}
		survey.shards, nodes = append(survey.shards, led), append(nodes, led.successors...)
	}
	slices.Sort(nodes)
	var mu sync.Mutex
	batching.ProcessAll(slices.Compact(nodes), len(nodes)+1, func(node core.NodeID) {
		if peer, err := b.fetchLoad(ctx, node); err == nil {
			mu.Lock()
			defer mu.Unlock()
			survey.peers[node] = *peer
		}
	})
	return survey
}

func (b *Balancer) fetchLoad(ctx context.Context, node core.NodeID) (*nodeLoad, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	return loadMethod.Call(ctx, b.config.Endpoint, node, &codec.Empty{})
}

// directTasks adds the splits of the shards above their split rate to planned, and sends both to the tasks. Once the
// cluster has as many busy shards of a kind as hosts, a split would only make the batches of each node smaller.
func (b *Balancer) directTasks(shards []*trackedShard, planned relief) {
	b.mu.Lock()
	defer b.mu.Unlock()
	clear(b.busyStarts)
	for index, tracked := range shards {
		summary, kind, rate := b.getSummary(), tracked.descriptor.Kind, tracked.getRate()
		splitRate := b.config.computeSplitRate(summary.shardCounts[kind], summary.hostCount)
		sent := directive{end: tracked.descriptor.End, isBusy: isBusyRate(rate, splitRate), successor: planned.successors[index]}
		needsSplit := rate >= splitRate || planned.splits[index] && rate >= b.config.computeHotSplitRate(kind)
		hasSpareHosts := summary.busyCounts[kind] < summary.hostCount
		if needsSplit && sent.successor == 0 && hasSpareHosts {
			sent.splitKeys = tracked.keys.chooseSplitKeys(&tracked.descriptor, minPartRateFraction*b.config.SplitRate/rate,
				computePartCount(rate, splitRate, summary.shardCounts[kind], summary.hostCount))
		}
		if planned.splits[index] && len(sent.splitKeys) == 0 {
			mayStripe := kind == shard.Namespace && hasSpareHosts && summary.hostCount >= b.config.LargeClusterHosts
			sent.growing = b.relieveIndivisibleShard(tracked, mayStripe)
		}
		for _, key := range sent.splitKeys {
			b.busyStarts[shardStart{kind, key}] = isBusyRate(rate/float64(len(sent.splitKeys)+1), splitRate)
		}
		if published := summary.entries[tracked.descriptor.ID]; published != nil && published.IsBusy {
			sent.isBusy = false
		}
		if sent.isBusy || sent.successor != 0 || len(sent.splitKeys) > 0 || sent.growing.End != "" {
			tracked.sendDirective(sent)
		}
	}
}

// relieveIndivisibleShard lets the followers serve a shard of a hot node if most of its load is reads. If that is not so, or
// was not enough, it returns the paths to stripe, or the zero value.
func (b *Balancer) relieveIndivisibleShard(tracked *trackedShard, mayStripe bool) (growing shard.KeyRange) {
	rate, minRate := tracked.getRate(), minSplitRateFraction*b.config.SplitRate
	switch {
	case tracked.hotReadRate == 0 && tracked.readRate >= max(rate/2, minRate):
		tracked.setHotReadRate(min(tracked.readRate, rate))
	case mayStripe && rate-tracked.readRate >= minRate:
		growing, _ = tracked.keys.findGrowingRange()
	}
	return growing
}

// mayHandOver reports whether a handover of the shard of leader, which evens out the counts of leaders, leaves the rates
// no less even. Otherwise, it could undo the relief of a hot node.
func (b *Balancer) mayHandOver(ctx context.Context, leader *multiraft.Leader, successor core.NodeID) bool {
	if !b.config.Endpoint.Versions().IsActive(core.Version5) {
		return true
	}
	peer, err := b.fetchLoad(ctx, successor)
	if err != nil {
		return false
	}
	own, _ := b.serveLoad(ctx, nil)
	b.mu.Lock()
	defer b.mu.Unlock()
	tracked := b.shards[leader]
	if len(tracked.rates) == 0 {
		return peer.Rate < quietRateFraction*b.config.SplitRate
	}
	return peer.Rate+tracked.getMeanRate() <= max(own.Rate, minSplitRateFraction*b.config.SplitRate)
}
