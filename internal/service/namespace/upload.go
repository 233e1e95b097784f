package namespace

import (
	"strconv"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
)

// Uploaded bytes that are not yet part of a file or an image are in temporary links with an upload mark. Those
// links sort by the path that they are for, so Usage.UploadBytes of a prefix is a sum over ranges.
const (
	// PartPrefix is followed by the path of an S3 object, and ChunkPrefix by "NAME:" of a repository. The upload
	// of a whole blob is in the repository's own range.
	PartPrefix  = core.HiddenPrefix + "s3/parts/"
	ChunkPrefix = core.RegistryPrefix + ":uploads/"
	// UploadIDSeparator ends the path of the S3 object in that of a part.
	UploadIDSeparator = "\x01"

	uploadMarkKey = "upload"
)

// FormatPartPrefix returns the prefix of the parts of all uploads of the S3 object at path.
func FormatPartPrefix(path core.Path) core.Path { return PartPrefix + path + UploadIDSeparator }

// SetUploadMark makes a temporary link with attributes count in Usage.UploadBytes.
func SetUploadMark(attributes *core.Attributes) {
	if attributes.Metadata == nil {
		attributes.Metadata = map[string]string{}
	}
	attributes.Metadata[uploadMarkKey] = "true"
}

// HasUploadMark reports whether file counts in Usage.UploadBytes.
func HasUploadMark(file *core.File) bool {
	return isTemporary(file.Path, &file.Attributes) && file.Attributes.Metadata[uploadMarkKey] != ""
}

// SetUploadSize is SetUploadMark for an empty link that counts as size bytes. It requires core.Version5.
func SetUploadSize(attributes *core.Attributes, size int64) {
	SetUploadMark(attributes)
	attributes.Metadata[uploadMarkKey] = strconv.FormatInt(size, 10)
}

// GetUploadSize returns the share of file in Usage.UploadBytes.
func GetUploadSize(file *core.File) int64 {
	if !HasUploadMark(file) {
		return 0
	}
	if size, err := strconv.ParseInt(file.Attributes.Metadata[uploadMarkKey], 10, 64); err == nil {
		return size
	}
	return file.Size
}

// listUploadRanges returns the ranges of the uploads for prefix that listCoveredRanges does not have.
func listUploadRanges(prefix core.Path) []keyRange {
	if prefix.IsHidden() {
		return nil
	}
	ranges := []keyRange{makePrefixRange(PartPrefix + prefix)}
	if prefix == "" || !mayCoverRepositories(prefix) {
		return ranges
	}
	ranges = append(ranges, makePrefixRange(ChunkPrefix+prefix))
	if name, isDirectory := strings.CutSuffix(string(prefix), "/"); isDirectory {
		ranges = append(ranges, makePrefixRange(ChunkPrefix+core.Path(name)+":"))
	}
	return ranges
}
