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
func handleTrees(machine *fsm.Machine) {
	machine.RetainedTables = append(machine.RetainedTables, holdTable, listTable)
	openLeaseCommand.Handle(machine, applyOpenLease)
	stageCommand.Handle(machine, applyStage)
	stageCommand.WaitForOutbox(machine)
	closeLeaseCommand.Handle(machine, applyCloseLease)
	dropListCommand.Handle(machine, applyDropList)
	dropListCommand.WaitForOutbox(machine)
	holdQuery.Handle(machine, serveHolds)
	listRefsQuery.Handle(machine, serveListRefs)
	treeRefQuery.Handle(machine, serveTreeRef)
}

// applyOpenLease needs a command ID, since a repetition after the end of the lease would let it reuse the IDs of its refs.
func applyOpenLease(tx *fsm.Transaction, group shard.Key, request *leaseRequest) (codec.Empty, error) {
	setLease(tx, group, request.Lease, tx.Time().Add(request.Lifetime))
	return codec.Empty{}, nil
}

// applyStage returns the epoch of the evidence that its holds are. The command's own is the lowest of the evidence for
// the children of its lists, and for its other holds.
func applyStage(tx *fsm.Transaction, group shard.Key, request *stageRequest) (core.Epoch, error) {
	if err := checkLease(&tx.Reader, group, request.Lease); err != nil {
		return 0, err
	}
	if err := checkStagedItems(&tx.Reader, group, request); err != nil {
		return 0, err
	}
	setLease(tx, group, request.Lease, tx.Time().Add(request.Lifetime))
	for index := range request.Items {
		item := &request.Items[index]
		row := makeHoldRow(group, request.Lease, item)
		if tx.Has(row) {
			continue
		}
		tx.Insert(row, &Hold{Target: item.Target, Mark: item.Mark})
		if item.List != (core.RefID{}) {
			insertList(tx, group, row.ID, item)
		}
		acquisition := &TreeAcquisition{Target: item.Target, Epoch: tx.Epoch(), List: item.List, Mark: item.Mark}
		queueTreeAcquisition(tx, group, row.ID, acquisition)
	}
	return tx.LoggedEpoch(), nil
}

// checkStagedItems refuses two targets with one hold ID. Its hash has only 64 bits, so a client can construct them.
func checkStagedItems(reader *fsm.Reader, group shard.Key, request *stageRequest) error {
	targets := map[fsm.Row]Target{}
	for index := range request.Items {
		item := &request.Items[index]
		if len(item.Children) > maxChildCount {
			return fmt.Errorf("%w: node %s has %d children, over %d",
				core.ErrTooLarge, item.Target.Fingerprint, len(item.Children), maxChildCount)
		}
		row := makeHoldRow(group, request.Lease, item)
		earlier, isRepeated := targets[row]
		hold := Hold{Target: earlier}
		if (isRepeated || reader.Get(row, &hold)) && hold.Target != item.Target {
			return fmt.Errorf("%w: %s has the hold ID of %s", core.ErrInvalid, item.Target.Fingerprint, hold.Target.Fingerprint)
		}
		targets[row] = item.Target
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
		setLease(tx, group, request.Lease, 0)
	}
	return codec.Empty{}, nil
}

// expireLeases is the task that closes leases after Lease.Expires, unless they were renewed.
func expireLeases(ctx context.Context, leader *multiraft.Leader) {
	type closeCall = fsm.Call[closeLeaseRequest, codec.Empty]
	multiraft.Queue[closeCall]{
		Table:       leaseExpiryTable,
		GetDueBound: func(ctx context.Context) uint64 { return getCurrentPeriod(ctx, leader) },
		Decode: func(_ *fsm.Reader, row fsm.Row, _ []byte) closeCall {
			periodEnd := core.Timestamp((row.Partition+1)*expiryPeriod - 1)
			request := closeLeaseRequest{Lease: binary.BigEndian.Uint64(row.ID[:]), MaxExpires: periodEnd}
			return closeCall{Header: fsm.Header{Key: row.Key}, Request: request}
		},
		Process: func(ctx context.Context, calls []closeCall) {
			coverage.Mark("lease of a tree expired")
			closeLeaseCommand.CallBatch(ctx, leader.Router(), calls)
		},
	}.Run(ctx, leader)
}

// serveHolds reads the lease last, so a missing hold of an open lease was never written.
func serveHolds(_ context.Context, reader *fsm.Reader, group shard.Key, request *holdRequest) (holdResponse, error) {
	response := holdResponse{Epoch: reader.LoggedEpoch()}
	for _, fingerprint := range request.Subtrees {
		target := Target{Fingerprint: fingerprint, IsSubtree: true}
		isHeldBy := func(list core.RefID) bool {
			var hold Hold
			row := makeHoldRow(group, request.Lease, &StagedItem{Target: target, List: list})
			return reader.Get(row, &hold) && hold.Target == target
		}
		anyList := core.RefID{1}
		response.IsHeld = append(response.IsHeld, isHeldBy(core.RefID{}) || isHeldBy(anyList))
	}
	return response, checkLease(reader, group, request.Lease)
}

func checkLease(reader *fsm.Reader, group shard.Key, leaseID uint64) error {
	if lease, _ := getLease(reader, group, leaseID); lease.Expires == 0 {
		return fmt.Errorf("%w: lease %016x has ended", core.ErrNotFound, leaseID)
	}
	return nil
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

func setLease(tx *fsm.Transaction, group shard.Key, leaseID uint64, expires core.Timestamp) {
	if previous, exists := getLease(&tx.Reader, group, leaseID); exists {
		tx.Delete(makeLeaseExpiryRow(group, leaseID, previous))
	}
	lease := Lease{Expires: expires}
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
	row.Table, row.Partition = leaseExpiryTable, uint64(lease.Expires/expiryPeriod)
	return row
}

// makeHoldRow derives the ID, so that a later request finds the hold by its target.
func makeHoldRow(group shard.Key, leaseID uint64, item *StagedItem) fsm.Row {
	const fileHold, subtreeHold, listHold = 0, 1, 2
	kind := byte(fileHold)
	switch {
	case item.List != core.RefID{}:
		kind = listHold
	case item.Target.IsSubtree:
		kind = subtreeHold
	}
	row, digest := makeLeaseRow(group, leaseID), sha256.Sum256(append([]byte{kind}, item.Target.Fingerprint[:]...))
	row.Table = holdTable
	copy(row.ID[8:], digest[:])
	return row
}
