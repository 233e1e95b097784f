package multiraft

import (
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Bootstrap creates the shards of a new cluster, each with its only replica on this node: for every
// machine, one shard more than it has splitKeys, which are ascending. It commits them durably
// together with the writes in batch, which it closes.
func (s *Store) Bootstrap(ctx context.Context, batch *pebble.Batch, splitKeys map[shard.Kind][]shard.Key) error {
	if err := s.lockRanges(ctx); err != nil {
		return err
	}
	defer s.unlockRanges()
	tx := &fsm.StoreWrite{Batch: batch}
	if len(s.listReplicas()) > 0 {
		tx.RecordError(fmt.Errorf("%w: node %s already has shards", core.ErrPrecondition, s.endpoint.Self()))
	}
	self := shard.Replica{ID: core.NewShortID[shard.ReplicaID](), Node: s.endpoint.Self()}
	var created []fsm.State
	for _, machine := range s.config.Machines {
		var right shard.Descriptor
		for _, start := range slices.Backward(append([]shard.Key{""}, splitKeys[machine.Kind]...)) {
			descriptor := shard.Descriptor{
				ID: core.NewShortID[shard.ID](), Kind: machine.Kind, Start: start, End: right.Start, Generation: 1,
				Replicas: []shard.Replica{self},
			}
			initial := fsm.State{
				Descriptor: descriptor, Next: right.ID, Self: self.ID, Applied: fsm.InitialPosition,
				Truncated: fsm.InitialPosition,
			}
			tx.SaveState(&initial)
			created, right = append(created, initial), descriptor
		}
	}
	if err := tx.Commit(pebble.Sync); err != nil {
		return err
	}
	s.ConfirmOnlyVoters()
	for _, initial := range created {
		r, err := s.startReplica(initial, recovery{phase: recovered})
		if err != nil {
			return err
		}
		r.postFunction(func() { r.campaignEagerly(causeNewShard) })
	}
	return nil
}
