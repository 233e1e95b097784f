package blob

import (
	"bytes"
	"cmp"
	"math"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

//go:generate go tool msgp -file types.go -o codec_gen.go -io=false -tests=false -unexported

//msgp:vartuple Key Usage record extentUsage diskTotals catalogState scrubCursor extentIndex indexEntry
//msgp:ignore Info AuditReport storedBlob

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
	Key Key
	// Size is the number of content bytes, or of a fragment's own bytes.
	Size int64
	// StoredSize is Size after compression.
	StoredSize int64
	// Epoch is the node's epoch when the blob was sealed, or UnknownEpoch.
	Epoch core.Epoch
	// Disk is zero for Config.Directory.
	Disk    disk.ID
	Pending bool
	Corrupt bool
	// Fragment marks a blob that Writer.SealFragment created.
	Fragment bool
	// AwaitsCompression means that StoredSize may still shrink.
	AwaitsCompression bool
}

// Usage holds the totals of a store.
type Usage struct {
	// ContentBytes is the stored size. It includes pending blobs and unsealed uploads.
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
	// SavedBytes is what ContentBytes would grow by without compression.
	SavedBytes int64
	// OfflineCount is the number of blobs on disks that are offline.
	OfflineCount int64
	// FinalCount is the number of blobs that do not await compression.
	FinalCount int64
}

// AuditReport counts the differences between the catalog and the files.
type AuditReport struct {
	MissingBlobs  int64
	CorruptBlobs  int64
	OrphanedFiles int64
	// UnmovedBlobs have yet to move to a disk, into an extent, or off a draining disk, and are not hot.
	UnmovedBlobs int64
	// UnerasedBytes were erased and still held disk blocks.
	UnerasedBytes int64
	// Examples describes the first few differences.
	Examples []string
}

// encodingFlags describes the stored form of a blob. Format 1 set no flag.
type encodingFlags uint8

const (
	flagCompressed encodingFlags = 1 << iota // at least one block is a zstd frame
	flagFinal                                // no block awaits compression
	flagFragment                             // the blocks verify against the digest in the header
	flagResident                             // the file never moves to one of Config.Disks

	knownFlags = flagCompressed | flagFinal | flagFragment | flagResident
)

func newEncodingFlags(isCompressed, isFinal bool) (flags encodingFlags) {
	if isCompressed {
		flags |= flagCompressed
	}
	if isFinal {
		flags |= flagFinal
	}
	return flags
}

func (f encodingFlags) has(flag encodingFlags) bool { return f&flag != 0 }

// record is the catalog row of a blob.
type record struct {
	// StoredSize excludes the header and the tables.
	StoredSize int64
	Epoch      core.Epoch
	Pending    bool
	Corrupt    bool
	// Extent is zero for a blob that has its own file.
	Extent uint64
	// Offset is the position of the first stored byte in the file.
	Offset   int64
	Encoding encodingFlags
	// SavedBytes is the number of content bytes less StoredSize, or the value of Writer.SetFragmentSaving.
	SavedBytes int64
	// Disk holds the file. It is zero for Config.Directory.
	Disk disk.ID
	// PackedSize is the size of a record that has a trailer, with its headers, tables and padding.
	PackedSize int64
}

// storedBlob is one copy of a blob.
type storedBlob struct {
	key Key
	record
}

func (r record) isInSegment() bool { return r.Extent != 0 && r.Disk == 0 }

func (r record) isInDiskExtent() bool { return r.Extent != 0 && r.Disk != 0 }

// getSpan returns the bytes of its extent that the record occupies.
func (r record) getSpan() disk.Span {
	return disk.Span{Offset: r.Offset - headerSize, Size: cmp.Or(r.PackedSize, headerSize+r.StoredSize)}
}

func (r record) getEnd() int64 { return r.getSpan().Offset + r.getSpan().Size }

func (r record) getRawSize() int64 {
	if r.Encoding.has(flagFragment) {
		return r.StoredSize
	}
	return r.StoredSize + r.SavedBytes
}

func (r record) getInfo(key Key) Info {
	return Info{
		Key: key, Size: r.getRawSize(), StoredSize: r.StoredSize, Epoch: r.Epoch, Disk: r.Disk,
		Pending: r.Pending, Corrupt: r.Corrupt, Fragment: r.Encoding.has(flagFragment),
		AwaitsCompression: r.awaitsCompression(),
	}
}

// extentUsage is the catalog row of an extent. All sizes include record headers.
type extentUsage struct {
	LiveBytes int64
	// GarbageBytes are neither live nor erased.
	GarbageBytes int64
	// QueuedBytes is the part of GarbageBytes that tableErasures locates. Only a compaction removes the rest.
	QueuedBytes int64
	// SlackBytes are erased and still allocated. HoleBytes are erased and deallocated.
	SlackBytes int64
	HoleBytes  int64
	// FinalBytes is the part of LiveBytes that does not await compression.
	FinalBytes int64

	// The remaining fields are zero for a segment.

	// Length is that of the file. Every change to the file lengthens it.
	Length int64
	// IsErasing means that the file may be one byte longer, and lack only records that this catalog has deleted.
	IsErasing bool
	IsIndexed bool
}

// matchesLength reports whether a file of length bytes is the one that the catalog describes.
func (u extentUsage) matchesLength(length int64) bool {
	return length == u.Length || u.IsErasing && length == u.Length+1
}

// extentIndex ends a closed extent on a disk, and lists the records that were live when it was closed.
type extentIndex struct {
	Entries []indexEntry
}

type indexEntry struct {
	Key Key
	Row record
}

// scrubCursor is the catalog row of the point after which the scrubber of a mount resumes.
type scrubCursor struct {
	// TableCount is the number of finished tables of files. The extents follow the last.
	TableCount int
	Key        Key
	Extent     uint64
}

// diskTotals is the catalog row of a disk that has blobs or garbage.
type diskTotals struct {
	BlobCount    int64
	ContentBytes int64
	GarbageBytes int64
}

// catalogState is the row that every catalog transaction rewrites.
type catalogState struct {
	Version   uint8
	BlockSize int
	// TailSegment and TailOffset are the log position up to which records are in the catalog.
	TailSegment uint64
	TailOffset  int64
	// Totals covers sealed blobs only. Its garbage and slack are those of the segments.
	Totals Usage
	// Unused was the cursor of the scrubber up to version 2.
	Unused Key
	// The catalog describes segments whose generation is in this inclusive range.
	MinGeneration uint64
	MaxGeneration uint64
	// NeedsRescan is set from the discovery that the catalog and the segments differ until they agree.
	NeedsRescan bool
	// HasFileRows means that tableFiles and tableResident are complete, which they were not up to version 2.
	HasFileRows bool
	// HasKeySums is the same for tableKeySums.
	HasKeySums bool
}
