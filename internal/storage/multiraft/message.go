package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/counters"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// maxQueuedMessages bounds a replica's inbox. Raft recovers from the messages dropped beyond it.
	maxQueuedMessages = 8192
	// maxInflightAppends bounds the appends that a follower has not acknowledged.
	maxInflightAppends = 512
)

var messageMethod = rpc.NewOneWay[message]("shard.message")

type inboundMessage struct {
	from    rpc.Process
	message *message
}

type outboundMessage struct {
	node    core.NodeID
	message *message
}

// peer is what a replica has learned from another one, which its descriptor may not list yet.
type peer struct {
	node              core.NodeID
	vector            peerVector
	isSendingSnapshot bool
	// hasSnapshot means that the peer may have installed a snapshot that Raft does not know of.
	hasSnapshot bool
	// responsiveUntilTick is one election timeout after the last Raft message from the peer.
	responsiveUntilTick int
	// nextProbeTick is the first tick on which a heartbeat response may make the leader probe the peer again.
	nextProbeTick int
	// appendEnd and appendCommit are the last entry and the commit index of the last append for the peer.
	// A zero appendEnd makes trackAppend send the next one.
	appendEnd    shard.Position
	appendCommit uint64
	// sentIndex is the last entry that was on its way to the peer at the leader's last tick or progress check.
	sentIndex uint64
	// appliedIndex is from the peer's response to the last heartbeat, and zero until that arrives.
	appliedIndex uint64
	// acknowledged is the term and index of the peer's best append response. isSurplus means that this was not needed
	// for a commit (deferral.go).
	acknowledged shard.Position
	isSurplus    bool
}

func (s *Store) sendMessages(messages ...outboundMessage) {
	for _, outbound := range messages {
		sendMessage(s.endpoint, outbound)
	}
}

func sendMessage(endpoint *rpc.Endpoint, outbound outboundMessage) {
	name := "signal"
	if outbound.message.Signal == 0 {
		name = raftpb.MessageType_name[outbound.message.Type]
	}
	counters.RaftMessages.WithLabelValues(name).Inc()
	if sentType := outbound.message.getType(); sentType == raftpb.MsgAppResp || sentType == raftpb.MsgHeartbeatResp {
		messageMethod.Reply(endpoint, outbound.node, outbound.message)
	} else {
		messageMethod.Send(endpoint, outbound.node, outbound.message)
	}
}

// serveMessage queues a message for its replica, or asks the sender for a snapshot that creates it.
func (s *Store) serveMessage(from rpc.Process, received *message) {
	r := s.findReplica(received.Shard)
	if r == nil || r.view.Load().state.Self != received.To {
		s.requestSnapshot(from.Node, received)
		return
	}
	r.updateInbox(func(queued *inbox) {
		if len(queued.messages) < maxQueuedMessages {
			queued.messages = append(queued.messages, inboundMessage{from, received})
		}
	})
}

func (s *Store) requestSnapshot(node core.NodeID, received *message) {
	// A candidate may need the vote of a replica that missed the split that would have created it.
	if received.isFromLeader() || received.getType() == raftpb.MsgPreVote {
		s.sendMessages(outboundMessage{
			node, &message{Shard: received.Shard, From: received.To, To: received.From, Signal: signalNeedSnapshot},
		})
	}
}

func (m *message) getType() raftpb.MessageType { return raftpb.MessageType(m.Type) }

func (m *message) isFromLeader() bool {
	return m.getType() == raftpb.MsgApp || m.getType() == raftpb.MsgHeartbeat
}

