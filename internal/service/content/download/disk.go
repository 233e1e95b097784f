package download

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/service/content/placement"
)

func (s *readState) getHedgeDelay() time.Duration {
	switch {
	case !s.affinity.isEnabled:
		return s.downloader.readLatency.GetDelay()
	case s.isBackground:
		return hedge.BackgroundDiskDelay
	}
	return hedge.DiskDelay
}

// getHedgeDelay is long on disks even for one block, because a hedge costs a seek on each of DataCount others.
func (s *codedSource) getHedgeDelay() time.Duration {
	if s.IsOnDisks(s.ContentSize) {
		return max(s.state.getHedgeDelay(), hedge.DiskDelay)
	}
	return s.state.getHedgeDelay()
}

// diskAffinity keeps a sequential read on the replica whose disk has already loaded its next blocks.
type diskAffinity struct {
	// isEnabled is set by pinContent if the content is on a hard disk.
	isEnabled bool
	// lastNode answered the latest successful attempt.
	lastNode atomic.Uint64
}

// newSelector is placement.NewReadSelector, but starts with lastNode.
func (a *diskAffinity) newSelector(p *placement.Placer, replicas []core.Location) hedge.Selector {
	last := core.NodeID(a.lastNode.Load())
	isOnLast := func(replica core.Location) bool { return replica.Node == last }
	if !a.isEnabled || !slices.ContainsFunc(replicas, isOnLast) {
		return p.NewReadSelector(replicas)
	}
	selectOther, isFirst := p.NewReadSelector(slices.DeleteFunc(slices.Clone(replicas), isOnLast)), true
	return func(active []core.NodeID) (core.NodeID, bool) {
		if isFirst {
			isFirst = false
			return last, true
		}
		return selectOther(active)
	}
}

// getRangeTimeout is the delay after which a read no longer waits for the host of a short range.
func (d *Downloader) getRangeTimeout(content core.Content) time.Duration {
	if d.IsOnDisks(content.Size) {
		return hedge.DiskDelay
	}
	return d.readLatency.GetDelay()
}
