package core

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// DefaultContentType is the type of a file that was saved without one.
const DefaultContentType = "application/octet-stream"

const (
	// metadataEntryCost is the memory of a map entry beyond its text.
	metadataEntryCost = 128
	// MaxAttributesMemory bounds Attributes.EstimateMemory for user metadata, whose keys have at least 12 bytes.
	MaxAttributesMemory = MaxAttributesSize + metadataEntryCost*(MaxAttributesSize/12)
)

// The names of the user metadata in which `put -r` keeps a local file's permissions and modification time, and
// the directories that it has saved with the file.
const (
	FileModeName    = "file-mode"
	FileTimeName    = "file-mtime"
	FileParentsName = "file-parents"

	fileModeKey    = "x-amz-meta-" + FileModeName
	fileTimeKey    = "x-amz-meta-" + FileTimeName
	fileParentsKey = "x-amz-meta-" + FileParentsName
)

// IsDigestKey reports whether key, of Attributes.Metadata, holds an S3 ETag or checksum. Those depend on how
// the bytes were uploaded, and the writer does not choose their values.
func IsDigestKey(key string) bool {
	return key == ETagKey || strings.HasPrefix(key, "x-amz-checksum-")
}

// FindDifference returns the lower-case name of the first header in which a and other differ, or "" if they
// differ at most in digests and Expires.
func (a *Attributes) FindDifference(other *Attributes) string {
	if cmp.Or(a.ContentType, DefaultContentType) != cmp.Or(other.ContentType, DefaultContentType) {
		return "content-type"
	}
	keys := slices.AppendSeq(slices.Collect(maps.Keys(a.Metadata)), maps.Keys(other.Metadata))
	slices.Sort(keys)
	for _, key := range keys {
		value, hasValue := a.Metadata[key]
		otherValue, hasOtherValue := other.Metadata[key]
		if (value != otherValue || hasValue != hasOtherValue) && !IsDigestKey(key) {
			return key
		}
	}
	return ""
}

// FindConflict is FindDifference for a repeated save of an immutable file. The local time may differ, since a rebuild
// or a checkout changes it, and so may the root of the save. The permissions count only if both saves have stated them.
func (a *Attributes) FindConflict(other *Attributes) string {
	ignored := []string{fileTimeKey, fileParentsKey}
	if a.Metadata[fileModeKey] == "" || other.Metadata[fileModeKey] == "" {
		ignored = append(ignored, fileModeKey)
	}
	return a.omitKeys(ignored...).FindDifference(other.omitKeys(ignored...))
}

// IsEquivalent reports whether a and other differ at most in the local modification time, FileParentsName and Expires.
func (a *Attributes) IsEquivalent(other *Attributes) bool {
	return a.ContentType == other.ContentType && a.includesMetadata(other) && other.includesMetadata(a)
}

func (a *Attributes) includesMetadata(other *Attributes) bool {
	for key, expected := range other.Metadata {
		value, hasValue := a.Metadata[key]
		if (!hasValue || value != expected) && key != fileTimeKey && key != fileParentsKey {
			return false
		}
	}
	return true
}

func (a *Attributes) omitKeys(keys ...string) *Attributes {
	reduced := Attributes{ContentType: a.ContentType, Metadata: maps.Clone(a.Metadata)}
	for _, key := range keys {
		delete(reduced.Metadata, key)
	}
	return &reduced
}

// GetSize returns the number of bytes that MaxAttributesSize limits.
func (a *Attributes) GetSize() int {
	size := len(a.ContentType)
	for name, value := range a.Metadata {
		size += len(name) + len(value)
	}
	return size
}

// ValidateSize returns ErrInvalid if a exceeds MaxAttributesSize.
func (a *Attributes) ValidateSize() error {
	if size := a.GetSize(); size > MaxAttributesSize {
		return fmt.Errorf("%w: content type and metadata have %d bytes, the limit is %d",
			ErrInvalid, size, MaxAttributesSize)
	}
	return nil
}

// EstimateMemory returns the number of bytes that one decoded copy of a occupies.
func (a *Attributes) EstimateMemory() int64 {
	return int64(a.GetSize() + metadataEntryCost*len(a.Metadata))
}
