package s3

import (
	"maps"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	userMetadataPrefix = "X-Amz-Meta-"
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
		// The query of a presigned URL can supply any bytes.
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return attributes, invalidArgument.errorf("metadata %.80q is not a valid HTTP header", name)
		}
		if name == "Content-Encoding" {
			if value = removeChunkedEncoding(value); value == "" {
				continue
			}
		}
		setMetadata(&attributes, strings.ToLower(name), value)
		size += len(name) + len(value)
	}
	if size > maxMetadataSize {
		return attributes, metadataTooLarge.errorf("metadata of %d bytes exceeds the limit of %d",
			size, maxMetadataSize)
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
