package wire

import (
	"net/http"
	"strings"
)

// ExtractMetadata returns the user metadata in header by lower-case name, or nil if there is none.
func ExtractMetadata(header http.Header) map[string]string {
	var metadata map[string]string
	for name, values := range header {
		if name, ok := strings.CutPrefix(name, MetadataPrefix); ok {
			if metadata == nil {
				metadata = map[string]string{}
			}
			metadata[strings.ToLower(name)] = strings.Join(values, ",")
		}
	}
	return metadata
}
