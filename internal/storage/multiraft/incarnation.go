package multiraft

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// The recovery handshake bounds what earlier processes of a node have done so far. One of them may
// still run on a copy of the disk, or have a response in flight, so no quorum may count it from
// then on. The voters that reported refuse it, because they stored the new incarnation first.
//
// With more than 3 voters, the leader or a candidate may be the one that did not report. Each of its quorums
// includes one that did, so every Raft message conveys the sender's crash vector: the incarnations
// that it knows for the shard's nodes. The recipient discards the responses of superseded processes
// before it counts the sender's (Michael et al., "Recovering Shared Objects Without Stable
// Storage", DISC 2017). model/handshake.pml checks these rules.

// peerVector is what a replica knows of the crash vector of one process of a peer.
type peerVector struct {
	incarnation rpc.Incarnation
	// generation and digest are from the peer's last message, and processes from the last that had any.
	generation uint64
	digest     uint64
	processes  []rpc.Process
}

func makeIncarnationKey(node core.NodeID) []byte {
	return binary.BigEndian.AppendUint64([]byte{incarnationPrefix}, uint64(node))
}

// startIncarnation loads the known incarnations, and durably gives this process the next of its node.
func (s *Store) startIncarnation() error {
	incarnations := s.endpoint.Incarnations()
	var previous rpc.Incarnation
	lower, upper := []byte{incarnationPrefix}, []byte{incarnationPrefix + 1}
	err := database.Scan(s.config.DB, lower, upper, func(_, value []byte) error {
		var stored rpc.Process
		if err := codec.Decode(value, &stored); err != nil {
			return err
		}
		if stored.Node == s.endpoint.Self() {
			previous = stored.Incarnation
		} else {
			incarnations.Observe(stored)
		}
		return nil
	})
	if err != nil {
		return err
	}
	incarnations.ChooseOwn(previous, s.config.Clock())
	return s.SyncIncarnations()
}

// SyncIncarnations returns nil once all incarnations that the node has heard of are durable.
func (s *Store) SyncIncarnations() error {
	if s.writer.incarnations.Load() != s.endpoint.Incarnations().GetTable() {
		s.writer.flushWrites()
	}
	if s.group.Context().Err() != nil {
		return core.ErrStopped
	}
	return nil
}

// saveIncarnations writes the entries of current that differ from stored, which may be nil.
func saveIncarnations(w *fsm.StoreWrite, stored, current *rpc.IncarnationTable) {
	if stored == current {
		return
	}
	for node, incarnation := range current.Highest {
		if stored == nil || stored.Highest[node] != incarnation {
			w.SetRaw(makeIncarnationKey(node), &rpc.Process{Node: node, Incarnation: incarnation})
		}
	}
}

func (s *Store) mergeVector(vector []rpc.Process) {
	for _, process := range vector {
		s.endpoint.Incarnations().Observe(process)
	}
}

func buildVector(d *shard.Descriptor, known *rpc.IncarnationTable) []rpc.Process {
	vector := make([]rpc.Process, len(d.Replicas))
	for index, member := range d.Replicas {
		vector[index] = rpc.Process{Node: member.Node, Incarnation: known.Highest[member.Node]}
	}
	return vector
}

func computeVectorDigest(d *shard.Descriptor, known *rpc.IncarnationTable) (digest uint64) {
	for _, member := range d.Replicas {
		digest = (digest + (uint64(member.Node) ^ uint64(known.Highest[member.Node]))) * 0x9e3779b97f4a7c15
	}
	return digest
}

// attachVector adds the digest of the crash vector to outgoing, and the vector itself unless the
// recipient has sent the same digest. A candidate always adds it, to name the nodes that it counts.
func (r *replica) attachVector(outgoing *message) {
	known, recipient := r.store.endpoint.Incarnations().GetTable(), &r.getPeer(outgoing.To).vector
	outgoing.VectorDigest = computeVectorDigest(&r.state.Descriptor, known)
	if outgoing.VectorDigest == recipient.digest && outgoing.getType() != raftpb.MsgVote {
		return
	}
	outgoing.Vector = buildVector(&r.state.Descriptor, known)
	// During a membership change, the recipient counts nodes that this replica does not list.
	for _, named := range recipient.processes {
		_, isListed := r.state.Descriptor.FindReplica(named.Node)
		if highest := known.Highest[named.Node]; !isListed && highest > named.Incarnation {
			outgoing.Vector = append(outgoing.Vector, rpc.Process{Node: named.Node, Incarnation: highest})
		}
	}
}

// admitProcess applies the crash vector of received, and reports whether its sender is still the
// latest process of its node. It may have been superseded while the message was in the inbox.
func (r *replica) admitProcess(from rpc.Process, received *message) bool {
	r.store.mergeVector(received.Vector)
	known := r.store.endpoint.Incarnations().GetTable()
	for id, other := range r.peers {
		if other.vector.incarnation != 0 && other.vector.incarnation < known.Highest[other.node] {
			other.vector = peerVector{}
			r.discardResponses(id)
		}
	}
	if from.Incarnation < known.Highest[from.Node] {
		return false
	}
	if sender := &r.getPeer(received.From).vector; received.Generation >= sender.generation {
		sender.incarnation = from.Incarnation
		sender.generation = received.Generation
		sender.digest = received.VectorDigest
		if len(received.Vector) > 0 {
			sender.processes = received.Vector
		}
	}
	return true
}

// discardResponses keeps what replica id has sent so far out of every quorum that is still
// incomplete. Raft cannot take back a vote or a match index within a term, so that ends the term.
// An ordinary restart does not: what the earlier process acknowledged is committed by then.
func (r *replica) discardResponses(id shard.ReplicaID) {
	status := r.raft.Status()
	if status.RaftState == raft.StateCandidate || status.Progress[uint64(id)].Match > status.GetCommit() {
		r.adoptTerm(status.GetTerm() + 1)
		r.campaignEagerly(causeRestart)
	}
	if r.leadership != nil {
		r.leadership.failReadRounds()
	}
}
