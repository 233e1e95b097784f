// Package multiraft hosts a node's replicas of all shards, and runs the tasks of their leaders.
//
// A node's Store holds all its replicas in one Pebble store. Each replica runs on one goroutine,
// which owns its Raft state and applies its entries without an fsync; one writer appends the logs
// of all replicas with one fsync per batch.
//
// Invariants:
//   - The ranges of a node's replicas of one kind never overlap.
//   - A node keeps the rows of keys that it has given up until all their voters have them (remnant.go).
//   - After a start, a replica acknowledges nothing until its peers have bounded what it may have
//     forgotten (recovery.go).
//   - From then on, no quorum counts an earlier process of its node (incarnation.go).
package multiraft

//go:generate go tool msgp -file format.go -o codec_gen.go -io=false -tests=false -unexported
