package index

import (
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// NewMachine returns the index state machine. tasks process its queues, and deliver Deletions.
func NewMachine(tasks ...shard.Task) *shard.Machine {
	machine := &shard.Machine{
		Kind: shard.Index, PrimaryTable: entryTable, Tasks: tasks,
		Measure: func(reader *shard.Reader, _ shard.Key, value []byte) shard.Counters {
			var entry Entry
			reader.Decode(value, &entry)
			return entry.measureCounters()
		},
	}
	claims := &claimTable{claims: map[shard.Key]*claim{}}
	addRefCommand.Handle(machine, refuseRetiredNodes(claims.applyAddRef))
	confirmRefCommand.Handle(machine, applyConfirmRef)
	releaseRefCommand.Handle(machine, applyReleaseRef)
	reclaimCommand.Handle(machine, applyReclaim)
	setReplicasCommand.Handle(machine, refuseRetiredNodes(applySetReplicas))
	retireCommand.Handle(machine, applyRetire)
	requestRepairCommand.Handle(machine, applyRequestRepair)
	finishRepairCommand.Handle(machine, applyFinishRepair)
	recordMD5Command.Handle(machine, applyRecordMD5)
	fenceCommand.Handle(machine, func(tx *shard.Transaction, _ shard.Key, epoch *core.Epoch) (shard.Key, error) {
		tx.Fence(*epoch)
		return tx.Descriptor().End, nil
	})
	lookupQuery.Handle(machine, serveLookup)
	refQuery.Handle(machine, serveRef)
	rankingQuery.Handle(machine, serveRanking)
	claimQuery.Handle(machine, claims.serveClaim)
	renewQuery.Handle(machine, claims.serveRenew)
	BlobResolver.Handle(machine, func(reader *shard.Reader, key shard.Key, id [16]byte) bool {
		entry, _ := getEntry(reader, key)
		return slices.ContainsFunc(entry.Replicas, func(location core.Location) bool { return location.Blob == id })
	})
	return machine
}
