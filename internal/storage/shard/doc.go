// Package shard replicates key ranges with Raft. The namespace, the index and control are state
// machines on it.
//
// A node's Store holds all its replicas in one Pebble store. Each replica runs on one goroutine,
// which owns its Raft state and applies its entries without an fsync; one writer appends the logs
// of all replicas with one fsync per batch. A Router finds the leader for a key and retries.
//
// Invariants:
//   - Every operation names one key, which is checked against the shard's range when applied.
//   - The ranges of a node's replicas of one kind never overlap.
//   - For any key, each change of the descriptor that covers it raises the generation.
//   - A node keeps the rows of keys that it has given up until all their voters have them (remnant.go).
//   - A command with an ID applies at most once, and its result is recorded (safety rules 3 and 11).
//   - A command whose epoch is below the floor never applies (safety rule 2).
//   - After a start, a replica acknowledges nothing until its peers have bounded what it may have
//     forgotten (recovery.go).
//   - From then on, no quorum counts an earlier process of its node (incarnation.go).
package shard

//go:generate go tool msgp -file format.go -o codec_gen.go -io=false -tests=false -unexported
