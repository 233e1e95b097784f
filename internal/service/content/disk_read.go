package content

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

// A hard disk serves each of its readers in turn, so a wait of a second is no sign of a fault. A hedge would
// make another busy disk load the same window. See journal/disk-scheduling.md.
const (
	diskHedgeDelay           = 1500 * time.Millisecond
	backgroundDiskHedgeDelay = 4 * time.Second
)

func getDiskPriority(isBackground bool) disk.Priority {
	if isBackground {
		return disk.Background
	}
	return disk.Foreground
}

func (f *fetcher) getHedgeDelay() time.Duration {
	switch {
	case !f.affinity.isEnabled:
		return f.downloader.readLatency.getHedgeDelay()
	case f.isBackground:
		return backgroundDiskHedgeDelay
	}
	return diskHedgeDelay
}

// isOnDisks predicts where the fragments of contentSize bytes are, also for a read without a pin. It assumes
// that the other hosts are equipped like this one.
func (h *host) isOnDisks(contentSize int64) bool {
	return h.store.HasDisks() && !h.isSmall(contentSize)
}

// getJobHedgeDelay is the hedge delay for the cells that an encoding or a rebuild reads.
func (s *fragmentSet) getJobHedgeDelay() time.Duration {
	if s.isOnDisks(s.contentSize) {
		return backgroundDiskHedgeDelay
	}
	return stallDelay
}

// getHedgeDelay is long on disks even for one block, because a hedge costs a seek on each of DataCount others.
func (s *codedSource) getHedgeDelay() time.Duration {
	if s.isOnDisks(s.contentSize) {
		return max(s.fetcher.getHedgeDelay(), diskHedgeDelay)
	}
	return s.fetcher.getHedgeDelay()
}

// getLeaseHedgeDelay allows for the seeks that open a fragment on a disk.
func (h *host) getLeaseHedgeDelay() time.Duration {
	if h.store.HasDisks() {
		return maxHedgeDelay
	}
	return minHedgeDelay
}

// diskAffinity keeps a sequential read on the replica whose disk has already loaded its next blocks.
type diskAffinity struct {
	// isEnabled is set by pinContent if the content is on a hard disk.
	isEnabled bool
	// lastNode answered the latest successful attempt.
	lastNode atomic.Uint64
}

// newSelector is placement.newReadSelector, but starts with lastNode.
func (a *diskAffinity) newSelector(p *placement, replicas []core.Location) nodeSelector {
	last := core.NodeID(a.lastNode.Load())
	isOnLast := func(replica core.Location) bool { return replica.Node == last }
	if !a.isEnabled || !slices.ContainsFunc(replicas, isOnLast) {
		return p.newReadSelector(replicas)
	}
	selectOther, isFirst := p.newReadSelector(slices.DeleteFunc(slices.Clone(replicas), isOnLast)), true
	return func(active []core.NodeID) (core.NodeID, bool) {
		if isFirst {
			isFirst = false
			return last, true
		}
		return selectOther(active)
	}
}
