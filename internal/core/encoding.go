package core

import "fmt"

//msgp:vartuple Scheme Encoding

// Scheme is a way to store content redundantly: on DataCount+ParityCount hosts, of which any DataCount
// suffice to read it. With a DataCount of 1 the hosts hold replicas, otherwise Reed-Solomon fragments.
type Scheme struct {
	DataCount   int
	ParityCount int
}

// NewReplicaScheme returns the scheme of replicaCount whole copies.
func NewReplicaScheme(replicaCount int) Scheme {
	return Scheme{DataCount: 1, ParityCount: replicaCount - 1}
}

// IsCoded reports whether s has fragments instead of replicas.
func (s Scheme) IsCoded() bool { return s.DataCount > 1 }

// CountBlobs returns the number of replicas or fragments of s.
func (s Scheme) CountBlobs() int { return s.DataCount + s.ParityCount }

func (s Scheme) String() string {
	if s.IsCoded() {
		return fmt.Sprintf("rs(%d,%d)", s.DataCount, s.ParityCount)
	}
	return fmt.Sprintf("replicas(%d)", s.CountBlobs())
}

// Encoding is one erasure-coded copy of some content. It is immutable: a change makes a new value.
type Encoding struct {
	ID     EncodingID
	Scheme Scheme
	// StoredSize is the number of bytes that were coded, after compression.
	StoredSize int64
	// Fragments has one location for each fragment index, the data fragments first.
	Fragments []Location
	Format    StreamFormat
}

// StreamFormat is the arrangement of the bytes that an encoding has coded.
type StreamFormat uint8

// The values of StreamFormat.
const (
	// StreamFormat1 follows each block with its proof.
	StreamFormat1 StreamFormat = iota
	// StreamFormat2 has the proofs, and the checksums that verify ranges, in the table at its end. It needs Version5.
	StreamFormat2
)
