package native

import (
	"fmt"
	"net/url"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// restoredAttributes holds the values of wire.ModifiedHeader and wire.StoredHeadersHeader.
type restoredAttributes struct{ modified, headers string }

// amendTarget needs the admin grant, because an old time hastens retention, and the headers include checksums.
func (a restoredAttributes) amendTarget(target *volume.Target, token *auth.Token) error {
	if a == (restoredAttributes{}) {
		return nil
	}
	if err := token.Authorize(auth.Admin, target.Path); err != nil {
		return err
	}
	if a.modified != "" {
		modified, err := time.Parse(time.RFC3339, a.modified)
		if target.Modified = core.NewTimestamp(modified); err != nil || target.Modified <= 0 {
			return fmt.Errorf("%w: %s %.40q is not an RFC 3339 time after 1970",
				core.ErrInvalid, wire.ModifiedHeader, a.modified)
		}
	}
	headers, err := url.ParseQuery(a.headers)
	if err != nil {
		return fmt.Errorf("%w: %s: %w", core.ErrInvalid, wire.StoredHeadersHeader, err)
	}
	for name, values := range headers {
		if !httpguts.ValidHeaderFieldName(name) || !isHeaderText(values[0]) {
			return fmt.Errorf("%w: %s: %.80q is not a valid header", core.ErrInvalid, wire.StoredHeadersHeader, name)
		}
		if target.Attributes.Metadata == nil {
			target.Attributes.Metadata = map[string]string{}
		}
		target.Attributes.Metadata[strings.ToLower(name)] = values[0]
	}
	return nil
}

// extractStoredHeaders returns the metadata that extractUserMetadata omits.
func extractStoredHeaders(attributes core.Attributes) (headers map[string]string) {
	for key, value := range attributes.Metadata {
		if strings.HasPrefix(key, storedMetadataPrefix) {
			continue
		}
		if headers == nil {
			headers = map[string]string{}
		}
		headers[key] = decodeHeaderValue(value)
	}
	return headers
}
