package routing

import (
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// This file declares everything that the package stores or sends.

//msgp:vartuple Request Operation TaskOrigin Response Result WriteTime TermReport WitnessChain

// Request carries operations with one code to a shard's leader. With none, it asks who leads.
type Request struct {
	Kind       shard.Kind
	Shard      shard.ID
	Operations []Operation
	// WitnessGeneration, if nonzero, asks for a termReport. It is that of the descriptor by which the
	// router counts a majority.
	WitnessGeneration uint64
	// Suspect, if nonzero, is a presumed leader that has not answered the router (failover.go).
	Suspect core.NodeID
	// CallerTime, if not nil, precedes the last check that the clients of Operations still wait (abandoned.go).
	// Without Operations, it only asks for Response.LeaderTime.
	CallerTime *WriteTime
	// Origin is nil unless a Task sends the request (task_origin.go).
	Origin *TaskOrigin
	// MaxDelay is how long the leader may gather further commands for the entry of Operations (delay.go).
	MaxDelay time.Duration
}

// Operation is one encoded command or query. Package fsm documents its fields, as those of Header.
type Operation struct {
	Code    uint8
	Key     shard.Key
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

// TaskOrigin identifies the shard whose leader runs a Task.
type TaskOrigin struct {
	Kind       shard.Kind
	Start      shard.Key
	Generation uint64
}

// Response answers a Request.
type Response struct {
	// Results is empty if the node does not lead the shard or lost its leadership meanwhile.
	Results []Result
	Leader  core.NodeID
	// Descriptors cover the keys that were not served.
	Descriptors []shard.Descriptor
	// Term, if not nil, means that Results are linearizable only if witnesses confirm it.
	Term *TermReport
	// LeaderTerm is the term in which the replica knows Leader.
	LeaderTerm uint64
	// LeaderTime answers a request with a CallerTime.
	LeaderTime *WriteTime
	// LikelyTime and LatestTime (clock.go) accompany the Results of a namespace shard.
	LikelyTime core.Timestamp
	LatestTime core.Timestamp
	// IsOverloaded means that the requests queue at the leader (window.go). It is false in version 4.
	IsOverloaded bool
	// IsHot asks the router to send reads to the followers (follower_read.go). It is false in version 4.
	IsHot bool
}

// Result is the outcome of an Operation.
type Result struct {
	Payload []byte
	Failure core.Failure
	// IsMisrouted means that the shard does not serve the key, and did nothing.
	IsMisrouted bool
	// IsProvisional marks the recorded rejection of a speculative command.
	IsProvisional bool
}

// WriteTime is a time on a leader's monotonic clock. Only times with the same Origin are comparable.
type WriteTime struct {
	// Origin is the leader's term, and the index of its last split or merge.
	Origin      shard.Position
	Nanoseconds int64
}

// TermReport is a voter's current term (witness.go).
type TermReport struct {
	Replica shard.ReplicaID
	Term    uint64
	Sender  rpc.Process
	Vector  []rpc.Process
}

// WitnessChain collects the terms of several voters for one query (witness_chain.go).
type WitnessChain struct {
	// Router awaits the chain under ID.
	Router core.NodeID
	ID     uint64
	Shard  shard.ID
	// Generation is Request.WitnessGeneration.
	Generation uint64
	// Remaining lists the witnesses after the receiver.
	Remaining []core.NodeID
	Reports   []TermReport
}
