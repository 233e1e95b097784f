package multiraft

import "sync/atomic"

// Work counts the operations that the replicas of a Store have performed since its start. Unlike CPU time, the
// counts do not depend on the machine.
type Work struct {
	// StateWrites counts the rows, deletions and applied states written to Pebble.
	StateWrites int64
	// LogWrites counts the log entries and hard states written to Pebble. A truncation later deletes each entry.
	LogWrites int64
	// PointReads counts the reads of one row from Pebble.
	PointReads int64
	// Proposals counts the log entries that were applied by a leader.
	Proposals int64
}

type workCounters struct {
	stateWrites, logWrites, pointReads, proposals atomic.Int64
}

// CountWork returns the current counts.
func (s *Store) CountWork() Work {
	return Work{
		StateWrites: s.work.stateWrites.Load(), LogWrites: s.work.logWrites.Load(),
		PointReads: s.work.pointReads.Load(), Proposals: s.work.proposals.Load(),
	}
}
