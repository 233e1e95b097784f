package namespace

import (
	"context"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/service/refsum"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// MachineConfig holds the dependencies of the namespace's leaders.
type MachineConfig struct {
	Members                 core.Membership
	GetPolicies             PolicySource
	DeliverAcquisitions     multiraft.Delivery[Acquisition]
	DeliverReleases         multiraft.Delivery[Release]
	DeliverTreeAcquisitions multiraft.Delivery[TreeAcquisition]
	DeliverTreeReleases     multiraft.Delivery[TreeRelease]
	// GetIndexGeneration returns the newest known generation of the index shard of a content.
	GetIndexGeneration func(core.Fingerprint) uint64
	// GetTreeGeneration returns the generation of a new core.TreeMark, or zero while reclamation is suspended.
	GetTreeGeneration func() uint64
}

// NewMachine returns the namespace state machine.
func NewMachine(config MachineConfig) multiraft.HostedMachine {
	collector, usage := newWatermarkCollector(), &usageIndexes{}
	tasks := []multiraft.Task{
		multiraft.NewOutboxTask(Acquisitions, config.DeliverAcquisitions),
		multiraft.NewOutboxTask(Releases.SelectRows(isAcquired), config.DeliverReleases),
		multiraft.NewOutboxTask(TreeAcquisitions, config.DeliverTreeAcquisitions),
		multiraft.NewOutboxTask(TreeReleases.SelectRows(isTreeRefAcquired), config.DeliverTreeReleases),
		collector.runRounds, expireLinks, expireLeases, markTemporaryLinks,
		config.GetPolicies.followProtections, purgeExpired, liftCreations, usage.maintainIndex,
	}
	machine := &fsm.Machine{
		Kind: shard.Namespace, PrimaryTable: linkTable, MergeSetting: mergeProtections,
		RetainedTables: []fsm.Table{trashTable},
		RowTypes: fsm.RowTypes{
			linkTable: &core.File{}, acquisitionTable: &Acquisition{}, trashTable: &TrashedFile{},
			fsm.SettingTable: &shardSetting{}, deletedCreationTable: &deletedCreation{},
		},
		Measure: func(reader *fsm.Reader, key shard.Key, value []byte) shard.Counters {
			return measureLink(new(decodeLink(reader, key, value)))
		},
	}
	retireCommand.Handle(machine, applyRetire)
	linkCommand.Handle(machine, linkWriter{usage}.applyLink)
	linkCommand.WaitForOutbox(machine)
	linkCommand.FenceAfterRecovery(machine, config.hasReplacedEvidence)
	linkCommand.CheckSuccess(machine, config.checkConfirmers)
	unlinkCommand.Handle(machine, linkWriter{usage}.applyUnlink)
	unlinkCommand.WaitForOutbox(machine)
	markTemporaryCommand.Handle(machine, applyMarkTemporary)
	inheritCommand.Handle(machine, applyInherit)
	stripePlanQuery.Handle(machine, serveStripePlan)
	stripeCommand.Handle(machine, applyStripe)
	raiseFloorCommand.Handle(machine, applyRaiseFloor)
	reportQuery.Handle(machine, serveReport)
	watermarkQuery.Handle(machine, collector.serveWatermark)
	statQuery.Handle(machine, serveStat)
	boundedStatQuery.Handle(machine, serveBoundedStat)
	checkUnlinkQuery.Handle(machine, serveCheckUnlink)
	listQuery.Handle(machine, serveList)
	RefResolver.Handle(machine, hasRef)
	RefScanner.Handle(machine, refsum.MergeSources(scanRefs, refsum.MergeSources(scanListRefs, scanHoldRefs)))
	resolveRefQuery.Handle(machine, serveResolveRef)

	protectCommand.Handle(machine, applyProtect)
	recordReadCommand.Handle(machine, applyRecordRead)
	recordReadCommand.AllowSingleVoter(machine)
	presenceQuery.Handle(machine, servePresence)
	keepCommand.Handle(machine, applyKeep)
	keepCommand.AllowSingleVoter(machine)
	queues := &useQueues{usage: usage, byRange: map[keyRange]*useQueue{}}
	histogramQuery.Handle(machine, queues.serveHistogram)
	unusedQuery.Handle(machine, queues.serveUnused)
	purgeCommand.Handle(machine, linkWriter{usage}.applyPurge)
	purgeCommand.WaitForOutbox(machine)
	findTrashedQuery.Handle(machine, serveFindTrashed)
	listTrashQuery.Handle(machine, serveListTrash)
	totalQuery.Handle(machine, usage.serveTotal)
	staleTotalQuery.Handle(machine, usage.serveTotal)
	childrenQuery.Handle(machine, usage.serveChildren)
	newestQuery.Handle(machine, refuseRankQuery)
	oldestQuery.Handle(machine, refuseRankQuery)
	creationQuery.Handle(machine, usage.serveCreations)
	timesQuery.Handle(machine, usage.serveTimes)
	deletedCreationsQuery.Handle(machine, serveDeletedCreations)
	liftCommand.Handle(machine, applyLift)
	agedQuery.Handle(machine, usage.serveAged)
	config.handleTrees(machine)
	return multiraft.HostedMachine{Machine: machine, Tasks: tasks}
}

// isAcquired holds back a release whose acquisition is still queued. At the index it would find no
// ref, and the ref that the acquisition then added would never be released.
func isAcquired(reader *fsm.Reader, row fsm.Row) bool {
	return Acquisitions.Get(reader, row.Key, row.ID) == nil
}

// serveStat reads the link first, so a missing acquisition was delivered and is not still to come.
func serveStat(_ context.Context, reader *fsm.Reader, key shard.Key, _ *codec.Empty) (Resolution, error) {
	current := getLink(reader, key)
	if current == nil {
		return Resolution{}, newNotFoundError(key)
	}
	return newResolution(reader, key, current), nil
}

func newResolution(reader *fsm.Reader, key shard.Key, file *core.File) Resolution {
	if file.Path = file.Path.TrimStripe(); file.Tree != nil {
		return Resolution{File: *file, TreeEpoch: reader.LoggedEpoch()}
	}
	return Resolution{File: *file, Acquisition: Acquisitions.Get(reader, key, file.Ref)}
}

func serveBoundedStat(
	ctx context.Context, reader *fsm.Reader, key shard.Key, request *statRequest,
) (Resolution, error) {
	resolution, err := serveStat(ctx, reader, key, nil)
	if request.MaxMemory != 0 && resolution.File.Attributes.EstimateMemory() > request.MaxMemory {
		return Resolution{}, core.ErrTooLarge
	}
	return resolution, err
}

// getLink returns nil for an absent path.
func getLink(reader *fsm.Reader, key shard.Key) *core.File {
	file := &core.File{}
	if !reader.Get(fsm.Row{Table: linkTable, Key: key}, file) {
		return nil
	}
	file.Path = core.Path(key)
	return file
}

func decodeLink(reader *fsm.Reader, key shard.Key, value []byte) (file core.File) {
	reader.Decode(value, &file)
	file.Path = core.Path(key)
	return file
}

// measureLink counts visible files as Items, and the logical bytes as Bytes. It depends only on the stored
// link, so a removal subtracts what was added, whichever version wrote the link.
func measureLink(file *core.File) shard.Counters {
	counters := shard.Counters{Rows: 1, Bytes: file.GetLogicalSize()}
	if !file.Path.IsHidden() {
		counters.Items = 1
	}
	return counters
}

func newNotFoundError(key shard.Key) error {
	return fmt.Errorf("%w: path %q", core.ErrNotFound, core.Path(key).TrimStripe())
}
