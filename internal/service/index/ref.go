package index

import (
	"cmp"

	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/service/fence"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Ref keeps content stored for one attempt to link it at Path.
type Ref struct {
	Fingerprint core.Fingerprint
	ID          core.RefID
	Path        core.Path
	Epoch       core.Epoch
}

// ListRefItems returns refs as items for namespace.RefResolver.
func ListRefItems(refs []Ref) []fence.Item {
	items := make([]fence.Item, len(refs))
	for index, ref := range refs {
		items[index] = fence.Item{Key: shard.Key(ref.Path), ID: ref.ID, Epoch: ref.Epoch}
	}
	return items
}

func newRef(row shard.Row, value refValue) Ref {
	return Ref{Fingerprint: DecodeKey(row.Key), ID: row.ID, Path: value.Path, Epoch: value.Epoch}
}

func decodeRef(reader *shard.Reader, row shard.Row, data []byte) Ref {
	var value refValue
	reader.Decode(data, &value)
	return newRef(row, value)
}

func makePendingRow(key shard.Key, id core.RefID, epoch core.Epoch) shard.Row {
	return shard.Row{Table: pendingTable, Partition: uint64(epoch), Key: key, ID: id}
}

func makeUnreferencedRow(key shard.Key, entry *Entry) shard.Row {
	return shard.Row{Table: unreferencedTable, Partition: uint64(entry.ReleaseEpoch), Key: key}
}

// applyAddRef adds a pending ref. The command's ID is the ref's, so it applies at most once.
func (c *claimTable) applyAddRef(tx *shard.Transaction, key shard.Key, request *addRefRequest) (Entry, error) {
	entry, exists := getEntry(&tx.Reader, key)
	switch {
	case !exists && len(request.Replicas) == 0:
		return entry, newMissingError(key)
	case !exists:
		entry = Entry{Size: request.Size, Replicas: request.Replicas}
		relistReplicas(tx, key, nil, entry.Replicas)
		tx.Counters().Add(entry.measureCounters())
		tx.AfterCommit(func() { c.endClaim(key) })
	case entry.RefCount == 0:
		coverage.Mark("unreferenced entry linked again")
		tx.Delete(makeUnreferencedRow(key, &entry))
	}
	entry.MD5 = cmp.Or(entry.MD5, request.MD5)
	value := &refValue{Path: request.Path, Epoch: tx.Epoch()}
	tx.Set(shard.Row{Table: refTable, Key: key, ID: request.Ref}, value)
	tx.Set(makePendingRow(key, request.Ref, value.Epoch), value)
	tx.Counters().Rows++
	updateShareClass(tx, key, entry.RefCount, entry.RefCount+1)
	if entry.RefCount++; entry.RefCount == sharedRefCount {
		requestRepair(tx, key, request.Ref)
	}
	tx.Set(shard.Row{Table: entryTable, Key: key}, &entry)
	return entry, nil
}

// applyConfirmRef takes the ref's epoch from the command.
func applyConfirmRef(tx *shard.Transaction, key shard.Key, id *core.RefID) (codec.Empty, error) {
	tx.Delete(makePendingRow(key, *id, tx.Epoch()))
	return codec.Empty{}, nil
}

// applyReleaseRef removes a ref, if it exists. The reclaim delay starts at the command's epoch.
func applyReleaseRef(tx *shard.Transaction, key shard.Key, id *core.RefID) (codec.Empty, error) {
	row := shard.Row{Table: refTable, Key: key, ID: *id}
	var value refValue
	if !tx.Get(row, &value) {
		return codec.Empty{}, nil
	}
	tx.Delete(row)
	if pending := makePendingRow(key, *id, value.Epoch); tx.Has(pending) {
		tx.Delete(pending)
	}
	tx.Counters().Rows--
	entry, _ := getEntry(&tx.Reader, key)
	updateShareClass(tx, key, entry.RefCount, entry.RefCount-1)
	switch entry.RefCount--; entry.RefCount {
	case 0:
		entry.ReleaseEpoch = tx.Epoch()
		tx.Set(makeUnreferencedRow(key, &entry), &codec.Empty{})
	case sharedRefCount - 1:
		requestID := *id
		requestID[0]++ // applyAddRef may have made a request under the ref's own ID
		requestRepair(tx, key, requestID)
	}
	tx.Set(shard.Row{Table: entryTable, Key: key}, &entry)
	return codec.Empty{}, nil
}

func serveRef(_ context.Context, reader *shard.Reader, key shard.Key, id *core.RefID) (value refValue, _ error) {
	reader.Get(shard.Row{Table: refTable, Key: key, ID: *id}, &value)
	return value, nil
}
