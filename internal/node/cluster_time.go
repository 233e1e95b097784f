package node

import (
	"context"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// maxClockError is the difference from the namespace's time up to which the local clock counts as correct.
	maxClockError      = time.Second
	clockCheckInterval = 5 * time.Second
	// firstTimeTimeout limits the wait for the namespace's first answer, since an operator's commands need no quorum.
	firstTimeTimeout = 2 * time.Second
)

// readClusterTime returns the local time, unless the last answer of a namespace leader contradicts it. It waits
// only if there has been no answer yet.
func (n *Node) readClusterTime() time.Time {
	n.wasClockRead.Store(true)
	if n.Router.EstimateTime() == 0 {
		ctx, cancel := context.WithTimeout(n.group.Context(), firstTimeTimeout)
		defer cancel()
		_, _ = namespace.NewClient(n.Router).ReadTime(ctx, "") // Without an answer, the local clock applies.
	}
	now, _ := n.checkClock()
	return now
}

// checkClock is readClusterTime that also reports whether the namespace has confirmed the local clock.
func (n *Node) checkClock() (now time.Time, isConfirmed bool) {
	now = n.config.Clock()
	switch likely := n.Router.EstimateTime(); {
	case likely == 0:
		return now, false
	case now.Sub(likely.Time()).Abs() > maxClockError:
		return likely.Time(), false
	}
	return now, true
}

// trackClusterTime asks the namespace for its time while the local clock is in use or not confirmed. A node that refuses
// all tokens might otherwise get no further answer. It also asks after a change of the replicas, because the last answer
// may be from an only voter with a wrong clock.
func (n *Node) trackClusterTime(ctx context.Context) {
	var askedGeneration uint64
	for core.Sleep(ctx, core.ComputeTickDelay(clockCheckInterval)) {
		first, _ := n.Router.Map().Lookup(shard.Namespace, "")
		_, isConfirmed := n.checkClock()
		if n.wasClockRead.Swap(false) || !isConfirmed || first.Generation != askedGeneration {
			if _, err := namespace.NewClient(n.Router).ReadTime(ctx, ""); err == nil { // Else the next check repeats it.
				askedGeneration = first.Generation
			}
		}
	}
}

// startShardTime is a Task. After a restart, a leader would otherwise answer with the time of its last command.
func startShardTime(ctx context.Context, leader *multiraft.Leader) {
	_, _ = leader.ReadQuorumTime(ctx) // It fails only with the leadership.
}
