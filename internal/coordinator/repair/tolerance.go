package repair

import (
	"context"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// Two measurements of a shard are minMeasurementInterval apart, or measurementSpacing times as long as
	// one takes. While only the shard changes, and not the members, they are steadyMeasurementFactor times as far apart.
	minMeasurementInterval  = 250 * time.Millisecond
	measurementSpacing      = 50
	steadyMeasurementFactor = 8
)

// measurement is the redundancy.Health of one index shard, at a time when downNodes did not run.
type measurement struct {
	redundancy.Health
	downNodes []core.NodeID
	// drainedNodes were draining, and had no blob of the shard.
	drainedNodes []core.NodeID
	// hasConfinedCode means that some content has a code that is too wide for the zones.
	hasConfinedCode bool
}

func isDown(member core.Member) bool {
	return member.Liveness != core.Alive || member.Role == core.Removed
}

// GetHealth combines the last measurements of the index shards that this node leads. It does not block.
// It assumes that a node which has gone down since a measurement holds a blob of every entry, unless it was
// removed after a drain.
func (r *Repairer) GetHealth() redundancy.Health {
	health := redundancy.NewHealth()
	downNodes := r.GetTopology().ListNodes(isDown)
	for _, value := range r.measurements.Range {
		measured := value.(measurement)
		for _, node := range downNodes {
			member, _ := r.config.Members.GetMember(node)
			isEmpty := member.Role == core.Removed && slices.Contains(measured.drainedNodes, node)
			if !isEmpty && !slices.Contains(measured.downNodes, node) {
				measured.SubtractHosts(1)
			}
		}
		health.Merge(measured.Health)
	}
	return health
}

// HasConfinedCodes reports whether an index shard that this node leads has content whose code is too wide for the zones.
func (r *Repairer) HasConfinedCodes() bool {
	for _, value := range r.measurements.Range {
		if value.(measurement).hasConfinedCode {
			return true
		}
	}
	return false
}

// watchHealth is the task that keeps an index shard's part of GetHealth current.
func (r *Repairer) watchHealth(ctx context.Context, leader *multiraft.Leader) {
	defer r.measurements.Delete(leader)
	// Until the first measurement, the shard must not pass for converged.
	unmeasured := measurement{Health: redundancy.NewHealth()}
	unmeasured.QueuedCount, unmeasured.Tolerance = 1, redundancy.MinReplicaCount-1
	r.measurements.Store(leader, unmeasured)
	for classifiedEnd := (*shard.Key)(nil); ctx.Err() == nil; {
		_, membersChanged := r.config.Members.ListMembers()
		shardChanged := leader.Changed()
		// A merge can bring further entries of format 1.
		if end := leader.GetStatus().Descriptor.End; classifiedEnd == nil || *classifiedEnd != end {
			if err := index.ClassifyEntries(ctx, leader); err != nil {
				leader.LogFailure(ctx, "classify entries", err)
				core.Sleep(ctx, retryInterval)
				continue
			}
			classifiedEnd = &end
		}
		start, topology := time.Now(), r.GetTopology()
		var measured measurement
		if leader.Read(func(reader *fsm.Reader) { measured = measureShard(reader, topology) }) == nil {
			r.measurements.Store(leader, measured)
		}
		interval := max(minMeasurementInterval, measurementSpacing*time.Since(start))
		core.Sleep(ctx, interval)
		if len(measured.downNodes) == 0 {
			select {
			case <-time.After(core.ComputeTickDelay(min(steadyMeasurementFactor*interval, r.epochs.Interval()))):
			case <-membersChanged:
			case <-ctx.Done():
			}
		}
		waitForChange(ctx, membersChanged, shardChanged)
	}
}

// measureShard reads one row for each class, the queued rows, and entries only while a node is down.
func measureShard(reader *fsm.Reader, topology *redundancy.Topology) measurement {
	measured := measurement{Health: redundancy.NewHealth(), downNodes: topology.ListNodes(isDown)}
	measured.drainedNodes = topology.ListNodes(func(member core.Member) bool {
		return member.Role != core.Active && !isDown(member) && !index.ListsNode(reader, member.ID)
	})
	for _, class := range index.ListClasses(reader) {
		measured.AddContent(topology, class, class.Scheme.ParityCount)
		if class.Scheme.IsCoded() && !topology.CanSpreadOverZones(class.Scheme) {
			measured.hasConfinedCode = true
		}
		if !topology.IsFinal(class) {
			measured.QueuedCount += index.CountEntries(reader, class)
		}
	}
	listedNodes := slices.DeleteFunc(slices.Clone(measured.downNodes), func(node core.NodeID) bool {
		return !index.ListsNode(reader, node)
	})
	lowerBound := measured.Health
	lowerBound.SubtractHosts(len(listedNodes))
	for fingerprint, entry := range index.ScanEntriesOnNodes(reader, listedNodes) {
		if class := entry.GetClass(); !class.IsReleased {
			predicted := redundancy.PredictProbe(topology, entry.ToContent(fingerprint))
			measured.AddContent(topology, class, predicted.CountToleratedFailures(topology))
		}
		if measured.Health == lowerBound {
			break
		}
	}
	return measured
}
