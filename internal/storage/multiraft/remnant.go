package multiraft

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tinylib/msgp/msgp"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A replica gives up keys when it learns that a split, a merge or a membership change has moved them. That does not
// prove that a surviving node has their rows, so these stay in place as a remnant until every voter of their new shard
// has them. Only a forced recovery reads a remnant (range_plan.go). Control has none, because every node mirrors it.
//
// The stored remnants of one kind do not overlap. The part of one that a local replica covers is void.

// maxReleaseDelayTicks is the longest interval between two attempts to release the remnants.
const maxReleaseDelayTicks = 300

func makeRemnantKey(keys *shard.Descriptor) []byte {
	return append([]byte{remnantPrefix, byte(keys.Kind)}, keys.Start...)
}

// subtractRanges returns copies of keys for the parts of its range that none of others covers.
func subtractRanges(keys shard.Descriptor, others ...shard.Descriptor) []shard.Descriptor {
	parts := []shard.Descriptor{keys}
	for _, other := range others {
		var remaining []shard.Descriptor
		for _, part := range parts {
			if !part.Overlaps(&other) {
				remaining = append(remaining, part)
				continue
			}
			if left := part; left.Start < other.Start {
				left.End = other.Start
				remaining = append(remaining, left)
			}
			if other.End != "" && part.Contains(other.End) {
				part.Start = other.End
				remaining = append(remaining, part)
			}
		}
		parts = remaining
	}
	return parts
}

// listPartsOutside returns copies of m for the parts of its range that none of others covers.
func (m *remnant) listPartsOutside(others ...shard.Descriptor) (parts []remnant) {
	for _, keys := range subtractRanges(m.State.Descriptor, others...) {
		part := *m
		part.State.Descriptor = keys
		parts = append(parts, part)
	}
	return parts
}

func newRemnant(current *fsm.State, reader *fsm.Reader) *remnant {
	var setting msgp.Raw
	reader.GetSetting(&setting)
	return &remnant{State: *current, Setting: setting, Last: current.Applied}
}

// retainRows adds to tx a remnant of the stopped replica r, without the ranges of kept. The caller
// holds the range lock.
func (s *Store) retainRows(tx *fsm.StoreWrite, r *replica, kept ...shard.Descriptor) {
	s.recordRecoveredRange(r)
	reader := fsm.NewStoredReader(s.config.DB, &r.state.Descriptor)
	retained := newRemnant(&r.state, reader)
	tx.RecordError(reader.Err())
	// An acknowledged command is not applied until the replica learns of its commit.
	entries, err := r.listUnappliedEntries()
	tx.RecordError(err)
	for _, raftEntry := range entries {
		effect := classifyEntry(raftEntry)
		if effect == ChangesRange || effect == ForcesRecovery {
			break
		}
		if effect == ChangesRows {
			retained.Proposals = append(retained.Proposals, raftEntry.GetData())
		}
		retained.Last = shard.Position{Term: raftEntry.GetTerm(), Index: raftEntry.GetIndex()}
	}
	s.saveRemnant(tx, retained, kept...)
}

// saveRemnant adds to tx the parts of retained outside kept. The caller holds the range lock.
func (s *Store) saveRemnant(tx *fsm.StoreWrite, retained *remnant, kept ...shard.Descriptor) {
	for _, part := range retained.listPartsOutside(kept...) {
		s.trimRemnants(tx, &part.State.Descriptor)
		tx.SetRaw(makeRemnantKey(&part.State.Descriptor), &part)
		core.Notify(s.remnantAdded)
	}
}

// trimRemnants removes the range of keys from the stored remnants. The caller holds the range lock.
func (s *Store) trimRemnants(tx *fsm.StoreWrite, keys *shard.Descriptor) {
	stored, err := s.loadRemnants()
	tx.RecordError(err)
	for _, old := range stored {
		if old.State.Descriptor.Overlaps(keys) {
			tx.RecordError(tx.Batch.Delete(makeRemnantKey(&old.State.Descriptor), nil))
			for _, part := range old.listPartsOutside(*keys) {
				tx.SetRaw(makeRemnantKey(&part.State.Descriptor), &part)
			}
		}
	}
}

