package s3

import (
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	userMetadataPrefix = "X-Amz-Meta-"
	// etagKey holds the unquoted, MD5-based ETag of a file that was uploaded with Content-MD5.
	// The ETag of any other file is its SHA-256 (journal/s3-etag.md).
	etagKey = "etag"
	// maxMetadataSize leaves room for checksums and the state of a multipart upload.
	maxMetadataSize = core.MaxAttributesSize - 1024
)

// storedHeaders are returned with an object, as are its content type and user metadata.
var storedHeaders = []string{"Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Expires"}

func parseAttributes(header http.Header) (core.Attributes, error) {
	attributes := core.Attributes{ContentType: header.Get("Content-Type")}
	size := len(attributes.ContentType)
	for name, values := range header {
		if !strings.HasPrefix(name, userMetadataPrefix) && !slices.Contains(storedHeaders, name) {
			continue
		}
		value := strings.Join(values, ",")
		if name == "Content-Encoding" {
			if value = removeChunkedEncoding(value); value == "" {
				continue
			}
		}
		setMetadata(&attributes, strings.ToLower(name), value)
		size += len(name) + len(value)
	}
	if size > maxMetadataSize {
		return attributes, metadataTooLarge.errorf("metadata of %d bytes exceeds the limit of %d", size, maxMetadataSize)
	}
	return attributes, nil
}

func removeChunkedEncoding(encodings string) string {
	isChunked := func(encoding string) bool { return strings.EqualFold(strings.TrimSpace(encoding), "aws-chunked") }
	return strings.TrimSpace(strings.Join(slices.DeleteFunc(strings.Split(encodings, ","), isChunked), ","))
}

func setMetadata(attributes *core.Attributes, key, value string) {
	if attributes.Metadata == nil {
		attributes.Metadata = map[string]string{}
	}
	attributes.Metadata[key] = value
}

func cloneAttributes(attributes core.Attributes) core.Attributes {
	attributes.Metadata = maps.Clone(attributes.Metadata)
	return attributes
}

func formatETag(file core.File) string {
	if etag, ok := file.Attributes.Metadata[etagKey]; ok {
		return `"` + etag + `"`
	}
	return api.FormatETag(file.Fingerprint)
}

// conditionHeaders hold entity tags.
var conditionHeaders = []string{"If-Match", "If-None-Match", "If-Range"}

// replaceETags substitutes the fingerprint of file for its MD5-based ETag in conditional headers.
// Both name the same bytes, so the result is valid even if the path changes afterwards.
func replaceETags(header http.Header, file core.File) {
	etag, ok := file.Attributes.Metadata[etagKey]
	if !ok {
		return
	}
	for _, name := range conditionHeaders {
		for index, value := range header[name] {
			header[name][index] = strings.ReplaceAll(value, etag, file.Fingerprint.String())
		}
	}
}

// resolveETags applies replaceETags to the request, if a condition may hold an MD5-based ETag.
func (c *call) resolveETags() error {
	mayBeMD5 := func(value string) bool {
		return value != "*" && len(strings.Trim(value, `"`)) != 2*len(core.Fingerprint{})
	}
	if !slices.ContainsFunc(conditionHeaders, func(name string) bool { return slices.ContainsFunc(c.request.Header[name], mayBeMD5) }) {
		return nil
	}
	file, err := c.Volume.Stat(c.ctx, c.path)
	replaceETags(c.request.Header, file)
	return ignoreNotFound(err)
}

func (c *call) parsePrecondition() (core.Precondition, error) {
	err := c.resolveETags()
	return api.ParsePrecondition(c.request.Header), err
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

func ignoreNotFound(err error) error {
	if errors.Is(err, core.ErrNotFound) {
		return nil
	}
	return err
}
