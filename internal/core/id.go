package core

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
)

// All IDs are random, because a restored disk would rewind a counter.
type (
	// ClusterID identifies a cluster. Zero means that the node has not joined one.
	ClusterID uint64
	// NodeID identifies one data directory: a node with an emptied disk has a new ID.
	NodeID uint64
	// BlobID identifies one stored copy of some content. It is never reused.
	BlobID [16]byte
	// EncodingID identifies one run of the encoder. Fragments of two runs cannot be combined.
	EncodingID [16]byte
	// RefID identifies one attempt to link a path to some content.
	RefID [16]byte
	// CommandID identifies a shard command across its retries.
	CommandID [16]byte
)

// NewID returns 128 random bits.
func NewID[ID ~[16]byte]() ID {
	var id [16]byte
	rand.Read(id[:])
	return id
}

// NewShortID returns a nonzero random number below 2^63.
func NewShortID[ID ~uint64]() ID {
	random := NewID[[16]byte]()
	return ID(max(binary.BigEndian.Uint64(random[:])>>1, 1))
}

func (id ClusterID) String() string  { return fmt.Sprintf("%016x", uint64(id)) }
func (id NodeID) String() string     { return fmt.Sprintf("%016x", uint64(id)) }
func (id BlobID) String() string     { return hex.EncodeToString(id[:]) }
func (id EncodingID) String() string { return hex.EncodeToString(id[:]) }
func (id RefID) String() string      { return hex.EncodeToString(id[:]) }

// ParseNodeID is the inverse of NodeID.String.
func ParseNodeID(text string) (NodeID, error) {
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != 16 {
		return 0, fmt.Errorf("%w: node ID %q is not 16 hexadecimal digits", ErrInvalid, text)
	}
	return NodeID(id), nil
}
