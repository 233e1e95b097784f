package namespace

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Invariants:
//   - A hold has a lease, and a lease has a row in leaseExpiryTable, so every hold is released eventually.
//   - The command that writes a hold queues its acquisition, and the one that removes it queues its release.

// maxClosedHoldCount bounds the work of one command.
const maxClosedHoldCount = 4096

// handleTrees registers the operations on groups.
func (c MachineConfig) handleTrees(machine *fsm.Machine) {
	machine.RetainedTables = append(machine.RetainedTables, holdTable, listTable)
	machine.RowTypes[leaseTable], machine.RowTypes[listTable] = &Lease{}, &ChildList{}
	isFenced := func(request *stageRequest) bool { return c.hasEnded(request.Value.Generation) }
	openLeaseCommand.Handle(machine, applyOpenLease)
	openLeaseCommand.WaitForOutbox(machine)
	openLeaseCommand.FenceAfterRecovery(machine, isFenced)
	stageCommand.Handle(machine, applyStage)
	stageCommand.WaitForOutbox(machine)
	stageCommand.FenceAfterRecovery(machine, isFenced)
	closeLeaseCommand.Handle(machine, applyCloseLease)
	dropListCommand.Handle(machine, applyDropList)
	dropListCommand.WaitForOutbox(machine)
	holdQuery.Handle(machine, serveHolds)
	listRefsQuery.Handle(machine, serveListRefs)
	treeRefQuery.Handle(machine, serveTreeRef)
}

// hasEnded reports whether a forced recovery may have voided the evidence of a command. A zero generation never ends.
func (c MachineConfig) hasEnded(generation uint64) bool {
	return generation != 0 && generation != c.GetTreeGeneration()
}

// applyOpenLease needs a command ID, since a repetition after the end of the lease would let it reuse the IDs of its refs.
func applyOpenLease(tx *fsm.Transaction, group shard.Key, request *stageRequest) (codec.Empty, error) {
	if count := countLists(&tx.Reader, group); count > 0 && count >= request.MaxListCount {
		return codec.Empty{}, fmt.Errorf("%w: group %q has %d child lists", core.ErrTooLarge, group, count)
	}
	request.Value.Epoch = tx.LoggedEpoch()
	return codec.Empty{}, insertHolds(tx, group, request, request.Value)
}

// applyStage carries the lowest epoch of the evidence for the children of its lists, and for its other holds.
func applyStage(tx *fsm.Transaction, group shard.Key, request *stageRequest) (codec.Empty, error) {
	lease, err := getOpenLease(&tx.Reader, group, request.Lease)
	if err != nil {
		return codec.Empty{}, err
	}
	return codec.Empty{}, insertHolds(tx, group, request, lease)
}

// insertHolds skips the items that the lease has already, and writes lease with a new expiry.
func insertHolds(tx *fsm.Transaction, group shard.Key, request *stageRequest, lease Lease) error {
	if err := checkStagedItems(&tx.Reader, group, request); err != nil {
		return err
	}
	for index := range request.Items {
		item := &request.Items[index]
		row := makeHoldRow(group, request.Lease, item)
		if tx.Has(row) {
			continue
		}
		tx.Insert(row, &item.Hold)
		if item.List != (core.RefID{}) {
			insertList(tx, group, row.ID, item)
		}
		lease.FileSize += item.Hold.Target.Size
		lease.LeafSize += item.LeafSize
		acquisition := &TreeAcquisition{Target: item.Hold.Target, Epoch: tx.Epoch(), List: item.List, Mark: item.Hold.Mark}
		queueTreeAcquisition(tx, group, row.ID, acquisition)
	}
	lease.Expires = tx.LoggedEpoch() + request.Lifetime
	setLease(tx, group, request.Lease, lease)
	return nil
}

// checkStagedItems refuses two targets with one hold ID. Its hash has only 64 bits, so a client can construct them.
func checkStagedItems(reader *fsm.Reader, group shard.Key, request *stageRequest) error {
	targets := map[fsm.Row]Target{}
	for index := range request.Items {
		item := &request.Items[index]
		if len(item.Children) > maxChildCount {
			return fmt.Errorf("%w: node %s has %d children, over %d",
				core.ErrTooLarge, item.Hold.Target.Fingerprint, len(item.Children), maxChildCount)
		}
		row := makeHoldRow(group, request.Lease, item)
		earlier, isRepeated := targets[row]
		hold := Hold{Target: earlier}
		if (isRepeated || reader.Get(row, &hold)) && hold.Target != item.Hold.Target {
			return fmt.Errorf("%w: %s has the hold ID of %s", core.ErrInvalid, item.Hold.Target.Fingerprint, hold.Target.Fingerprint)
		}
		targets[row] = item.Hold.Target
	}
	return nil
}

// applyCloseLease leaves a lease with many holds in leaseExpiryTable, where it is due at once.
func applyCloseLease(tx *fsm.Transaction, group shard.Key, request *closeLeaseRequest) (codec.Empty, error) {
	lease, exists := getLease(&tx.Reader, group, request.Lease)
	if !exists || request.MaxExpires != 0 && lease.Expires > request.MaxExpires {
		return codec.Empty{}, nil
	}
	holds, isComplete := listHolds(&tx.Reader, group, request.Lease)
	for _, hold := range holds {
		tx.Delete(hold.Row)
		queueTreeRelease(tx, group, hold.ID, hold.Value.Target)
	}
	if isComplete {
		tx.Delete(makeLeaseRow(group, request.Lease))
		tx.Delete(makeLeaseExpiryRow(group, request.Lease, lease))
	} else {
		setLease(tx, group, request.Lease, Lease{})
	}
	return codec.Empty{}, nil
}

