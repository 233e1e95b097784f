package core

import "encoding/hex"

const (
	// ETagKey is the metadata key of the S3 ETag of an upload with Content-MD5, or of one whose parts all had
	// that header.
	ETagKey = "etag"
	// FingerprintETagSuffix follows the SHA-256 in the S3 ETag of a file that was saved without an MD5.
	// s3cmd and the Java and .NET SDKs take any ETag without a dash for an MD5 (journal/s3-etag.md).
	FingerprintETagSuffix = "-1"

	emptyMD5 = "d41d8cd98f00b204e9800998ecf8427e"
)

// GetETag returns the unquoted S3 ETag. It depends only on the link, so it never changes for one file. Logged
// preconditions depend on it, so it is part of the disk format.
func (f *File) GetETag() string {
	switch stored := f.Attributes.Metadata[ETagKey]; {
	case stored != "":
		return stored
	case !f.MD5.IsZero():
		return hex.EncodeToString(f.MD5[:])
	case f.Size == 0:
		return emptyMD5
	}
	return f.Fingerprint.String() + FingerprintETagSuffix
}
