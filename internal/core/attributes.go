package core

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// DefaultContentType is the type of a file that was saved without one.
const DefaultContentType = "application/octet-stream"

// IsDigestKey reports whether key, of Attributes.Metadata, holds an S3 ETag or checksum. Those depend on how
// the bytes were uploaded, and the writer does not choose their values.
func IsDigestKey(key string) bool {
	return key == "etag" || strings.HasPrefix(key, "x-amz-checksum-")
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
