package shard

import (
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core"
)

// Bootstrap creates the shards of a new cluster, each with its only replica on this node: for every
// machine, one shard more than it has splitKeys, which are ascending. It commits them durably
// together with the writes in batch, which it closes.
func (s *Store) Bootstrap(ctx context.Context, batch *pebble.Batch, splitKeys map[Kind][]Key) error {
	if err := s.lockRanges(ctx); err != nil {
		return err
	}
	defer s.unlockRanges()
	tx := &storeWrite{batch: batch}
	if len(s.listReplicas()) > 0 {
		tx.recordError(fmt.Errorf("%w: node %s already has shards", core.ErrPrecondition, s.endpoint.Self()))
	}
	self := Replica{ID: core.NewShortID[ReplicaID](), Node: s.endpoint.Self()}
	var created []state
	for _, machine := range s.config.Machines {
		var right Descriptor
		for _, start := range slices.Backward(append([]Key{""}, splitKeys[machine.Kind]...)) {
			descriptor := Descriptor{
				ID: core.NewShortID[ID](), Kind: machine.Kind, Start: start, End: right.Start, Generation: 1,
				Replicas: []Replica{self},
			}
			initial := state{
				Descriptor: descriptor, Next: right.ID, Self: self.ID, Applied: initialPosition,
				Truncated: initialPosition,
			}
			tx.saveState(&initial)
			created, right = append(created, initial), descriptor
		}
	}
	if err := tx.commit(pebble.Sync); err != nil {
		return err
	}
	s.ConfirmOnlyVoters()
	for _, initial := range created {
		r, err := s.startReplica(initial, recovery{phase: recovered})
		if err != nil {
			return err
		}
		r.postFunction(r.campaignEagerly)
	}
	return nil
}
