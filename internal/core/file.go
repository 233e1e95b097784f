package core

import (
	"fmt"
	"slices"
	"time"
)

//msgp:vartuple File Attributes Precondition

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
	// LastRead is recorded only under a Policy with IsSinceRead, and to its GetReadResolution.
	LastRead Timestamp
}

// GetLastUse returns the time of the file's write or of its last recorded read.
func (f *File) GetLastUse() Timestamp { return max(f.Modified, f.LastRead) }

// GetLogicalSize returns the file's share of the logical bytes.
func (f *File) GetLogicalSize() int64 {
	if f.IsTemporary {
		return 0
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
	// MaxLastUse, if nonzero, rejects a file whose File.GetLastUse is later.
	MaxLastUse Timestamp
}

// Check returns ErrPrecondition unless p holds for current, which is nil for an absent path.
func (p *Precondition) Check(current *File) error {
	hasRef := p.Ref != RefID{}
	switch {
	case current == nil:
		if p.MustExist || len(p.Match) > 0 || hasRef {
			return fmt.Errorf("%w: path does not exist", ErrPrecondition)
		}
	case hasRef && p.Ref != current.Ref:
		return fmt.Errorf("%w: path was overwritten", ErrPrecondition)
	case p.MaxLastUse != 0 && current.GetLastUse() > p.MaxLastUse:
		return fmt.Errorf("%w: path was used at %s", ErrPrecondition, current.GetLastUse().Time())
	case p.MustNotExist, slices.Contains(p.NoneMatch, current.Fingerprint),
		len(p.Match) > 0 && !slices.Contains(p.Match, current.Fingerprint):
		return fmt.Errorf("%w: path exists with SHA-256 %s", ErrPrecondition, current.Fingerprint)
	}
	return nil
}
