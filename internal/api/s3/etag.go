package s3

import (
	"encoding/hex"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// etagKey holds the ETag of an upload with Content-MD5, or of one whose parts all had that header.
	etagKey = "etag"
	// fingerprintETagSuffix follows the SHA-256 in the ETag of a file that was saved without an MD5.
	// s3cmd and the Java and .NET SDKs take any ETag without a dash for an MD5 (journal/s3-etag.md).
	fingerprintETagSuffix = "-1"
	emptyMD5              = "d41d8cd98f00b204e9800998ecf8427e"
)

// conditionHeaders hold entity tags.
var conditionHeaders = []string{"If-Match", "If-None-Match", "If-Range"}

// getETag returns the unquoted ETag. It depends only on the link, so it never changes for one file.
func getETag(file core.File) string {
	switch stored := file.Attributes.Metadata[etagKey]; {
	case stored != "":
		return stored
	case !file.MD5.IsZero():
		return hex.EncodeToString(file.MD5[:])
	case file.Size == 0:
		return emptyMD5
	}
	return file.Fingerprint.String() + fingerprintETagSuffix
}

func formatETag(file core.File) string { return `"` + getETag(file) + `"` }

// normalizeETags substitutes the fingerprint of file for the other ETags of its content in text.
// All name the same bytes, so the result is valid even if the path changes afterwards.
func normalizeETags(text string, file core.File) string {
	fingerprint := file.Fingerprint.String()
	text = strings.ReplaceAll(text, fingerprint+fingerprintETagSuffix, fingerprint)
	return strings.ReplaceAll(text, getETag(file), fingerprint)
}

// hasETag reports whether the quoted etag names the content of file.
func hasETag(file core.File, etag string) bool {
	return normalizeETags(etag, file) == api.FormatETag(file.Fingerprint)
}

// replaceETags applies normalizeETags to the conditional headers.
func replaceETags(header http.Header, file core.File) {
	for _, name := range conditionHeaders {
		for index, value := range header[name] {
			header[name][index] = normalizeETags(value, file)
		}
	}
}

// parsePrecondition reads the current file only if a condition has an ETag that is no fingerprint.
func (c *call) parsePrecondition() (core.Precondition, error) {
	header := c.request.Header
	needsFile := func(value string) bool {
		return value != "*" && len(strings.Trim(value, `"`)) != 2*len(core.Fingerprint{})
	}
	if slices.ContainsFunc(header["If-Match"], needsFile) || slices.ContainsFunc(header["If-None-Match"], needsFile) {
		switch file, err := c.Volume.Stat(c.ctx, c.path); {
		case err == nil:
			replaceETags(header, file)
		case !errors.Is(err, core.ErrNotFound):
			return core.Precondition{}, err
		}
	}
	return api.ParsePrecondition(header), nil
}

// refinePreconditionError reports a failed If-Match on an absent key as NoSuchKey, as S3 does.
func (c *call) refinePreconditionError(err error) error {
	if err != nil && classifyError(err) == preconditionFailed && c.request.Header["If-Match"] != nil {
		if _, statErr := c.Volume.Stat(c.ctx, c.path); errors.Is(statErr, core.ErrNotFound) {
			return statErr
		}
	}
	return err
}
