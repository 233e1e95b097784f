package index

import (
	"context"
	"fmt"
	"iter"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/service/refsum"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Invariants:
//   - A subtree's RefCount equals the number of its ref rows.
//   - Its ReleaseEpoch is at least the epoch of all evidence that no root ref backs.
//   - Each child list that an acquisition has named is registered, or its drop has been queued.

// handleSubtrees registers the operations on subtrees.
func handleSubtrees(machine *fsm.Machine) {
	machine.RetainedTables = append(machine.RetainedTables, subtreeTable, subtreeRefTable)
	acquireSubtreeCommand.Handle(machine, applyAcquireSubtree)
	acquireSubtreeCommand.FindResult(machine, findAcquireSubtreeResult)
	acquireSubtreeCommand.ImplySuccess(machine)
	releaseSubtreeCommand.Handle(machine, applyReleaseSubtree)
	reclaimSubtreeCommand.Handle(machine, applyReclaimSubtree)
	renewSubtreeCommand.Handle(machine, applyRenewSubtree)
	restoreSubtreeRefCommand.Handle(machine, applyRestoreSubtreeRef)
	registerListCommand.Handle(machine, applyRegisterList)
	unregisterListCommand.Handle(machine, applyUnregisterList)
	subtreeQuery.Handle(machine, serveSubtree)
	subtreeRefQuery.Handle(machine, serveSubtreeRef)
}

// applyAcquireSubtree creates a missing subtree, because a parent's ref can arrive before the registration. The command's
// ID is the ref's, so it applies at most once.
func applyAcquireSubtree(tx *fsm.Transaction, key shard.Key, request *acquireSubtreeRequest) (codec.Empty, error) {
	value := &subtreeRefValue{Path: request.Path, Epoch: tx.Epoch(), IsRoot: request.IsRoot}
	tx.Insert(fsm.Row{Table: subtreeRefTable, Key: key, ID: request.Ref}, value)
	refsum.Ref(newSubtreeRef(key, request.Ref, request.Path, tx.Epoch())).RecordInsertion(tx)
	updateSubtree(tx, key, func(subtree *Subtree) {
		subtree.RefCount++
		subtree.Mark = max(subtree.Mark, request.Mark)
		if request.List != (core.RefID{}) {
			subtree.registerList(tx, key, listRegistration{request.Path, request.List})
		}
	})
	return codec.Empty{}, nil
}

// registerList queues the drop of offered if s has a list.
func (s *Subtree) registerList(tx *fsm.Transaction, key shard.Key, offered listRegistration) {
	if s.List == (core.RefID{}) {
		s.Group, s.List, s.IsDamaged = offered.Group, offered.List, false
		return
	}
	coverage.Mark("surplus child list")
	Drops.Enqueue(tx, key, offered.List, &offered.Group)
}

// findAcquireSubtreeResult is findAcquireResult for a subtree.
func findAcquireSubtreeResult(reader *fsm.Reader, header fsm.Header, _ *acquireSubtreeRequest) *codec.Empty {
	var value subtreeRefValue
	if reader.Get(fsm.Row{Table: subtreeRefTable, Key: header.Key, ID: header.ID}, &value) && value.Epoch == header.Epoch {
		return &codec.Empty{}
	}
	return nil
}

// applyReleaseSubtree removes a ref, if it exists. No evidence rests on a child ref, so the levels of a deleted tree do
// not each wait for the watermark.
func applyReleaseSubtree(tx *fsm.Transaction, key shard.Key, id *core.RefID) (codec.Empty, error) {
	row := fsm.Row{Table: subtreeRefTable, Key: key, ID: *id}
	var value subtreeRefValue
	if !tx.Get(row, &value) {
		return codec.Empty{}, nil
	}
	tx.Delete(row)
	tx.RecordSuccess(fsm.Header{Key: key, ID: core.CommandID(*id), Epoch: value.Epoch})
	refsum.Ref(newSubtreeRef(key, *id, value.Path, tx.Epoch())).RecordRemoval(tx)
	updateSubtree(tx, key, func(subtree *Subtree) {
		if subtree.RefCount--; value.IsRoot {
			subtree.ReleaseEpoch = max(subtree.ReleaseEpoch, tx.LoggedEpoch(), tx.Epoch())
		}
	})
	return codec.Empty{}, nil
}

// applyReclaimSubtree is applyReclaim for a subtree.
func applyReclaimSubtree(tx *fsm.Transaction, key shard.Key, _ *codec.Empty) (codec.Empty, error) {
	subtree, exists := getSubtree(&tx.Reader, key)
	if !exists || subtree.RefCount > 0 {
		return codec.Empty{}, nil
	}
	if tx.Fence(tx.Epoch()); subtree.ReleaseEpoch >= tx.Floor() {
		return codec.Empty{}, nil
	}
	coverage.Mark("subtree reclaimed")
	if subtree.List != (core.RefID{}) {
		Drops.Enqueue(tx, key, subtree.List, &subtree.Group)
	}
	tx.Delete(fsm.Row{Table: subtreeTable, Key: key})
	tx.Delete(makeUnreferencedSubtreeRow(key, &subtree))
	return codec.Empty{}, nil
}

func applyRenewSubtree(tx *fsm.Transaction, key shard.Key, _ *codec.Empty) (Subtree, error) {
	if _, err := getRegisteredSubtree(&tx.Reader, key); err != nil {
		return Subtree{}, err
	}
	return updateSubtree(tx, key, func(subtree *Subtree) {
		subtree.ReleaseEpoch = max(subtree.ReleaseEpoch, tx.LoggedEpoch())
	}), nil
}

func serveSubtree(_ context.Context, reader *fsm.Reader, key shard.Key, _ *codec.Empty) (Subtree, error) {
	return getRegisteredSubtree(reader, key)
}

func serveSubtreeRef(_ context.Context, reader *fsm.Reader, key shard.Key, id *core.RefID) (refValue, error) {
	var value subtreeRefValue
	reader.Get(fsm.Row{Table: subtreeRefTable, Key: key, ID: *id}, &value)
	return refValue{Path: value.Path, Epoch: value.Epoch}, nil
}

func newSubtreeRef(key shard.Key, id core.RefID, path core.Path, epoch core.Epoch) Ref {
	return Ref{Fingerprint: DecodeKey(key), ID: id, Path: path, Epoch: epoch, IsSubtree: true}
}

// scanSubtreeRefs is a refsum.Source of RefScanner.
func scanSubtreeRefs(reader *fsm.Reader, first refsum.Position) iter.Seq2[refsum.Position, refsum.Ref] {
	return func(yield func(refsum.Position, refsum.Ref) bool) {
		var value subtreeRefValue
		for row, data := range reader.Scan(fsm.Row{Table: subtreeRefTable, Key: first.Key, ID: first.ID}) {
			reader.Decode(data, &value)
			ref := newSubtreeRef(row.Key, row.ID, value.Path, value.Epoch)
			if !yield(refsum.Position{Key: row.Key, ID: row.ID}, refsum.Ref(ref)) {
				return
			}
		}
	}
}

func getRegisteredSubtree(reader *fsm.Reader, key shard.Key) (Subtree, error) {
	subtree, _ := getSubtree(reader, key)
	if subtree.List == (core.RefID{}) {
		return Subtree{}, fmt.Errorf("%w: subtree %s", core.ErrContentMissing, DecodeKey(key))
	}
	return subtree, nil
}

func getSubtree(reader *fsm.Reader, key shard.Key) (subtree Subtree, exists bool) {
	exists = reader.Get(fsm.Row{Table: subtreeTable, Key: key}, &subtree)
	return subtree, exists
}

// updateSubtree creates the subtree if necessary, and keeps unreferencedSubtreeTable in step with it.
func updateSubtree(tx *fsm.Transaction, key shard.Key, update func(*Subtree)) Subtree {
	subtree, exists := getSubtree(&tx.Reader, key)
	if exists && subtree.RefCount == 0 {
		tx.Delete(makeUnreferencedSubtreeRow(key, &subtree))
	}
	if update(&subtree); subtree.RefCount == 0 {
		tx.Set(makeUnreferencedSubtreeRow(key, &subtree), &codec.Empty{})
	}
	tx.Set(fsm.Row{Table: subtreeTable, Key: key}, &subtree)
	return subtree
}

func makeUnreferencedSubtreeRow(key shard.Key, subtree *Subtree) fsm.Row {
	return fsm.Row{Table: unreferencedSubtreeTable, Partition: uint64(subtree.ReleaseEpoch), Key: key}
}
