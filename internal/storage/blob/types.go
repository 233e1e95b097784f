package blob

import (
	"bytes"
	"cmp"

	"github.com/wutong-build/dedupvol/internal/core"
)

//go:generate go tool msgp -file types.go -o codec_gen.go -io=false -tests=false -unexported

//msgp:vartuple Key Info Usage AuditReport record segmentUsage catalogState

// Key identifies a blob. The catalog is ordered by Key, so it can be merge-joined with the index.
type Key struct {
	Fingerprint core.Fingerprint
	ID          core.BlobID
}

// Compare orders keys by fingerprint, then by ID.
func (k Key) Compare(other Key) int {
	return cmp.Or(bytes.Compare(k.Fingerprint[:], other.Fingerprint[:]), bytes.Compare(k.ID[:], other.ID[:]))
}

func (k Key) String() string { return k.Fingerprint.String() + "-" + k.ID.String() }

// Info describes a sealed blob.
type Info struct {
	Key  Key
	Size int64
	// Epoch is the node's epoch when the blob was sealed.
	Epoch   core.Epoch
	Pending bool
	Corrupt bool
}

// Usage holds the totals of a store.
type Usage struct {
	// ContentBytes includes pending blobs and unsealed uploads.
	ContentBytes int64
	BlobCount    int64
	PendingCount int64
	CorruptCount int64
	// UploadCount is the number of open Writers.
	UploadCount int64
	// GarbageBytes is the size of the deleted records that segments still hold.
	GarbageBytes  int64
	CapacityBytes int64
	// FreeBytes excludes the reserve.
	FreeBytes int64
}

// AuditReport counts the differences between the catalog and the files.
type AuditReport struct {
	MissingBlobs  int64
	CorruptBlobs  int64
	OrphanedFiles int64
	// Examples describes the first few differences.
	Examples []string
}

// record is the catalog row of a blob.
type record struct {
	Size    int64
	Epoch   core.Epoch
	Pending bool
	Corrupt bool
	// Segment is zero for a blob that has its own file.
	Segment uint64
	// Offset is the position of the first content byte in the file.
	Offset   int64
	Encoding uint8
}

// segmentUsage is the catalog row of a segment. Both sizes include record headers.
type segmentUsage struct {
	LiveBytes    int64
	GarbageBytes int64
}

// catalogState is the row that every catalog transaction rewrites.
type catalogState struct {
	Version   uint8
	BlockSize int
	// TailSegment and TailOffset are the log position up to which records are in the catalog.
	TailSegment uint64
	TailOffset  int64
	// Totals covers sealed blobs only.
	Totals Usage
	// ScrubCursor is the key after which the scrubber resumes.
	ScrubCursor Key
}
