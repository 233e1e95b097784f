package core

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
)

//msgp:vartuple Location Content

// MaxFileSize is the size limit of one file, in bytes.
const MaxFileSize int64 = 1 << 40

// UnknownSize stands for the size of a body whose length was not declared.
const UnknownSize int64 = -1

// Fingerprint is the SHA-256 of a file's bytes. The zero value means "not declared".
type Fingerprint [32]byte

// EmptyFingerprint is the fingerprint of zero bytes. An empty file has no entry, ref or blob.
var EmptyFingerprint = Fingerprint(sha256.Sum256(nil))

// ParseFingerprint decodes 64 hexadecimal digits of either letter case.
func ParseFingerprint(text string) (Fingerprint, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != sha256.Size {
		return Fingerprint{}, fmt.Errorf("%w: SHA-256 %.80q is not 64 hexadecimal digits", ErrInvalid, text)
	}
	if Fingerprint(decoded).IsZero() {
		return Fingerprint{}, fmt.Errorf("%w: no content has the SHA-256 %s", ErrHashMismatch, text)
	}
	return Fingerprint(decoded), nil
}

func (f Fingerprint) String() string { return hex.EncodeToString(f[:]) }

// IsZero reports whether f is the zero value.
func (f Fingerprint) IsZero() bool { return f == Fingerprint{} }

// MD5 is the MD5 of a file's bytes, which S3 clients compare with their own. It never identifies
// content, and always comes from bytes that a node has read. The zero value means "not known".
type MD5 [16]byte

// IsZero reports whether m is the zero value.
func (m MD5) IsZero() bool { return m == MD5{} }

// Location names one replica or fragment: a blob on a node.
type Location struct {
	Node NodeID
	Blob BlobID
}

// SubtractLocations returns a new slice with those of locations that are not among removed.
func SubtractLocations(locations, removed []Location) []Location {
	isRemoved := func(location Location) bool { return slices.Contains(removed, location) }
	return slices.DeleteFunc(slices.Clone(locations), isRemoved)
}

// ListNodes returns the node of each of locations.
func ListNodes(locations []Location) []NodeID {
	nodes := make([]NodeID, len(locations))
	for index, location := range locations {
		nodes[index] = location.Node
	}
	return nodes
}

// Presence is a host's answer to whether it holds a blob.
type Presence uint8

// The values of Presence.
const (
	Unknown Presence = iota // no answer, also if another node has taken the host's address
	Present
	Missing // absent or corrupt
)

// Content describes a distinct byte sequence and where it is stored: in replicas, the canonical copy
// first, in the fragments of an encoding, or in both.
type Content struct {
	Fingerprint Fingerprint
	Size        int64
	Replicas    []Location
	MD5         MD5
	Encoding    *Encoding
}

// ListLocations returns the replicas of c, followed by its fragments. The caller must not modify them.
func (c Content) ListLocations() []Location {
	if c.Encoding == nil {
		return c.Replicas
	}
	return slices.Concat(c.Replicas, c.Encoding.Fragments)
}

// GetScheme returns the scheme of the encoding of c, or else that of its replicas.
func (c Content) GetScheme() Scheme {
	if c.Encoding == nil {
		return NewReplicaScheme(len(c.Replicas))
	}
	return c.Encoding.Scheme
}

// HasSameBlobs reports whether c and other list the same replicas and fragments, in the same order.
func (c Content) HasSameBlobs(other Content) bool {
	return slices.Equal(c.ListLocations(), other.ListLocations())
}
