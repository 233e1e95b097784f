package balance

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	initialIndexShards = 4
	maxMergeRows       = 1000
	// quietChecksToMerge is how many consecutive checks must find a shard nearly empty and quiet.
	quietChecksToMerge = 6
	// minSplitRateFraction is the lowest fraction of Thresholds.SplitRate at which a shard splits, or a node is hot.
	minSplitRateFraction = 1.0 / 16
	// minPartRateFraction is the lowest such fraction that a split by load leaves to each part. A shard merges only below
	// quietRateFraction, so no part merges back while its load lasts.
	minPartRateFraction = 1.0 / 64
	quietRateFraction   = minPartRateFraction / 2
	// hostsPerBusyShard is the number of hosts for each shard of a kind down to which a cluster splits eagerly. All replicas
	// apply each command, so further shards would add calls, and no processor.
	hostsPerBusyShard = 4
	// maxPartCount bounds the parts of one split by load.
	maxPartCount = 8
)

// computeHotSplitRate returns the lowest rate at which a hot node splits a shard of kind. While most nodes lead nothing,
// every index leader is hot, and a batch of files would call both halves. See journal/scattered-batches.md.
func (t *Thresholds) computeHotSplitRate(kind shard.Kind) float64 {
	if kind == shard.Index {
		return t.SplitRate / 2
	}
	return minSplitRateFraction * t.SplitRate
}

// ListInitialSplitKeys returns the shard boundaries of a new cluster. Merges keep them.
func ListInitialSplitKeys() map[shard.Kind][]shard.Key {
	var keys []shard.Key
	for index := 1; index < initialIndexShards; index++ {
		boundary := core.Fingerprint{byte(index * 256 / initialIndexShards)}
		keys = append(keys, shard.Key(boundary[:]))
	}
	return map[shard.Kind][]shard.Key{shard.Index: keys}
}

// computeSplitRows lowers splitRows by up to a quarter for an index shard. Those all grow alike, and would split together.
func computeSplitRows(descriptor *shard.Descriptor, splitRows int64) int64 {
	if descriptor.Kind != shard.Index {
		return splitRows
	}
	return splitRows - rand.New(rand.NewPCG(uint64(descriptor.ID), 0)).Int64N(splitRows/4+1)
}

// measurement describes a shard at the end of one check interval.
type measurement struct {
	descriptor               shard.Descriptor
	rowCount, operationCount int64
	elapsed                  time.Duration
	// splitRate is the result of computeSplitRate.
	splitRate float64
}

// resize is a change of a shard's range. The zero value is none.
type resize struct {
	splitsAtMedian bool
	splitKey       shard.Key
	mergesLeft     bool
}

// resizePlanner decides on splits by size and on merges, from successive measurements of one shard.
type resizePlanner struct {
	Thresholds
	operationCount  int64
	isBusy          bool
	quietCheckCount int
}

func (p *resizePlanner) planResize(m measurement) resize {
	rate := p.computeRate(m)
	// Each change of isBusy can move the shard, so it takes half the rate to end.
	p.isBusy = isBusyRate(rate, m.splitRate) || p.isBusy && isBusyRate(2*rate, m.splitRate)
	p.operationCount = m.operationCount
	if p.quietCheckCount++; rate >= quietRateFraction*p.SplitRate || m.rowCount > p.getMergeRows() {
		p.quietCheckCount = 0
	}
	switch start := m.descriptor.Start; {
	case m.rowCount > p.SplitRows:
		return resize{splitsAtMedian: true}
	case p.quietCheckCount >= quietChecksToMerge && start != "" &&
		!slices.Contains(ListInitialSplitKeys()[m.descriptor.Kind], start):
		return resize{mergesLeft: true}
	}
	return resize{}
}

func isBusyRate(rate, splitRate float64) bool { return rate >= splitRate/4 }

// getMergeRows returns the size up to which a quiet shard merges.
func (p *resizePlanner) getMergeRows() int64 { return min(maxMergeRows, p.SplitRows/8) }

// computeRate returns the operations per second since the last call of planResize.
func (p *resizePlanner) computeRate(m measurement) float64 {
	return float64(m.operationCount-p.operationCount) / m.elapsed.Seconds()
}

// correctRowCount lowers estimate, the shard's inexact row counter, if a short scan by hasMoreRows
// refutes it. A counter that is too high would keep an emptied shard from merging, or split a shard
// into parts that merge again, without end.
func (p *resizePlanner) correctRowCount(estimate int64, hasMoreRows func(limit int64) bool) int64 {
	limit := estimate
	switch {
	case estimate > p.SplitRows:
		limit = min(p.SplitRows/2, 4*maxMergeRows)
	case estimate <= p.SplitRows/8:
		limit = maxMergeRows
	}
	if limit < estimate && !hasMoreRows(limit) {
		return limit
	}
	return estimate
}

// computeSplitRate lowers the rate while a large cluster has few shards for its hosts. A slow host
// saturates below SplitRate, and would otherwise limit a cluster in which most hosts have no replica.
func (t *Thresholds) computeSplitRate(shardCount, hostCount int) float64 {
	if hostCount < t.LargeClusterHosts || hostCount <= hostsPerBusyShard*shardCount {
		return t.SplitRate
	}
	return t.SplitRate * max(float64(hostsPerBusyShard*shardCount)/float64(hostCount), minSplitRateFraction)
}

// computePartCount returns the number of parts of a split by load. While the cluster has idle hosts for them, several
// parts move at once, where successive halves would move the same rows again and again.
func computePartCount(rate, splitRate float64, shardCount, hostCount int) int {
	return max(min(int(rate/splitRate), hostCount/(hostsPerBusyShard*max(shardCount, 1)), maxPartCount), 2)
}

// isValidBoundary rejects the routing keys of scans, which need not be keys of rows.
func isValidBoundary(descriptor *shard.Descriptor, key shard.Key) bool {
	if key == descriptor.Start || !descriptor.Contains(key) {
		return false
	}
	if descriptor.Kind == shard.Index {
		return len(key) == len(core.Fingerprint{})
	}
	return len(key) <= core.MaxHiddenPathLength && !strings.Contains(string(key), "\x00")
}
