package core

//msgp:vartuple Space
//msgp:ignore BlobSize

// FreeSpaceSteps bounds the error of the free space in a Member: it is recorded again once it has changed by more than
// that fraction.
const FreeSpaceSteps = 16

// Space says where the free space of a node is.
type Space struct {
	// DataFreeBytes is the free space of the data directory, and DiskFreeBytes that of the active disk with the most.
	// Both exclude the reserve, and are zero if no disk has any.
	DataFreeBytes, DiskFreeBytes int64
	// IsReserveLow means that the rest of the data directory's reserve is needed for deletes and for a restart.
	IsReserveLow bool
}

// BlobSize describes the space that a blob needs.
type BlobSize struct {
	// StoredBytes is its size after compression.
	StoredBytes int64
	// IsSmall means that it belongs to small content, and so must be in the data directory.
	IsSmall bool
}

// Divide returns the size of each blob of scheme, if s is that of a replica.
func (s BlobSize) Divide(scheme Scheme) BlobSize {
	s.StoredBytes /= int64(scheme.DataCount)
	return s
}

// GetUsableBytes returns the size of the largest blob that m can store. A node that reports no capacity has no limit.
func (m *Member) GetUsableBytes(isSmall bool) int64 {
	switch {
	case m.CapacityBytes == 0:
		return 2 * MaxFileSize
	case m.Space.DiskFreeBytes == 0:
		return m.FreeBytes
	case isSmall:
		return m.Space.DataFreeBytes
	}
	return min(m.FreeBytes, max(m.Space.DataFreeBytes, m.Space.DiskFreeBytes))
}

// CanStore reports whether m has the space for a blob.
func (m *Member) CanStore(size BlobSize) bool {
	return m.GetUsableBytes(size.IsSmall) >= max(size.StoredBytes, 1)
}