// discardRemnants deletes the remnants in the range of keys, with their rows. The caller holds the range lock.
func (s *Store) discardRemnants(keys *shard.Descriptor) error {
	tx := fsm.NewStoreWrite(s.config.DB)
	s.trimRemnants(tx, keys)
	for _, part := range subtractRanges(*keys, s.listDescriptors()...) {
		stored := fsm.NewStoredReader(s.config.DB, &part)
		tx.DeleteRows(stored, stored.GetKindSpan())
	}
	return tx.Commit(pebble.NoSync)
}

func (s *Store) loadRemnants() (stored []remnant, err error) {
	err = database.Scan(s.config.DB, []byte{remnantPrefix}, []byte{remnantPrefix + 1}, func(_, value []byte) error {
		stored = append(stored, remnant{})
		return codec.Decode(value, &stored[len(stored)-1])
	})
	return stored, err
}

// listRemnants returns the parts of the stored remnants that are not void. The caller holds the range lock.
func (s *Store) listRemnants() (parts []remnant, _ error) {
	stored, err := s.loadRemnants()
	local := s.listDescriptors()
	for _, retained := range stored {
		parts = append(parts, retained.listPartsOutside(local...)...)
	}
	return parts, err
}

func (s *Store) listDescriptors() (descriptors []shard.Descriptor) {
	for _, r := range s.listReplicas() {
		descriptors = append(descriptors, r.view.Load().state.Descriptor)
	}
	return descriptors
}

// runRemnantReleases deletes each remnant once it is no longer needed.
func (s *Store) runRemnantReleases() {
	ctx := s.group.Context()
	backoff := core.Backoff{Min: s.config.TickInterval, Max: maxReleaseDelayTicks * s.config.TickInterval}
	for delay := backoff.Min; ctx.Err() == nil; delay = backoff.GetNextDelay(delay) {
		remainingCount, err := s.releaseRemnants(ctx)
		if ctx.Err() != nil || s.stopOnError(err) != nil {
			return
		}
		var retry <-chan time.Time
		if remainingCount > 0 {
			retry = time.After(delay)
		}
		select {
		case <-s.remnantAdded:
			delay = 0
		case <-retry:
		case <-ctx.Done():
		}
	}
}

func (s *Store) releaseRemnants(ctx context.Context) (remainingCount int, err error) {
	if err := s.lockRanges(ctx); err != nil { // The sender of remnantAdded holds the lock until it has committed.
		return 0, err
	}
	released, err := s.loadRemnants()
	s.unlockRanges()
	if err != nil || len(released) == 0 {
		return 0, err
	}
	released = slices.DeleteFunc(released, func(retained remnant) bool {
		return slices.ContainsFunc(subtractRanges(retained.State.Descriptor, s.listDescriptors()...),
			func(part shard.Descriptor) bool { return !s.isOnAllVoters(ctx, &part) })
	})
	if err := s.lockRanges(ctx); err != nil {
		return 0, err
	}
	defer s.unlockRanges()
	stored, err := s.loadRemnants()
	for _, current := range stored {
		isSame := func(checked remnant) bool {
			return bytes.Equal(codec.Encode(&checked.State), codec.Encode(&current.State))
		}
		if slices.ContainsFunc(released, isSame) {
			err = errors.Join(err, s.discardRemnants(&current.State.Descriptor))
		} else {
			remainingCount++
		}
	}
	return remainingCount, err
}

// isOnAllVoters reports whether each shard in the range of keys has several voters, all with its newest descriptor.
func (s *Store) isOnAllVoters(ctx context.Context, keys *shard.Descriptor) bool {
	for key := keys.Start; ; {
		owner, _ := s.shards.Lookup(keys.Kind, key)
		if owner.CountVoters() < 2 {
			return false
		}
		reports := s.collectReports(ctx, owner, nil).reports
		if slices.ContainsFunc(owner.Replicas, func(member shard.Replica) bool {
			received := reports[member.Node]
			return !member.IsLearner &&
				(received == nil || received.Replica != member.ID || received.Descriptor.Generation != owner.Generation)
		}) {
			return false
		}
		if key = owner.End; key == "" || !keys.Contains(key) {
			return true
		}
	}
}
