package shard

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// This file declares everything that the package stores or sends.

//msgp:vartuple Replica Descriptor Counters Position state hardState entry proposal operation result
//msgp:vartuple message request response reportRequest report snapshotHeader rawRow rowBatch scanRequest scanResponse
//msgp:vartuple remnant rangeCopy Inventory plannedRange RecoveryPlan rangeBoundary neighborRequest
//msgp:vartuple termReport taskOrigin datedSum sumReport writeTime expiryGap
//msgp:vartuple replicaChange splitRequest freezeRequest absorbRequest pruneRequest forceRequest outboxAcknowledgement

// Kind names a key space and the state machine that runs on it.
type Kind uint8

// The kinds of shard.
const (
	Control Kind = iota + 1
	Namespace
	Index

	kindCount = 4
)

type (
	// ID identifies a shard. A split keeps it for the left half.
	ID uint64
	// ReplicaID is a replica's Raft ID. It is never reused within a shard.
	ReplicaID uint64
	// Key routes an operation. All keys of a kind have one length, or else contain no NUL byte.
	Key string
)

// Replica is one member of a shard's Raft group.
type Replica struct {
	ID        ReplicaID
	Node      core.NodeID
	IsLearner bool
}

// Descriptor is a committed version of a shard's range and members. It is immutable.
type Descriptor struct {
	ID   ID
	Kind Kind
	// Start is inclusive and never changes. End is exclusive, or empty for no bound.
	Start      Key
	End        Key
	Generation uint64
	Replicas   []Replica
	// Origin is the entry of this shard's log that last changed Replicas, or zero.
	Origin Position
	// Outgoing and Incoming are zero unless the configuration is joint (joint.go).
	Outgoing ReplicaID
	Incoming ReplicaID
}

// Counters summarize a shard's contents. Their sum over all shards of a kind is exact; a split
// under load divides them approximately.
type Counters struct {
	// Rows measures the shard's size, for splits and merges.
	Rows int64
	// Items and Bytes are defined by the state machine.
	Items int64
	Bytes int64
}

// Position identifies a log entry.
type Position struct {
	Term  uint64
	Index uint64
}

// state is written in the same batch as the rows that it describes.
type state struct {
	Descriptor Descriptor
	// Next is the shard that starts at Descriptor.End.
	Next    ID
	Applied Position
	// Floor is the lowest epoch that a command may carry.
	Floor core.Epoch
	// ResultFloor and ExpiryFloor are the lowest unpruned partitions of the two result tables.
	ResultFloor uint64
	ExpiryFloor uint64
	// IsFrozen is set permanently once the shard waits to be merged into its left neighbor.
	IsFrozen bool
	Counters Counters

	// Self and Truncated differ between replicas.
	Self      ReplicaID
	Truncated Position

	// LoggedEpoch is the highest epoch of any applied entry. It is zero until the first of format 2.
	LoggedEpoch core.Epoch
	// LostAtSplit is ignored. Only formats 2 and 3 set it.
	LostAtSplit []core.NodeID
	Sum         datedSum
	// ExpiryGaps are the exceptions from ExpiryFloor, in order (expiry_gap.go). The slice is immutable.
	ExpiryGaps []expiryGap
	// OrderingTime is that of the last applied command (command_time.go).
	OrderingTime core.Timestamp
	// Version is the highest of any applied entry, or zero at core.Version4 (version.go).
	Version core.ClusterVersion
}

// datedSum is a shard's part of the sum of its kind (change_sum.go).
type datedSum struct {
	// Settled has the addends of the periods below FirstPeriod, and Recent those of each period from there.
	Settled     uint64
	FirstPeriod uint64
	Recent      [4]uint64
}

type sumReport struct {
	Start Key
	End   Key
	Sum   uint64
}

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

// proposal is the data of a normal entry: all the commands that were queued together.
type proposal struct {
	Time       core.Timestamp
	Operations []operation
	// Epoch is the leader's, or a higher one of Operations. It is zero in format 1.
	Epoch core.Epoch
	// IsSummed is false in formats 1 and 2.
	IsSummed bool
	// ClockLead is how far Time may be ahead of the clocks of a majority (command_time.go).
	ClockLead core.Timestamp
	// IsOrdered is false before format 4, in which Time may be that of one fast clock.
	IsOrdered bool
	// Version is the leader's active version, or zero if an earlier release proposed the entry.
	Version core.ClusterVersion
}

type operation struct {
	Code    uint8
	Key     Key
	Payload []byte `msg:",zerocopy"`
	Epoch   core.Epoch
	ID      core.CommandID
	Expires core.Timestamp

	// IsSpeculative occurs only in the logs of format 2. A command with the same ID and without this flag
	// replaces the rejection of one that has it.
	IsSpeculative bool

	AlternateExpires core.Timestamp
	IsResultQuery    bool
	MayMiss          bool
	MayBeRetry       bool
}

type result struct {
	Payload []byte
	Failure core.Failure
	// IsMisrouted means that the shard does not serve the key, and did nothing.
	IsMisrouted bool
	// IsProvisional marks the recorded rejection of a speculative command.
	IsProvisional bool
}

// signal marks a message that is not for Raft.
type signal uint8

const (
	signalWake         signal = iota + 1 // resume ticking at the normal rate
	signalNeedSnapshot                   // the recipient's log cannot bring the sender up to date
	signalCheckLeader                    // a router has missed a reply of the leader
)

// message is a Raft message or a signal, with what the sender knows of the shard.
type message struct {
	Shard      ID
	From       ReplicaID
	To         ReplicaID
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
}

