package multiraft

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// This file declares everything that the package stores or sends.

//msgp:vartuple hardState entry message reportRequest report snapshotHeader rowBatch replicaChange splitRequest
//msgp:vartuple absorbRequest forceRequest rangeBoundary remnant rangeCopy Inventory plannedRange RecoveryPlan

type hardState struct {
	Term   uint64
	Vote   uint64
	Commit uint64
}

type entry struct {
	Term  uint64
	Index uint64
	Type  int32
	Data  []byte `msg:",zerocopy"`
}

// signal marks a message that is not for Raft.
type signal uint8

const (
	signalWake         signal = iota + 1 // resume ticking at the normal rate
	signalNeedSnapshot                   // the recipient's log cannot bring the sender up to date
	signalCheckLeader                    // a router has missed a reply of the leader
	signalResign                         // from version 5: the goroutine of the sender, which leads, is blocked
)

// message is a Raft message or a signal, with what the sender knows of the shard.
type message struct {
	Shard      shard.ID
	From       shard.ReplicaID
	To         shard.ReplicaID
	Signal     signal
	Generation uint64
	Time       core.Timestamp
	IsIdle     bool
	// Replicated is the highest index that the leader knows to be on every replica.
	Replicated uint64
	// Vector is the sender's crash vector, or empty if the recipient has one with the same digest.
	Vector       []rpc.Process
	VectorDigest uint64

	Type       int32
	Term       uint64
	LogTerm    uint64
	Index      uint64
	Commit     uint64
	Reject     bool
	RejectHint uint64
	Context    []byte
	Entries    []entry

	// EchoedTime is the Time of the recipient's last message, and ShardTime is the sender's likely time (clock.go).
	EchoedTime core.Timestamp
	ShardTime  core.Timestamp
	// QuietDivisor belongs to heartbeats, from version 5 (quiet.go). Zero means 1.
	QuietDivisor uint64
}

type reportRequest struct {
	Shard shard.ID
	// BootID, if not empty, is the Config.BootID of node Caller, which votes once it has the reports.
	Caller core.NodeID
	BootID string
	// ListsChanges asks for report.Changes, from version 5.
	ListsChanges bool
}

// report is a node's answer in the recovery handshake.
type report struct {
	// Replica is zero if the node has no replica. Descriptor is then zero or comes from a tombstone.
	Replica    shard.ReplicaID
	Descriptor shard.Descriptor
	Term       uint64
	Last       shard.Position
	// IsSettledLeader means that the sender leads and has no unapplied membership change.
	IsSettledLeader bool
	// Vector restores the incarnations that an old disk has forgotten.
	Vector []rpc.Process
	// Changes holds the membership changes in the durable log that are not applied yet.
	Changes []replicaChange
}

type snapshotHeader struct {
	State fsm.State
}

// rowBatch is part of a snapshot. An empty one ends it.
type rowBatch struct {
	Rows []fsm.RawRow
}

// replicaChange is the context of a Raft configuration change.
type replicaChange struct {
	Generation uint64
	Replica    shard.Replica
	IsRemoval  bool
	// Outgoing, if nonzero, is the voter that Replica replaces through a joint configuration.
	Outgoing shard.ReplicaID
	// Confirms is the next value of Descriptor.IsConfirmed, from version 5.
	Confirms bool
}

type splitRequest struct {
	Generation    uint64
	Right         shard.ID
	RightCounters shard.Counters
}

type absorbRequest struct {
	Right fsm.State
	Rows  []fsm.RawRow
}

type forceRequest struct {
	Survivors []shard.Replica
	// MinGeneration and Boundaries are zero before format 4. Boundaries is in key order.
	MinGeneration uint64
	Boundaries    []rangeBoundary
}

// rangeBoundary is the start of a range that a forced recovery continues from another source than the forced shard.
type rangeBoundary struct {
	Start shard.Key
	// Shard is zero if the range gets a new shard.
	Shard      shard.ID
	Generation uint64
}

// remnant describes the rows that a former replica has left in the range of State.Descriptor (remnant.go).
type remnant struct {
	State   fsm.State
	Setting []byte
	// Proposals holds the data of the log entries after State.Applied, through Last.
	Proposals [][]byte
	Last      shard.Position
}

// rangeCopy is a replica or a remnant on Node, whose log ends at Last.
type rangeCopy struct {
	Node       core.NodeID
	Descriptor shard.Descriptor
	Last       shard.Position
	IsRemnant  bool
}

// Inventory is one node's input to a forced recovery.
type Inventory struct {
	Copies []rangeCopy
	// Owners holds the newest descriptors that the node knows for the first keys of Copies.
	Owners []shard.Descriptor
	// Pending holds the descriptors that the replicas will have if the membership changes in their logs commit.
	Pending []shard.Descriptor
	// StripedRanges has all that the node knows of.
	StripedRanges []shard.KeyRange
}

// rangeAction is what a forced recovery does with a key range.
type rangeAction uint8

const (
	keepShard        rangeAction = iota // its shard has a quorum
	forceShard                          // its newest copy is a replica
	restoreRemnant                      // its newest copy is a remnant
	createEmptyShard                    // it has no copy
)

type plannedRange struct {
	// Keys is the descriptor of the source, with the planned range. It has no ID if the range gets a new shard.
	Keys shard.Descriptor
	// SourceStart is the first key of the source.
	SourceStart shard.Key
	Action      rangeAction
	// Node creates the new shard.
	Node core.NodeID
}

// RecoveryPlan is one round of a forced recovery, which every survivor executes.
type RecoveryPlan struct {
	// Ranges covers all keys, in key order within each kind.
	Ranges []plannedRange
	// Owners holds the newest descriptors for the first keys of the surviving replicas that lack them. A replica that
	// lags behind a membership change would otherwise not ask the new member, and restart from its own, shorter log.
	Owners []shard.Descriptor
	// Generation exceeds that of every known descriptor.
	Generation    uint64
	CreatesShards bool
	// StripedRanges has all that any survivor knows of. Their files are in other shards, which may have lost nothing.
	StripedRanges []shard.KeyRange
}
