package native

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/text/encoding/charmap"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
)

// buildAttributes accepts only names and values that a read can return unchanged, in headers and in JSON.
func buildAttributes(contentType string, metadata map[string]string) (core.Attributes, error) {
	attributes := core.Attributes{ContentType: contentType}
	if !isHeaderText(contentType) {
		return attributes, fmt.Errorf("%w: content type %.80q is not a valid header value",
			core.ErrInvalid, contentType)
	}
	if len(metadata) > 0 {
		attributes.Metadata = make(map[string]string, len(metadata))
	}
	for name, value := range metadata {
		if !httpguts.ValidHeaderFieldName(name) || !isHeaderText(value) {
			return attributes, fmt.Errorf("%w: metadata %.80q: %.80q is not a valid header",
				core.ErrInvalid, name, value)
		}
		attributes.Metadata[access.UserMetadataPrefix+strings.ToLower(name)] = value
	}
	return attributes, nil
}

func isHeaderText(value string) bool {
	return httpguts.ValidHeaderFieldValue(value) && utf8.ValidString(value)
}

// extractUserMetadata is the inverse of buildAttributes. It omits the keys of other front ends.
func extractUserMetadata(attributes core.Attributes) map[string]string {
	if len(attributes.Metadata) == 0 {
		return nil
	}
	metadata := map[string]string{}
	for key, value := range attributes.Metadata {
		if name, ok := strings.CutPrefix(key, access.UserMetadataPrefix); ok {
			metadata[name] = decodeHeaderValue(value)
		}
	}
	return metadata
}

// decodeHeaderValue returns a stored value as UTF-8. S3 also accepts other bytes, which HTTP libraries send
// for ISO 8859-1, and which JSON would replace with U+FFFD.
func decodeHeaderValue(value string) string {
	if utf8.ValidString(value) {
		return value
	}
	decoded, _ := charmap.ISO8859_1.NewDecoder().String(value) // every byte is a character
	return decoded
}
