package shard

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wutong-build/dedupvol/internal/core"
)

func (k Kind) String() string {
	return [kindCount]string{Control: "control", Namespace: "namespace", Index: "index"}[k]
}

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Contains reports whether key is in the shard's range.
func (d *Descriptor) Contains(key Key) bool { return key >= d.Start && (d.End == "" || key < d.End) }

func (d *Descriptor) overlaps(other *Descriptor) bool {
	return d.Kind == other.Kind && (d.Contains(other.Start) || other.Contains(d.Start))
}

// FindReplica returns the replica on node.
func (d *Descriptor) FindReplica(node core.NodeID) (Replica, bool) {
	return d.findReplicaFunc(func(replica Replica) bool { return replica.Node == node })
}

func (d *Descriptor) findReplicaByID(id ReplicaID) (Replica, bool) {
	return d.findReplicaFunc(func(replica Replica) bool { return replica.ID == id })
}

func (d *Descriptor) findReplicaFunc(matches func(Replica) bool) (Replica, bool) {
	if index := slices.IndexFunc(d.Replicas, matches); index >= 0 {
		return d.Replicas[index], true
	}
	return Replica{}, false
}

// CountVoters returns the number of replicas that are not learners.
func (d *Descriptor) CountVoters() int {
	count := 0
	for _, replica := range d.Replicas {
		if !replica.IsLearner {
			count++
		}
	}
	return count
}

func (d *Descriptor) buildConfState() *raftpb.ConfState {
	confState := &raftpb.ConfState{}
	for _, replica := range d.Replicas {
		if !d.IsVoter(replica) {
			confState.Learners = append(confState.Learners, uint64(replica.ID))
		}
	}
	voterLists := []*[]uint64{&confState.Voters, &confState.VotersOutgoing}
	for index, voters := range d.listConfigurations() {
		for _, voter := range voters {
			*voterLists[index] = append(*voterLists[index], uint64(voter.ID))
		}
	}
	return confState
}

// Add adds other to c.
func (c *Counters) Add(other Counters) {
	c.Rows += other.Rows
	c.Items += other.Items
	c.Bytes += other.Bytes
}

// Subtract subtracts other from c.
func (c *Counters) Subtract(other Counters) {
	c.Add(Counters{Rows: -other.Rows, Items: -other.Items, Bytes: -other.Bytes})
}

// compare orders logs by their last positions, as a Raft election does.
func (p Position) compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

func (s *state) servesKey(key Key) bool { return !s.IsFrozen && s.Descriptor.Contains(key) }

// isSupersededBy reports whether owner, a descriptor that covers the shard's first key, proves that
// this replica was removed or that its shard was merged away.
func (s *state) isSupersededBy(owner *Descriptor) bool {
	_, isMember := owner.findReplicaByID(s.Self)
	return owner.Generation >= s.Descriptor.Generation && (owner.ID != s.Descriptor.ID || !isMember)
}