// expireLeases is the task that closes leases after Lease.Expires, unless they were renewed.
func expireLeases(ctx context.Context, leader *multiraft.Leader) {
	type closeCall = fsm.Call[closeLeaseRequest, codec.Empty]
	multiraft.Queue[closeCall]{
		Table:       leaseExpiryTable,
		GetDueBound: func(context.Context) uint64 { return uint64(leader.Router().Endpoint().Epochs().Now()) },
		Decode: func(_ *fsm.Reader, row fsm.Row, _ []byte) closeCall {
			request := closeLeaseRequest{Lease: binary.BigEndian.Uint64(row.ID[:]), MaxExpires: core.Epoch(row.Partition)}
			return closeCall{Header: fsm.Header{Key: row.Key}, Request: request}
		},
		Process: func(ctx context.Context, calls []closeCall) {
			coverage.Mark("lease of a tree expired")
			closeLeaseCommand.CallBatch(ctx, leader.Router(), calls)
		},
	}.Run(ctx, leader)
}

// serveHolds reads the lease last too, so the holds were not released meanwhile.
func serveHolds(_ context.Context, reader *fsm.Reader, group shard.Key, request *holdRequest) (_ Holds, err error) {
	response := Holds{Epoch: reader.LoggedEpoch(), States: make([]HoldState, len(request.Targets))}
	lease, _ := getLease(reader, group, request.Lease)
	for index, target := range request.Targets {
		state := &response.States[index]
		findHold := func(list core.RefID) bool {
			var hold Hold
			row := makeHoldRow(group, request.Lease, &StagedItem{Hold: Hold{Target: target}, List: list})
			if !reader.Get(row, &hold) || hold.Target != target {
				return false
			}
			state.Mark, state.IsConfirmed = max(state.Mark, hold.Mark), state.IsConfirmed || hold.IsConfirmed
			return true
		}
		anyList := core.RefID{1}
		state.HasList = target.IsSubtree && findHold(anyList)
		state.IsHeld = (target.IsSubtree || lease.FileSize > 0) && findHold(core.RefID{}) || state.HasList
	}
	response.Lease, err = getOpenLease(reader, group, request.Lease)
	return response, err
}

func getOpenLease(reader *fsm.Reader, group shard.Key, leaseID uint64) (Lease, error) {
	lease, _ := getLease(reader, group, leaseID)
	if lease.Expires == 0 {
		return lease, fmt.Errorf("%w: lease %016x has ended", core.ErrNotFound, leaseID)
	}
	return lease, nil
}

// listHolds returns up to maxClosedHoldCount holds of a lease.
func listHolds(reader *fsm.Reader, group shard.Key, leaseID uint64) (holds []fsm.Record[Hold], isComplete bool) {
	for row, value := range reader.Scan(fsm.Row{Table: holdTable, Key: group, ID: makeLeaseRow(group, leaseID).ID}) {
		if row.Key != group || binary.BigEndian.Uint64(row.ID[:]) != leaseID {
			break
		}
		if len(holds) == maxClosedHoldCount {
			return holds, false
		}
		holds = append(holds, fsm.Record[Hold]{Row: row})
		reader.Decode(value, &holds[len(holds)-1].Value)
	}
	return holds, true
}

func getLease(reader *fsm.Reader, group shard.Key, leaseID uint64) (lease Lease, exists bool) {
	exists = reader.Get(makeLeaseRow(group, leaseID), &lease)
	return lease, exists
}

func setLease(tx *fsm.Transaction, group shard.Key, leaseID uint64, lease Lease) {
	if previous, exists := getLease(&tx.Reader, group, leaseID); exists {
		tx.Delete(makeLeaseExpiryRow(group, leaseID, previous))
	}
	tx.Set(makeLeaseRow(group, leaseID), &lease)
	tx.Set(makeLeaseExpiryRow(group, leaseID, lease), &codec.Empty{})
}

func makeLeaseRow(group shard.Key, leaseID uint64) fsm.Row {
	row := fsm.Row{Table: leaseTable, Key: group}
	binary.BigEndian.PutUint64(row.ID[:], leaseID)
	return row
}

func makeLeaseExpiryRow(group shard.Key, leaseID uint64, lease Lease) fsm.Row {
	row := makeLeaseRow(group, leaseID)
	row.Table, row.Partition = leaseExpiryTable, uint64(lease.Expires)
	return row
}

// makeHoldRow derives the ID, so that a later request finds the hold by its target.
func makeHoldRow(group shard.Key, leaseID uint64, item *StagedItem) fsm.Row {
	const fileHold, subtreeHold, listHold = 0, 1, 2
	kind := byte(fileHold)
	switch {
	case item.List != core.RefID{}:
		kind = listHold
	case item.Hold.Target.IsSubtree:
		kind = subtreeHold
	}
	row, digest := makeLeaseRow(group, leaseID), sha256.Sum256(append([]byte{kind}, item.Hold.Target.Fingerprint[:]...))
	row.Table = holdTable
	copy(row.ID[8:], digest[:])
	return row
}