func (r *replica) receiveMessage(from rpc.Process, received *message) {
	if !r.admitProcess(from, received) {
		return
	}
	sender := r.getPeer(received.From)
	sender.node = from.Node
	r.recordTimes(received)
	switch {
	case received.Signal == signalWake:
		r.markActive()
		if r.failover.cause == causeNewShard && r.raft.BasicStatus().RaftState == raft.StatePreCandidate {
			r.campaignEagerly(causeNewShard)
		}
	case received.Signal == signalNeedSnapshot:
		r.startSnapshot(received.From)
	case received.Signal == signalCheckLeader:
		r.startLeaderCheck(false)
	case received.Signal == signalResign:
		if received.From == r.leaderID {
			r.abandonLeader(causeBlockedLeader)
		}
	case r.skipHeartbeatResponse(received):
	case r.admitMessage(received) && r.arbitratePreVote(received):
		r.trackActivity(received)
		r.trackQuietState(received)
		sender.responsiveUntilTick = r.tickCount + electionTicks
		if received.isFromLeader() {
			r.replicatedIndex = received.Replicated
		}
		if received.getType() == raftpb.MsgTimeoutNow {
			r.handover, r.failover.cause = received, causeHandover
		}
		if received.getType() == raftpb.MsgVote {
			r.resolveSplitVote(received)
		}
		r.forgetResignedLeader(received)
		if r.needsSnapshot {
			r.store.requestSnapshot(from.Node, received)
		}
		if r.leadership != nil && received.getType() == raftpb.MsgAppResp {
			r.trackAcknowledgement(received)
		}
		r.stepAll([]*raftpb.Message{received.toRaft()})
		if r.leadership != nil {
			r.inspectResponse(received)
		}
	}
}

// skipHeartbeatResponse reports whether a leader should drop received. Raft sends its backlog to a probed follower
// for each heartbeat response, and a follower that resumes after a pause answers thousands of heartbeats at once.
func (r *replica) skipHeartbeatResponse(received *message) (isSkipped bool) {
	if r.leadership == nil || received.getType() != raftpb.MsgHeartbeatResp || received.Term != r.leadership.term {
		return false
	}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if shard.ReplicaID(id) == received.From && progress.State == tracker.StateProbe {
			follower := r.getPeer(received.From)
			isSkipped = r.tickCount < follower.nextProbeTick
			follower.nextProbeTick = r.tickCount + 1
		}
	})
	return isSkipped
}

// inspectResponse lets a leader react to what snapshots and recovery do outside Raft.
func (r *replica) inspectResponse(received *message) {
	switch {
	case received.getType() == raftpb.MsgAppResp && received.Term > r.leadership.term:
		// Unless the term is that of a successor, a recovering follower forced it, and nobody else is about to campaign.
		if received.Term > r.leadership.term+1 || r.tickCount >= r.leadership.handoverEndTick {
			r.failover.cause = causeRestart
			_ = r.raft.Campaign()
		}
	case received.getType() == raftpb.MsgHeartbeatResp && r.getPeer(received.From).hasSnapshot:
		// A heartbeat response carries the sender's durable, committed prefix, which matches the
		// log of every later leader. This is how Raft learns the effect of a snapshot.
		r.getPeer(received.From).hasSnapshot = received.Index < r.state.Truncated.Index
		acknowledgement := message{
			Type: int32(raftpb.MsgAppResp), From: received.From, Term: received.Term, Index: received.Index,
		}
		r.stepAll([]*raftpb.Message{acknowledgement.toRaft()})
	}
}

// dispatchMessage sends a Raft message that does not acknowledge anything.
func (r *replica) dispatchMessage(raftMessage *raftpb.Message, write *logWrite) {
	switch messageType := raftMessage.GetType(); {
	case messageType == raftpb.MsgSnap:
		r.startSnapshot(shard.ReplicaID(raftMessage.GetTo()))
	case (messageType == raftpb.MsgPreVote || messageType == raftpb.MsgVote) && !r.canLead():
	case messageType == raftpb.MsgApp:
		if r.trackAppend(raftMessage) {
			r.sendAppend(r.encodeMessage(raftMessage))
		}
	case messageType == raftpb.MsgVote:
		// The recovery handshake relies on a candidate remembering the term of every vote it got.
		write.remote = append(write.remote, r.encodeMessage(raftMessage))
	default:
		if messageType == raftpb.MsgTimeoutNow && r.leadership != nil {
			r.leadership.handoverEndTick = r.tickCount + saturatedTicks
		}
		r.store.sendMessages(r.encodeMessage(raftMessage))
	}
}

