package multiraft

import (
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// removeSuperseded destroys r, unless a snapshot or a merge has replaced it meanwhile.
func (s *Store) removeSuperseded(r *replica, successor shard.Descriptor) {
	if s.lockRanges(s.group.Context()) != nil {
		return
	}
	defer s.unlockRanges()
	if s.findReplica(r.id) == r {
		_ = s.stopOnError(s.destroyReplica(r, successor))
	}
}

// destroyReplica deletes r and leaves successor as its tombstone, which refuses late snapshots and
// tells a recovering peer where the shard went. Its rows become a remnant. The caller holds the range lock.
func (s *Store) destroyReplica(r *replica, successor shard.Descriptor) error {
	r.stop()
	tx := fsm.NewStoreWrite(s.config.DB)
	if r.machine.Kind == shard.Control {
		stored := fsm.NewStoredReader(s.config.DB, &r.state.Descriptor)
		tx.DeleteRows(stored, stored.GetKindSpan())
	} else {
		s.retainRows(tx, r)
	}
	tx.RecordError(tx.Batch.DeleteRange(makeLogKey(r.id, 0), makeLogKey(r.id, math.MaxUint64), nil))
	tx.RecordError(tx.Batch.Delete(fsm.MakeReplicaKey(hardStatePrefix, r.id), nil))
	tx.RecordError(tx.Batch.Delete(fsm.MakeReplicaKey(fsm.StatePrefix, r.id), nil))
	tx.SetRaw(fsm.MakeReplicaKey(tombstonePrefix, r.id), &successor)
	if err := tx.Commit(pebble.Sync); err != nil {
		return fmt.Errorf("remove the replica of shard %s: %w", r.id, err)
	}
	s.mu.Lock()
	coverage.Mark("shard replica removed")
	delete(s.replicas, r.id)
	s.mu.Unlock()
	r.logger.Info("removed replica")
	return nil
}
