package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

//msgp:vartuple File Tree Attributes Precondition

// MaxAttributesSize limits a file's content type plus its metadata keys and values, in bytes.
const MaxAttributesSize = 8192

// Timestamp is a wall-clock time in milliseconds since 1970. Zero means "none".
type Timestamp int64

// NewTimestamp truncates t to a Timestamp.
func NewTimestamp(t time.Time) Timestamp { return Timestamp(t.UnixMilli()) }

// Time returns t in UTC.
func (t Timestamp) Time() time.Time { return time.UnixMilli(int64(t)).UTC() }

// Add returns the time duration after t.
func (t Timestamp) Add(duration time.Duration) Timestamp {
	return t + Timestamp(duration.Milliseconds())
}

// Attributes are the properties of a file that its writer chooses.
type Attributes struct {
	ContentType string
	// Metadata maps lower-case header names, such as "x-amz-meta-commit", to values.
	Metadata map[string]string
	// Expires, if nonzero, is the time after which the namespace deletes the file.
	Expires Timestamp
}

// File describes the content that a path names.
type File struct {
	Path        Path
	Fingerprint Fingerprint
	Size        int64
	// Ref is unique to the write that created this file, so it also serves as its version.
	Ref        RefID
	Modified   Timestamp
	Attributes Attributes
	// MD5 is set if it was known when the file was saved.
	MD5 MD5
	// IsTemporary excludes the file from the logical bytes. The namespace sets it on hidden files that
	// expire, such as multipart parts, whose bytes count once they become part of a file or an image.
	IsTemporary bool
	// LastRead is recorded only as Policy.NeedsReadRecord says, and with KeptUntil.
	LastRead Timestamp
	// Created is the input of GetCreated. Zero stands for Modified.
	Created Timestamp
	// LastWrite, if nonzero, is the time of a write that has left an earlier Modified.
	LastWrite Timestamp
	// IsFromTrash marks the result of a restore from the trash.
	IsFromTrash bool
	// RankTime is set only by the commands of Version4, in a file that was restored.
	RankTime Timestamp
	// HasCreation means that Created holds although LastWrite is set. Version4 set that for a restore too.
	HasCreation bool
	// Tree is nil unless the path names a directory tree. Fingerprint and Size are then those of its root node.
	Tree *Tree
	// ReplicaHint lists replicas that a small content had when the file was saved. It requires Version5. Listings omit it.
	ReplicaHint []Location
	// KeptUntil is the time before which no retention rule deletes the file. It requires Version5.
	KeptUntil Timestamp

	// Clock is that of the shard whose stat or listing has returned the file, or else nil.
	Clock *ShardClock `msg:"-"`
}

// Tree is what a link states about a directory tree. It requires Version5. See docs/internals/trees.md.
type Tree struct {
	// Group is the hidden key of the leases and child lists of the save. The next save of the path uses it too.
	Group                            Path
	TotalSize, EntryCount, FileCount int64
	Mark                             TreeMark
}

// TreeMark states what a save has verified of a subtree, and in which generation: a positive number that each forced
// recovery raises. It is void in any other generation, and so is the zero value. A stronger mark is greater.
type TreeMark uint64

// NewTreeMark returns the mark of a subtree in which each node has a child list. hasMargin means that each content in it
// has been listed with blobs that tolerate two failures.
func NewTreeMark(generation uint64, hasMargin bool) TreeMark {
	if hasMargin {
		return TreeMark(generation<<1 | 1)
	}
	return TreeMark(generation << 1)
}

// GetGeneration returns the first argument of NewTreeMark.
func (m TreeMark) GetGeneration() uint64 { return uint64(m >> 1) }

// HasSameContent compares the fingerprints. A tree differs from a file that has the bytes of its root node.
func (f *File) HasSameContent(other *File) bool {
	return f.Fingerprint == other.Fingerprint && (f.Tree == nil) == (other.Tree == nil)
}

// NeverCreated is the File.Created of a link that a restore has written at Version5.
const NeverCreated Timestamp = 1

// GetCreated returns RetentionItem.Created: the time of a client's first write since the path was absent or, for a
// hidden path, of its last.
func (f *File) GetCreated() Timestamp {
	mayBeRestored := f.LastWrite != 0 && !f.HasCreation || f.RankTime != 0 || f.IsFromTrash
	if mayBeRestored || f.Created == NeverCreated {
		return 0
	}
	return cmp.Or(f.Created, f.Modified)
}

// SetCreated sets the result of GetCreated. It requires Version5, and the final values of Modified and LastWrite.
func (f *File) SetCreated(created Timestamp) {
	f.Created, f.RankTime, f.HasCreation = cmp.Or(created, NeverCreated), 0, created != 0 && f.LastWrite != 0
	if created == f.Modified {
		f.Created = 0
	}
}

