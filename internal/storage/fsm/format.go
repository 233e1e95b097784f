package fsm

import (
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// This file declares everything that the package stores or sends.

//msgp:vartuple State datedSum sumReport expiryGap Proposal RawRow PruneRequest outboxAcknowledgement scanRequest
//msgp:vartuple scanResponse FreezeRequest NeighborRequest Floors adoptRequest

// State is written in the same batch as the rows that it describes.
type State struct {
	Descriptor shard.Descriptor
	// Next is the shard that starts at Descriptor.End.
	Next    shard.ID
	Applied shard.Position
	// Floor is the lowest epoch that a command may carry.
	Floor core.Epoch
	// ResultFloor and ExpiryFloor are the lowest unpruned partitions of the two result tables.
	ResultFloor uint64
	ExpiryFloor uint64
	// IsFrozen is set permanently once the shard waits to be merged into its left neighbor.
	IsFrozen bool
	Counters shard.Counters

	// Self and Truncated differ between replicas.
	Self      shard.ReplicaID
	Truncated shard.Position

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
	Start shard.Key
	End   shard.Key
	Sum   uint64
}

// expiryGap is the partitions of expiringResultTable from Start up to End, none of which has lost a result.
type expiryGap struct {
	Start uint64
	End   uint64
}

// Proposal is the data of a normal entry: all the commands that were queued together.
type Proposal struct {
	Time       core.Timestamp
	Operations []routing.Operation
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
	// EarliestLag is how far the earliest time is before the ordering time, if that exceeds the clocks' tolerance.
	EarliestLag core.Timestamp
}

// RawRow is a Pebble key and its value.
type RawRow struct {
	Key   []byte
	Value []byte
}

// PruneRequest removes the results in the partitions below its floors.
type PruneRequest struct {
	ResultFloor uint64
	ExpiryFloor uint64
	// KeepsGaps is always set for the release of core.Version4, which alone reads it.
	KeepsGaps bool
	// ResultStart spares the results below it, of which the leader has found none. It is zero before core.Version5.
	ResultStart uint64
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
	Rows []RawRow
	// End is the end of the shard's range.
	End shard.Key
}

// FreezeRequest stops a shard before its merge.
type FreezeRequest struct {
	Shard shard.ID
	// MaxIndex bounds the entries between the measurement of the shard's size and the freeze.
	MaxIndex uint64
}

// NeighborRequest tells the shard that has Generation and ends at Start which shard follows it.
type NeighborRequest struct {
	Generation uint64
	Start      shard.Key
	Right      shard.ID
}

// Floors is the part of State by which a shard refuses old commands.
type Floors struct {
	Floor       core.Epoch
	ResultFloor uint64
	ExpiryFloor uint64
	ExpiryGaps  []expiryGap
}

// adoptRequest has the striped ranges that the survivors of a forced recovery know of.
type adoptRequest struct {
	Ranges []shard.KeyRange
}