// request carries operations with one code to a shard's leader. With none, it asks who leads.
type request struct {
	Kind       Kind
	Shard      ID
	Operations []operation
	// WitnessGeneration, if nonzero, asks for a termReport. It is that of the descriptor by which the
	// router counts a majority.
	WitnessGeneration uint64
	// Suspect, if nonzero, is a presumed leader that has not answered the router (failover.go).
	Suspect core.NodeID
	// CallerTime, if not nil, precedes the last check that the clients of Operations still wait (abandoned.go).
	CallerTime *writeTime
	// Origin is nil unless a Task sends the request (task_origin.go).
	Origin *taskOrigin
}

// taskOrigin identifies the shard whose leader runs a Task.
type taskOrigin struct {
	Kind       Kind
	Start      Key
	Generation uint64
}

type response struct {
	// Results is empty if the node does not lead the shard or lost its leadership meanwhile.
	Results []result
	Leader  core.NodeID
	// Descriptors cover the keys that were not served.
	Descriptors []Descriptor
	// Term, if not nil, means that Results are linearizable only if witnesses confirm it.
	Term *termReport
	// LeaderTerm is the term in which the replica knows Leader.
	LeaderTerm uint64
	// LeaderTime answers a request with a CallerTime.
	LeaderTime *writeTime
	// LikelyTime and LatestTime (clock.go) accompany the Results of a namespace shard.
	LikelyTime core.Timestamp
	LatestTime core.Timestamp
}

// writeTime is a time on a leader's monotonic clock. Only times with the same Origin are comparable.
type writeTime struct {
	// Origin is the leader's term, and the index of its last split or merge.
	Origin      Position
	Nanoseconds int64
}

// termReport is a voter's current term (witness.go).
type termReport struct {
	Replica ReplicaID
	Term    uint64
	Sender  rpc.Process
	Vector  []rpc.Process
}

type reportRequest struct {
	Shard ID
	// BootID, if not empty, is the Config.BootID of node Caller, which votes once it has the reports.
	Caller core.NodeID
	BootID string
}

// report is a node's answer in the recovery handshake.
type report struct {
	// Replica is zero if the node has no replica. Descriptor is then zero or comes from a tombstone.
	Replica    ReplicaID
	Descriptor Descriptor
	Term       uint64
	Last       Position
	// IsSettledLeader means that the sender leads and has no unapplied membership change.
	IsSettledLeader bool
	// Vector restores the incarnations that an old disk has forgotten.
	Vector []rpc.Process
}

type snapshotHeader struct {
	State state
}

type rawRow struct {
	Key   []byte
	Value []byte
}

// rowBatch is part of a snapshot. An empty one ends it.
type rowBatch struct {
	Rows []rawRow
}

// replicaChange is the context of a Raft configuration change.
type replicaChange struct {
	Generation uint64
	Replica    Replica
	IsRemoval  bool
	// Outgoing, if nonzero, is the voter that Replica replaces through a joint configuration.
	Outgoing ReplicaID
}

type splitRequest struct {
	Generation    uint64
	Right         ID
	RightCounters Counters
}

type freezeRequest struct {
	Shard ID
	// MaxIndex bounds the entries between the measurement of the shard's size and the freeze.
	MaxIndex uint64
}

type absorbRequest struct {
	Right state
	Rows  []rawRow
}

type pruneRequest struct {
	ResultFloor uint64
	ExpiryFloor uint64
	// KeepsGaps is false in formats 1 to 3.
	KeepsGaps bool
}

// expiryGap is the partitions of expiringResultTable from Start up to End, none of which has lost a result.
type expiryGap struct {
	Start uint64
	End   uint64
}

type forceRequest struct {
	Survivors []Replica
	// MinGeneration and Boundaries are zero before format 4. Boundaries is in key order.
	MinGeneration uint64
	Boundaries    []rangeBoundary
}

// rangeBoundary is the start of a range that a forced recovery continues from another source than the forced shard.
type rangeBoundary struct {
	Start Key
	// Shard is zero if the range gets a new shard.
	Shard      ID
	Generation uint64
}

// neighborRequest tells the shard that has Generation and ends at Start which shard follows it.
type neighborRequest struct {
	Generation uint64
	Start      Key
	Right      ID
}

// remnant describes the rows that a former replica has left in the range of State.Descriptor (remnant.go).
type remnant struct {
	State   state
	Setting []byte
	// Proposals holds the data of the log entries after State.Applied, through Last.
	Proposals [][]byte
	Last      Position
}

// rangeCopy is a replica or a remnant on Node, whose log ends at Last.
type rangeCopy struct {
	Node       core.NodeID
	Descriptor Descriptor
	Last       Position
	IsRemnant  bool
}

// Inventory is one node's input to a forced recovery.
type Inventory struct {
	Copies []rangeCopy
	// Owners holds the newest descriptors that the node knows for the first keys of Copies.
	Owners []Descriptor
	// Pending holds the descriptors that the replicas will have if the membership changes in their logs commit.
	Pending []Descriptor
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
	Keys Descriptor
	// SourceStart is the first key of the source.
	SourceStart Key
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
	Owners []Descriptor
	// Generation exceeds that of every known descriptor.
	Generation    uint64
	CreatesShards bool
}

type outboxAcknowledgement struct {
	ID [16]byte
	// Table is zero in format 1, which has only OutboxTable.
	Table uint8
}

// scanRequest bounds a scan by Pebble keys.
type scanRequest struct {
	Lower []byte
	Upper []byte
}

type scanResponse struct {
	Rows []rawRow
	// End is the end of the shard's range.
	End Key
}