// GetLastWrite returns the time of the last write, restore or renewal, at which the file's age starts.
func (f *File) GetLastWrite() Timestamp { return max(f.Modified, f.LastWrite) }

// GetRetentionItem returns the times that a retention rule reads.
func (f *File) GetRetentionItem() RetentionItem {
	return RetentionItem{Created: f.GetCreated(), LastWrite: f.GetLastWrite(), LastRead: f.LastRead, KeptUntil: f.KeptUntil}
}

// GetLastUse returns the time of the file's write or of its last recorded read.
func (f *File) GetLastUse() Timestamp { return max(f.GetLastWrite(), f.LastRead) }

// GetLogicalSize returns the file's share of the logical bytes.
func (f *File) GetLogicalSize() int64 {
	if f.IsTemporary {
		return 0
	}
	return f.GetTotalSize()
}

// GetTotalSize returns the size that usage and quotas count: Size, or that of all files of a tree.
func (f *File) GetTotalSize() int64 {
	if f.Tree != nil {
		return f.Tree.TotalSize
	}
	return f.Size
}

// Precondition restricts an operation to some states of its path. The zero value always holds.
type Precondition struct {
	// MustExist is "If-Match: *".
	MustExist bool
	// MustNotExist is "If-None-Match: *".
	MustNotExist bool
	// Match, if not empty, requires a file with one of these fingerprints.
	Match []Fingerprint
	// NoneMatch rejects a file with one of these fingerprints.
	NoneMatch []Fingerprint
	// Ref, if nonzero, requires the file with this File.Ref.
	Ref RefID
	// MaxLastUse, if nonzero, rejects a file whose File.GetLastUse is later, and the delete of one before its
	// File.KeptUntil. Only retention sets it.
	MaxLastUse Timestamp
	// MatchETags and NoneMatchETags extend Match and NoneMatch by values of File.GetETag.
	MatchETags, NoneMatchETags []string
	// ReportsAbsence makes the failure for an absent path ErrNotFound.
	ReportsAbsence bool
	// ReadRef is Ref, but fails with ErrConflict. That is not recorded as the result of an idempotency key.
	ReadRef RefID
	// CopiedRef, if nonzero, rejects a file with another File.Ref with ErrFailedDependency.
	CopiedRef RefID
	// MinSize, if positive, requires a file of at least that size. It is checked last, and fails as ReadRef does.
	MinSize int64
}

// Check returns an error, by default ErrPrecondition, unless p holds for current, which is nil for an absent path.
// The error does not describe the content, which the caller may not be permitted to read.
func (p *Precondition) Check(current *File) error {
	err := p.checkVersion(current)
	if err == nil && p.MinSize > 0 && (current == nil || current.GetTotalSize() < p.MinSize) {
		return fmt.Errorf("%w: path no longer has a file of at least %d bytes", ErrConflict, p.MinSize)
	}
	return err
}

func (p *Precondition) checkVersion(current *File) error {
	hasRef, hasMatch := p.Ref != RefID{}, len(p.Match)+len(p.MatchETags) > 0
	switch {
	case p.ReadRef != RefID{} && (current == nil || current.Ref != p.ReadRef):
		return fmt.Errorf("%w: path changed after it was read", ErrConflict)
	case current == nil && !p.MustExist && !hasMatch && !hasRef:
	case current == nil && p.ReportsAbsence:
		return fmt.Errorf("%w: path does not exist", ErrNotFound)
	case current == nil:
		return fmt.Errorf("%w: path does not exist", ErrPrecondition)
	case p.CopiedRef != RefID{} && p.CopiedRef != current.Ref:
		return fmt.Errorf("%w: path was overwritten after it was copied", ErrFailedDependency)
	case hasRef && p.Ref != current.Ref:
		return fmt.Errorf("%w: path was overwritten", ErrPrecondition)
	case p.MaxLastUse != 0 && current.GetLastUse() > p.MaxLastUse:
		return fmt.Errorf("%w: path was used at %s", ErrPrecondition, current.GetLastUse().Time())
	case p.MustNotExist:
		return fmt.Errorf("%w: path exists", ErrPrecondition)
	case current.isNamedBy(p.NoneMatch, p.NoneMatchETags):
		return fmt.Errorf("%w: path has a content that If-None-Match names", ErrPrecondition)
	case hasMatch && !current.isNamedBy(p.Match, p.MatchETags):
		return fmt.Errorf("%w: path has a content that If-Match does not name", ErrPrecondition)
	}
	return nil
}

func (f *File) isNamedBy(fingerprints []Fingerprint, etags []string) bool {
	return slices.Contains(fingerprints, f.Fingerprint) || len(etags) > 0 && slices.Contains(etags, f.GetETag())
}
