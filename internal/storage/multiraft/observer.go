package multiraft

import (
	"cmp"
	"context"
	"hash/crc32"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Observer is called when a replica has loaded its log, and after each of its Raft steps. The replica waits
// meanwhile. The simulation checks Raft's invariants through it.
type Observer func(*Observation)

// Observation is the state of one replica.
type Observation struct {
	Descriptor shard.Descriptor
	Self       shard.ReplicaID
	Term       uint64
	Commit     uint64
	Applied    shard.Position
	IsLeader   bool
	// Version is that of the applied state.
	Version core.ClusterVersion
	// Appended replaces the log from the index of its first entry on. In the first Observation of a loaded
	// replica, it is the whole log, which follows Truncated.
	Appended  []ObservedEntry
	Truncated shard.Position

	replica *replica
}

// ObservedEntry summarizes a log entry.
type ObservedEntry struct {
	shard.Position
	Checksum uint32
	Effect   EntryEffect
}

// EntryEffect classifies log entries.
type EntryEffect uint8

// The effects of a log entry.
const (
	ChangesRows EntryEffect = iota
	ChangesMembers
	// ChangesRange is a split, or either half of a merge.
	ChangesRange
	ForcesRecovery
)

// startObservation gives Config.NewObserver a replica that has not started yet.
func (r *replica) startObservation() error {
	if r.store.config.NewObserver == nil {
		return nil
	}
	r.observer = r.store.config.NewObserver()
	if r.last == r.state.Truncated {
		r.notifyObserver(nil)
		return nil
	}
	entries, err := r.storage.Entries(r.state.Truncated.Index+1, r.last.Index+1, math.MaxUint64)
	if err == nil {
		r.notifyObserver(entries)
	}
	return err
}

func (r *replica) notifyObserver(appended []*raftpb.Entry) {
	if r.observer == nil {
		return
	}
	observed := &Observation{
		Descriptor: r.state.Descriptor, Self: r.state.Self, Term: r.hardState.Term, Commit: r.hardState.Commit,
		Applied: r.state.Applied, IsLeader: r.leadership != nil, Truncated: r.state.Truncated, replica: r,
		Version: r.state.Version,
	}
	for _, raftEntry := range appended {
		observed.Appended = append(observed.Appended, ObservedEntry{
			Position: shard.Position{Term: raftEntry.GetTerm(), Index: raftEntry.GetIndex()},
			Checksum: crc32.ChecksumIEEE(raftEntry.GetData()),
			Effect:   classifyEntry(raftEntry),
		})
	}
	r.observer(observed)
}

func classifyEntry(raftEntry *raftpb.Entry) EntryEffect {
	if isConfChange(raftEntry) {
		return ChangesMembers
	}
	var proposed fsm.Proposal
	if codec.Decode(raftEntry.GetData(), &proposed) != nil { // the empty entry of a new leader
		return ChangesRows
	}
	for _, command := range proposed.Operations {
		switch command.Code {
		case fsm.CodeSplit, fsm.CodeFreeze, fsm.CodeAbsorb:
			return ChangesRange
		case fsm.CodeForce:
			return ForcesRecovery
		}
	}
	return ChangesRows
}

// VisitReplicas calls visit for each local replica, which applies no entry meanwhile.
func (s *Store) VisitReplicas(ctx context.Context, visit func(*fsm.Reader, *fsm.State)) error {
	for _, r := range s.listReplicas() {
		readErr, err := callReplica(ctx, r, func() error { return r.readRows(visit) })
		if err := cmp.Or(err, readErr); err != nil {
			return err
		}
	}
	return nil
}

// ComputeChecksum covers the rows and the state that all replicas share at Applied. It is valid only during
// the call of the Observer, and returns false if the replica cannot be read.
func (o *Observation) ComputeChecksum() (uint32, bool) {
	checksum := crc32.NewIEEE()
	err := o.replica.readRows(func(reader *fsm.Reader, current *fsm.State) {
		shared := *current
		shared.Self, shared.Truncated, shared.LostAtSplit = 0, shard.Position{}, nil
		// A merge that waits for a snapshot has logged its epoch, and is not applied.
		shared.LoggedEpoch = 0
		checksum.Write(codec.Encode(&shared))
		for key, value := range reader.ScanAll() {
			checksum.Write(key)
			checksum.Write(value)
		}
	})
	return checksum.Sum32(), err == nil
}
