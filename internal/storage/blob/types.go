package blob

import (
	"bytes"
	"cmp"
	"math"

	"github.com/wutong-build/dedupvol/internal/core"
)

//go:generate go tool msgp -file types.go -o codec_gen.go -io=false -tests=false -unexported

//msgp:vartuple Key Usage record segmentUsage catalogState
//msgp:ignore Info AuditReport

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

// UnknownEpoch is the epoch of an adopted blob: one that was found on the disk without a catalog row.
// No clock reaches it, so the blob stays pending until its owner has fenced all earlier commands.
const UnknownEpoch core.Epoch = math.MaxUint64

// Info describes a sealed blob.
type Info struct {
	Key  Key
	Size int64
	// Epoch is the node's epoch when the blob was sealed, or UnknownEpoch.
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
	// GarbageBytes is the size of the deleted records that are not erased yet.
	GarbageBytes  int64
	CapacityBytes int64
	// FreeBytes excludes the reserve.
	FreeBytes int64
	// SlackBytes is the space that erased records still occupy, as zeros in partly used disk blocks.
	SlackBytes int64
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

// segmentUsage is the catalog row of a segment. All sizes include record headers.
type segmentUsage struct {
	LiveBytes int64
	// GarbageBytes are neither live nor erased.
	GarbageBytes int64
	// QueuedBytes is the part of GarbageBytes that tableErasures locates. Only a compaction removes the rest.
	QueuedBytes int64
	// SlackBytes are erased and still allocated. HoleBytes are erased and deallocated.
	SlackBytes int64
	HoleBytes  int64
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
	// The catalog describes segments whose generation is in this inclusive range.
	MinGeneration uint64
	MaxGeneration uint64
	// NeedsRescan is set from the discovery that the catalog and the segments differ until they agree.
	NeedsRescan bool
}
