package core

import "bytes"

// placeholderPrefix starts the ID of a placeholder. A random ID has it with a probability of 2^-64.
const placeholderPrefix = "unsealed"

// NewPlaceholder returns the location of a fragment that node has failed to seal. An entry lists it like a blob
// that node has lost, until a repair replaces it.
func NewPlaceholder(node NodeID) Location {
	id := NewID[BlobID]()
	copy(id[:], placeholderPrefix)
	return Location{Node: node, Blob: id}
}

// IsPlaceholder reports whether l is a result of NewPlaceholder.
func (l Location) IsPlaceholder() bool { return bytes.HasPrefix(l.Blob[:], []byte(placeholderPrefix)) }
