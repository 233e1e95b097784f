package node

import (
	"cmp"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
)

// buildMachines returns the state machine of each kind of shard, with the work of its leaders.
func (n *Node) buildMachines() []multiraft.HostedMachine {
	namespaceMachine := namespace.NewMachine(namespace.MachineConfig{
		GetIndexGeneration:      n.getIndexGeneration,
		GetTreeGeneration:       n.getTreeGeneration,
		Members:                 n.Mirror,
		GetPolicies:             n.Mirror.GetVersionedPolicies,
		DeliverAcquisitions:     n.Maintenance.DeliverAcquisitions,
		DeliverReleases:         n.Maintenance.DeliverReleases,
		DeliverTreeAcquisitions: n.Maintenance.DeliverTreeAcquisitions,
		DeliverTreeReleases:     n.Maintenance.DeliverTreeReleases,
	})
	n.quotas.RegisterCollector(&namespaceMachine)
	return []multiraft.HostedMachine{
		namespaceMachine,
		index.NewMachine(index.MachineConfig{
			Tasks:        slices.Concat(n.Maintenance.ListIndexTasks(), n.Repairer.ListTasks()),
			Watermark:    n.watermark,
			Silence:      n.Endpoint.Silence(),
			PollRepair:   n.Repairer.PollRepair,
			IsFarBehind:  func() bool { return n.Repairer.IsFarBehind() && n.Endpoint.Versions().IsActive(core.Version5) },
			GetTopology:  n.Repairer.GetTopology,
			LostContents: n.Repairer.YieldLostContents,
		}),
		n.Control.NewMachine(n.removeDisplacedMembers, n.completeRemovals),
	}
}

// getTreeGeneration returns the generation of a new core.TreeMark, or zero while a forced recovery suspends reclamation.
func (n *Node) getTreeGeneration() uint64 {
	version := n.Mirror.GetSuspensionVersion()
	if n.Control.IsSuspendedByRecovery() {
		return 0
	}
	return version.Lineage<<32 + version.Version + 1
}

// computeWatermarkLag returns the epochs within the reclaim delay, for which nothing needs the
// watermark. The namespace raises its floors after the retention of results in any case.
func (n *Node) computeWatermarkLag() core.Epoch {
	retention := cmp.Or(n.config.Shard.ResultRetention, multiraft.DefaultResultRetention)
	return core.Epoch(min(max(n.config.Maintenance.ReclaimDelay, 0), retention) / n.Endpoint.Epochs().Interval())
}
