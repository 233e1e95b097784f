// Package fsm is the API of the state machines that run on shards: typed commands and queries, and the rows that they
// read and write. It applies log entries, and knows nothing of Raft.
//
// Invariants:
//   - Every operation names one key, which is checked against the shard's range when applied.
//   - A command with an ID applies at most once, and its result is recorded (safety rules 3 and 11).
//   - A command whose epoch is below the floor never applies (safety rule 2).
package fsm

//go:generate go tool msgp -file format.go -o codec_gen.go -io=false -tests=false -unexported
