package index

import (
	"context"
	"iter"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/refsum"
	"github.com/wutong-build/dedupvol/internal/service/watermark"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// MachineConfig holds the parts of the index that reach the blob stores and the namespace.
type MachineConfig struct {
	// Tasks process the queues of the index, and deliver Deletions.
	Tasks     []multiraft.Task
	Watermark *watermark.Tracker
	// Silence ends the claims of failed nodes.
	Silence *rpc.SilenceDetector
	// PollRepair starts or joins the repair of some content. It returns the listed blobs once it is
	// durable, or none after a short wait.
	PollRepair func(context.Context, core.Fingerprint) (core.Content, error)
	// IsFarBehind, if not nil, reports whether saves should code their content instead of queueing its conversion.
	IsFarBehind func() bool
	// GetTopology returns the current members.
	GetTopology func() *redundancy.Topology
	// LostContents yields what the repairs of this node have found to be lost.
	LostContents iter.Seq[core.Fingerprint]
}

// NewMachine returns the index state machine.
func NewMachine(config MachineConfig) multiraft.HostedMachine {
	sums := &sumCaches{}
	machine := &fsm.Machine{
		Kind: shard.Index, PrimaryTable: entryTable,
		RowTypes:      fsm.RowTypes{entryTable: &Entry{}, fsm.SettingTable: &retiredNodes{}},
		GetFloorLimit: config.Watermark.RaiseToDueEpoch,
		Measure: func(reader *fsm.Reader, _ shard.Key, value []byte) shard.Counters {
			var entry Entry
			reader.Decode(value, &entry)
			return entry.measureCounters()
		},
	}
	claims := &claimTable{silence: config.Silence, isFarBehind: config.IsFarBehind, claims: map[shard.Key]*claim{}}
	lister := blobLister{sums, claims}
	commitCommand.Handle(machine, lister.applyCommit)
	commitCommand.FindResult(machine, findCommitResult)
	commitCommand.AllowSingleVoter(machine) // The link's acquisition stays queued, and lists the same blobs.
	commitEncodingCommand.Handle(machine, lister.applyCommitEncoding)
	acquireCommand.Handle(machine, applyAcquire)
	acquireCommand.FindResult(machine, findAcquireResult)
	acquireCommand.ImplySuccess(machine)
	restoreRefCommand.Handle(machine, applyRestoreRef)
	renewEntryCommand.Handle(machine, applyRenewEntry)
	addRefCommand.Handle(machine, lister.applyAddRef)
	confirmRefCommand.Handle(machine, applyConfirmRef)
	releaseRefCommand.Handle(machine, applyReleaseRef)
	reclaimCommand.Handle(machine, lister.applyReclaim)
	relistCommand.Handle(machine, lister.applyRelist)
	classifyCommand.Handle(machine, applyClassify)
	markClassifiedCommand.Handle(machine, applyMarkClassified)
	retireCommand.Handle(machine, applyRetire)
	requestRepairCommand.Handle(machine, applyRequestRepair)
	finishRepairCommand.Handle(machine, applyFinishRepair)
	recordMD5Command.Handle(machine, applyRecordMD5)
	fenceCommand.Handle(machine, applyFence)
	sumsQuery.Handle(machine, sums.serveSums)
	bucketsQuery.Handle(machine, serveBuckets)
	floorQuery.Handle(machine, serveFloor)
	lookupQuery.Handle(machine, serveLookup)
	followerLookupQuery.Handle(machine, serveLookup)
	refQuery.Handle(machine, serveRef)
	rankingQuery.Handle(machine, serveRanking)
	claimQuery.Handle(machine, claims.serveClaim)
	renewQuery.Handle(machine, claims.serveRenew)
	repairQuery.Handle(machine, func(
		ctx context.Context, _ *fsm.Reader, key shard.Key, _ *codec.Empty,
	) (core.Content, error) {
		return config.PollRepair(ctx, DecodeKey(key))
	})
	outageQuery.Handle(machine, func(
		_ context.Context, reader *fsm.Reader, key shard.Key, outage *Outage,
	) (outagePage, error) {
		return evaluateOutagePage(reader, config.GetTopology(), key, outage), nil
	})
	handleSubtrees(machine)
	handleNotices(machine)
	collectMargins := config.handleMargins(machine)
	RefScanner.Handle(machine, refsum.MergeSources(scanRefs, scanSubtreeRefs))
	BlobResolver.Handle(machine, func(reader *fsm.Reader, key shard.Key, id [16]byte) bool {
		entry, _ := getEntry(reader, key)
		return slices.ContainsFunc(entry.ListLocations(), func(location core.Location) bool {
			return location.Blob == id
		})
	})
	return multiraft.HostedMachine{
		Machine: machine, Tasks: append(config.Tasks, sums.holdCache, collectMargins, newNoticeTask(config.Watermark)), HasScatteredKeys: true,
	}
}
