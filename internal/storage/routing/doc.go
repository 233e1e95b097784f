// Package routing is the client side of shards. A Router finds the leader for a key in a Map, sends operations to it,
// confirms linearizable reads with witnesses, and retries.
//
// A command that may have been received and has no answer fails with core.ErrOutcomeUnknown (safety rule 4).
package routing

//go:generate go tool msgp -file format.go -o codec_gen.go -io=false -tests=false -unexported
