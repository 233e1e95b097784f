package index

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Format 1 added a ref as pending before its link, and confirmed or released it afterwards. This file
// replays those commands from stored logs, and resolves the pending refs that the upgrade found.

func makePendingRow(key shard.Key, id core.RefID, epoch core.Epoch) fsm.Row {
	return fsm.Row{Table: pendingTable, Partition: uint64(epoch), Key: key, ID: id}
}

func (l blobLister) applyAddRef(tx *fsm.Transaction, key shard.Key, request *addRefRequest) (codec.Empty, error) {
	entry, exists := getEntry(&tx.Reader, key)
	if !exists {
		if len(request.Replicas) == 0 {
			return codec.Empty{}, newMissingError(key)
		}
		entry = Entry{Size: request.Size, Replicas: request.Replicas, IsNew: true}
		l.relistBlobs(tx, key, nil, entry.Replicas)
		tx.Counters().Add(entry.measureCounters())
	}
	tx.Set(makePendingRow(key, request.Ref, tx.Epoch()), &refValue{Path: request.Path, Epoch: tx.Epoch()})
	insertRef(tx, key, &entry, request.Ref, request.Path)
	return codec.Empty{}, nil
}

// applyConfirmRef takes the ref's epoch from the command.
func applyConfirmRef(tx *fsm.Transaction, key shard.Key, id *core.RefID) (codec.Empty, error) {
	tx.Delete(makePendingRow(key, *id, tx.Epoch()))
	return codec.Empty{}, nil
}

// NewPendingRefTask returns a task that passes the pending refs to resolve, which releases those
// without a link and returns those with one.
func NewPendingRefTask(resolve func(context.Context, []Ref) (linked []Ref, _ error)) multiraft.Task {
	return func(ctx context.Context, leader *multiraft.Leader) {
		queue := multiraft.Queue[Ref]{
			Table: pendingTable, Decode: decodeRef,
			Process: func(ctx context.Context, refs []Ref) {
				linked, _ := resolve(ctx, refs) // An unresolved ref stays queued.
				confirmRefCommand.CallBatch(ctx, leader.Router(), listRefCalls[codec.Empty](linked))
			},
		}
		queue.Run(ctx, leader)
	}
}
