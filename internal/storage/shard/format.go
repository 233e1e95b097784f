package shard

import "github.com/wutong-build/dedupvol/internal/core"

// This file declares everything that the package stores or sends.

//msgp:vartuple Replica Descriptor Counters Position KeyRange

// Kind names a key space and the state machine that runs on it.
type Kind uint8

// The kinds of shard.
const (
	Control Kind = iota + 1
	Namespace
	Index

	KindCount = 4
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
	// IsConfirmed means that the last change of Replicas kept the number of voters, so that no configuration with
	// another number can still form a quorum. It is false before version 5.
	IsConfirmed bool
	// StripedRanges are the parts of the range whose paths are stored in stripes, in order. They are empty before version 5.
	StripedRanges []KeyRange
}

// KeyRange holds the keys from Start up to, but not including, End.
type KeyRange struct {
	Start Key
	End   Key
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
