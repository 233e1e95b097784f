package shard

import (
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core/coverage"
)

// removeSuperseded destroys r, unless a snapshot or a merge has replaced it meanwhile.
func (s *Store) removeSuperseded(r *replica, successor Descriptor) {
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
func (s *Store) destroyReplica(r *replica, successor Descriptor) error {
	r.stop()
	tx := newStoreWrite(s.config.DB)
	if r.machine.Kind == Control {
		stored := newStoredReader(s.config.DB, &r.state.Descriptor)
		tx.deleteRows(stored, stored.getKindSpan())
	} else {
		s.retainRows(tx, r)
	}
	tx.recordError(tx.batch.DeleteRange(makeLogKey(r.id, 0), makeLogKey(r.id, math.MaxUint64), nil))
	tx.recordError(tx.batch.Delete(makeReplicaKey(hardStatePrefix, r.id), nil))
	tx.recordError(tx.batch.Delete(makeReplicaKey(statePrefix, r.id), nil))
	tx.setRaw(makeReplicaKey(tombstonePrefix, r.id), &successor)
	if err := tx.commit(pebble.Sync); err != nil {
		return fmt.Errorf("remove the replica of shard %s: %w", r.id, err)
	}
	s.mu.Lock()
	coverage.Mark("shard replica removed")
	delete(s.replicas, r.id)
	s.mu.Unlock()
	r.logger.Info("removed replica")
	return nil
}