// trackAppend reports whether an append must be sent. Raft sends an empty one for each commit, and for each heartbeat
// response of a follower with appends in flight. The next append or heartbeat has the commit index too, and
// inspectFollowers lets one repetition pass for each tick. Only followers that have a descriptor change to apply, and
// those of needsCurrentFollowers learn of a commit at once.
func (r *replica) trackAppend(raftMessage *raftpb.Message) (isNeeded bool) {
	follower, entryCount := r.getPeer(shard.ReplicaID(raftMessage.GetTo())), uint64(len(raftMessage.GetEntries()))
	end := shard.Position{Term: raftMessage.GetTerm(), Index: raftMessage.GetIndex() + entryCount}
	commit := raftMessage.GetCommit()
	isNeeded = entryCount > 0 || end != follower.appendEnd || r.leadership == nil || r.needsCurrentFollowers() ||
		follower.appendCommit < max(r.leadership.changeIndex, r.leadership.resizeIndex)
	follower.appendEnd, follower.appendCommit = end, commit
	return isNeeded
}

func (r *replica) getPeer(id shard.ReplicaID) *peer {
	if r.peers[id] == nil {
		r.peers[id] = &peer{node: r.findNode(id)}
	}
	return r.peers[id]
}

// findNode returns zero for an unknown replica.
func (r *replica) findNode(id shard.ReplicaID) core.NodeID {
	if member, ok := r.state.Descriptor.FindReplicaByID(id); ok {
		return member.Node
	}
	if known := r.peers[id]; known != nil {
		return known.node
	}
	return 0
}

// broadcastSignal may run on any goroutine.
func (r *replica) broadcastSignal(sent signal) {
	current := &r.view.Load().state
	for _, member := range current.Descriptor.Replicas {
		if member.ID != current.Self {
			signaled := &message{Shard: r.id, From: current.Self, To: member.ID, Signal: sent}
			r.attachTimes(signaled)
			r.store.sendMessages(outboundMessage{member.Node, signaled})
		}
	}
}

// encodeMessage must not change a field that Raft has set. The commit index of an append, for one, is what keeps
// a follower from campaigning on a configuration that is two changes behind its log.
func (r *replica) encodeMessage(source *raftpb.Message) outboundMessage {
	m := &message{
		Shard: r.id, From: r.state.Self, To: shard.ReplicaID(source.GetTo()), Generation: r.state.Descriptor.Generation,
		IsIdle: r.isIdle.Load(), Replicated: r.replicatedIndex,
	}
	r.attachTimes(m)
	m.Type, m.Term, m.Context = int32(source.GetType()), source.GetTerm(), source.GetContext()
	m.LogTerm, m.Index, m.Commit = source.GetLogTerm(), source.GetIndex(), source.GetCommit()
	m.Reject, m.RejectHint = source.GetReject(), source.GetRejectHint()
	if m.getType() == raftpb.MsgHeartbeatResp {
		m.Index = r.state.Applied.Index
	}
	for _, raftEntry := range source.GetEntries() {
		m.Entries = append(m.Entries, newEntry(raftEntry))
	}
	r.attachVector(m)
	if m.getType() == raftpb.MsgHeartbeat {
		r.announceQuietDivisor(m)
	}
	return outboundMessage{r.findNode(m.To), m}
}

// toRaft returns a message that points into m, which saves an allocation for each field.
func (m *message) toRaft() *raftpb.Message {
	converted := &raftpb.Message{
		Type: (*raftpb.MessageType)(&m.Type), From: (*uint64)(&m.From), To: (*uint64)(&m.To), Term: &m.Term,
		LogTerm: &m.LogTerm, Index: &m.Index, Commit: &m.Commit, Reject: &m.Reject, RejectHint: &m.RejectHint,
		Context: m.Context,
	}
	for index := range m.Entries {
		converted.Entries = append(converted.Entries, m.Entries[index].toRaft())
	}
	return converted
}

func newEntry(source *raftpb.Entry) entry {
	return entry{
		Term: source.GetTerm(), Index: source.GetIndex(), Type: int32(source.GetType()), Data: source.GetData(),
	}
}

func (e *entry) toRaft() *raftpb.Entry {
	return &raftpb.Entry{Term: &e.Term, Index: &e.Index, Type: (*raftpb.EntryType)(&e.Type), Data: e.Data}
}
