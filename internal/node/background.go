package node

import (
	"github.com/wutong-build/dedupvol/internal/background/retention"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
)

// listLeaderTasks returns the tasks that start on the leader of every shard.
func (n *Node) listLeaderTasks() []multiraft.Task {
	tasks := []multiraft.Task{
		n.startBalancer(),
		retention.NewTask(n.Mirror, n.Volume),
		n.Fsck.NewRecheckTask(n.Mirror),
		n.Evictor.RunRounds,
		n.Fsck.NewComparisonTask(n.Mirror, n.Maintenance),
	}
	if n.config.NewFrontEndTask != nil {
		tasks = append(tasks, n.config.NewFrontEndTask(n))
	}
	return tasks
}

// MeasureContentHealth describes the content of the index shards that the node leads, and that of its own saves which no
// index shard lists yet.
func (n *Node) MeasureContentHealth() redundancy.Health {
	health := n.Repairer.GetHealth()
	health.AddUnlistedContents(n.Volume.CountUnlistedContents())
	return health
}

// measureUsage describes the blob store and the background work for the node's heartbeats.
func (n *Node) measureUsage() control.Usage {
	usage, repairs := n.Blobs.GetUsage(), &n.Repairer.Progress
	dataCapacityBytes, dataFreeBytes := n.Blobs.GetDataSpace()
	if n.config.MeasureCPUTime != nil {
		n.Control.CPU.RecordCPUTime(n.config.MeasureCPUTime())
	}
	var secretIDs []string
	if n.config.ListSecretIDs != nil {
		secretIDs = n.config.ListSecretIDs()
	}
	var backlogSeconds int64
	if n.Endpoint.Versions().IsActive(core.Version5) {
		backlogSeconds = int64(n.Repairer.GetBacklogAge().Seconds())
	}
	return control.Usage{
		ContentBytes:      usage.ContentBytes,
		BlobCount:         usage.BlobCount,
		PendingCount:      usage.PendingCount,
		CorruptCount:      usage.CorruptCount,
		Disks:             append(n.Blobs.ListDisks(), n.Blobs.ListRemovedDisks()...),
		DataFreePercent:   100 * dataFreeBytes / max(dataCapacityBytes, 1),
		CapacityBytes:     usage.CapacityBytes,
		FreeBytes:         usage.FreeBytes,
		Space:             n.Blobs.DescribeSpace(),
		RepairQueuedCount: repairs.QueuedCount.Load(),
		RepairCopiedBytes: repairs.CopiedBytes.Load(),
		HasDegradedContent: repairs.DegradedShardCount.Load() > 0 || n.Maintenance.MayLackBlobs() ||
			usage.OfflineCount > 0,
		HasMisplacedContent: n.Maintenance.HasMisplacedContent(),
		HasLostContent:      n.Repairer.HasLostContent(),
		HasFailingRepairs:   n.Repairer.HasFailingRepairs(),
		HasFailingCleanup:   n.Maintenance.HasFailingCleanup(),
		ContentHealth:       n.MeasureContentHealth(),
		MayLackBlobs:        usage.CorruptCount+usage.OfflineCount > 0 || n.Maintenance.MayLackBlobs(),
		CertificateError:    n.getCertificateError(),
		ReclaimableBytes:    n.Maintenance.GetReclaimableBytes(),

		SavedBytes:             usage.SavedBytes,
		CompressionQueuedCount: usage.CountUncompressed(),
		MoveQueuedCount:        n.Blobs.CountQueuedMoves(),
		BinaryVersion:          core.GetVersion(),
		SecretIDs:              secretIDs,
		EncodingBacklogSeconds: backlogSeconds,
		OversizedRuleCount:     n.Evictor.CountOversizedRules(),
		RepairDeferredCount:    repairs.DeferredCount.Load(),
		HasConfinedContent: n.Endpoint.Versions().IsActive(core.Version5) &&
			(n.Repairer.HasConfinedCodes() || n.Maintenance.AwaitsZoneSpace()),
	}
}
