package multiraft

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Status describes one local replica.
type Status struct {
	Descriptor shard.Descriptor
	Counters   shard.Counters
	Applied    shard.Position
	Term       uint64
	Floor      core.Epoch
	// Leader is zero if the replica knows of none.
	Leader   core.NodeID
	IsLeader bool
	// IsFrozen means that the shard is being merged into its left neighbor.
	IsFrozen bool
	// IsRecovering means that the replica is in the recovery handshake, or cannot apply its log.
	IsRecovering bool
	// AwaitedNodes lists the silent voters that hold up the recovery handshake.
	AwaitedNodes []core.NodeID
}

// ListStatuses describes all local replicas, ordered by kind and first key. It does not block.
func (s *Store) ListStatuses() []Status {
	var statuses []Status
	for _, r := range s.listReplicas() {
		statuses = append(statuses, r.view.Load().toStatus())
	}
	slices.SortFunc(statuses, func(a, b Status) int {
		return cmp.Or(cmp.Compare(a.Descriptor.Kind, b.Descriptor.Kind),
			cmp.Compare(a.Descriptor.Start, b.Descriptor.Start))
	})
	return statuses
}

// ReadLocal runs visit on the applied rows of each local replica of kind, which are committed but
// may be stale. After an error, the caller discards what visit saw.
func (s *Store) ReadLocal(kind shard.Kind, visit func(*fsm.Reader)) (err error) {
	for _, r := range s.listReplicas() {
		if r.view.Load().state.Descriptor.Kind == kind {
			err = errors.Join(err, r.readRows(func(reader *fsm.Reader, _ *fsm.State) { visit(reader) }))
		}
	}
	return err
}

// ReadReplica is ReadLocal for one shard. It returns core.ErrNotFound if the node has no replica of it.
func (s *Store) ReadReplica(id shard.ID, visit func(*fsm.Reader)) error {
	r := s.findReplica(id)
	if r == nil {
		return fmt.Errorf("%w: the node has no replica of shard %s", core.ErrNotFound, id)
	}
	return r.readRows(func(reader *fsm.Reader, _ *fsm.State) { visit(reader) })
}

func (v *view) toStatus() Status {
	return Status{
		Descriptor: v.state.Descriptor, Counters: v.state.Counters, Applied: v.state.Applied, Term: v.term,
		Floor: v.state.Floor, Leader: v.leader, IsLeader: v.isLeader, IsFrozen: v.state.IsFrozen,
		IsRecovering: v.isRecovering || v.needsSnapshot, AwaitedNodes: v.awaited,
	}
}
