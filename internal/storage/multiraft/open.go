package multiraft

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// electionTicks is the shortest election timeout. A leader sends a heartbeat on every tick.
const electionTicks = 6

// loadReplica reads the log of the replica whose stored state is loaded. It does not start it.
func (s *Store) loadReplica(loaded fsm.State, recovery recovery) (*replica, error) {
	descriptor := &loaded.Descriptor
	r := &replica{
		store: s, id: descriptor.ID, machine: s.machines[descriptor.Kind], storage: raft.NewMemoryStorage(),
		logger:  s.config.Logger.With("shard", descriptor.ID, "kind", descriptor.Kind),
		stopped: make(chan struct{}), frozen: make(chan struct{}), wake: make(chan struct{}, 1),
		state: loaded, last: loaded.Truncated, recovery: recovery, peers: map[shard.ReplicaID]*peer{},
	}
	r.recovery.isProbing = false
	r.table.ClearCaches(&r.state)
	err := r.loadLog()
	if err == nil {
		r.raft, err = raft.NewRawNode(&raft.Config{
			ID:                        uint64(loaded.Self),
			Storage:                   r.storage,
			Applied:                   loaded.Applied.Index,
			ElectionTick:              electionTicks,
			HeartbeatTick:             1,
			AsyncStorageWrites:        true,
			MaxSizePerMsg:             1 << 20,
			MaxInflightMsgs:           maxInflightAppends,
			MaxInflightBytes:          8 << 20,
			MaxUncommittedEntriesSize: 32 << 20,
			PreVote:                   true,
			CheckQuorum:               true,
			StepDownOnRemoval:         true,
			DisableProposalForwarding: true,
			Logger: &raft.DefaultLogger{
				Logger: slog.NewLogLogger(r.logger.Handler(), slog.LevelDebug),
			},
		})
	}
	if err != nil {
		return nil, fmt.Errorf("load shard %s: %w", r.id, err)
	}
	r.ctx, r.cancel = context.WithCancel(s.group.Context())
	s.endpoint.Epochs().Observe(max(loaded.Floor, loaded.LoggedEpoch))
	r.term.Store(r.hardState.Term)
	r.publishView()
	return r, r.startObservation()
}

func (r *replica) loadLog() error {
	db := r.store.config.DB
	err := r.storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		ConfState: buildConfState(&r.state.Descriptor), Index: new(r.last.Index), Term: new(r.last.Term),
	}})
	if err != nil {
		return err
	}
	err = database.Scan(db, makeLogKey(r.id, r.last.Index+1), makeLogKey(r.id, math.MaxUint64),
		func(_, value []byte) error {
			loaded := new(entry)
			if err := codec.Decode(bytes.Clone(value), loaded); err != nil { // loaded.Data aliases its encoding
				return err
			}
			if loaded.Index != r.last.Index+1 {
				return fmt.Errorf("log entry %d follows entry %d", loaded.Index, r.last.Index)
			}
			r.last = shard.Position{Term: loaded.Term, Index: loaded.Index}
			if loaded.Index <= r.state.Applied.Index {
				r.appliedLogBytes += entryOverheadBytes + len(loaded.Data)
			}
			return r.storage.Append([]*raftpb.Entry{loaded.toRaft()})
		})
	if err != nil {
		return err
	}
	if _, err := database.Get(db, fsm.MakeReplicaKey(hardStatePrefix, r.id), &r.hardState); err != nil {
		return err
	}
	// A split or a snapshot advances the log without a hard state, and a change of only the
	// commit index is not written.
	if r.hardState.Term < r.last.Term {
		r.hardState.Term, r.hardState.Vote = r.last.Term, 0
	}
	r.hardState.Commit = max(r.hardState.Commit, r.state.Applied.Index)
	return r.storage.SetHardState(&raftpb.HardState{
		Term: new(r.hardState.Term), Vote: new(r.hardState.Vote), Commit: new(r.hardState.Commit),
	})
}

// startReplica loads a replica and starts it in place of any stopped one of the same shard. The
// caller holds the range lock.
func (s *Store) startReplica(loaded fsm.State, recovery recovery) (*replica, error) {
	r, err := s.loadReplica(loaded, recovery)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	s.replicas[r.id] = r
	s.mu.Unlock()
	core.Notify(s.activated)
	r.postFunction(r.startHandshake)
	if !s.group.Go(r.runEventLoop) {
		r.closeInbox()
		close(r.stopped)
	}
	return r, nil
}
