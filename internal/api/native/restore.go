package native

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

const contentTypeName = "content-type"

// restoredAttributes holds the values of wire.ModifiedHeader and wire.StoredHeadersHeader.
type restoredAttributes struct{ modified, headers string }

func (a restoredAttributes) amendTarget(target *volume.Target, token *auth.Token) error {
	if a == (restoredAttributes{}) {
		return nil
	}
	if err := a.amendTimes(target); err != nil {
		return err
	}
	headers, err := url.ParseQuery(a.headers)
	if err != nil {
		return fmt.Errorf("%w: %s: %w", core.ErrInvalid, wire.StoredHeadersHeader, err)
	}
	for name, values := range headers {
		if err := restoreHeader(target, token, strings.ToLower(name), values[0]); err != nil {
			return err
		}
	}
	return nil
}

// amendTimes accepts "MODIFIED", and "CREATED/MODIFIED[/RANK]". It needs no grant, because the age starts at the restore.
// Only the nodes of core.Version4 read the value of Created, and rank the file by it.
func (a restoredAttributes) amendTimes(target *volume.Target) error {
	if a.modified == "" {
		return nil
	}
	texts := strings.SplitN(a.modified, "/", 3)
	for index, text := range texts {
		parsed, err := time.Parse(time.RFC3339, text)
		if err != nil || core.NewTimestamp(parsed) <= 0 {
			return fmt.Errorf("%w: %s %.40q is not an RFC 3339 time after 1970",
				core.ErrInvalid, wire.ModifiedHeader, text)
		}
		if index <= 1 {
			target.Modified = core.NewTimestamp(parsed)
			target.Created = cmp.Or(target.Created, target.Modified)
		}
	}
	return nil
}

// restoreHeader accepts a value that is not UTF-8, as S3 does. Any name but that of the content type or of user
// metadata needs the admin grant, because it may be a checksum.
func restoreHeader(target *volume.Target, token *auth.Token, name, value string) error {
	if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
		return fmt.Errorf("%w: %s: %.80q is not a valid header", core.ErrInvalid, wire.StoredHeadersHeader, name)
	}
	if name == contentTypeName {
		target.Attributes.ContentType = value
		return nil
	}
	if !strings.HasPrefix(name, access.UserMetadataPrefix) {
		if err := token.Authorize(auth.Admin, target.Path); err != nil {
			return err
		}
	}
	if target.Attributes.Metadata == nil {
		target.Attributes.Metadata = map[string]string{}
	}
	target.Attributes.Metadata[name] = value
	return nil
}

// listLatin1Headers returns the sorted names of the headers whose values decodeHeaderValue converts.
func listLatin1Headers(attributes core.Attributes) (names []string) {
	if !utf8.ValidString(attributes.ContentType) {
		names = append(names, contentTypeName)
	}
	for name, value := range attributes.Metadata {
		if !utf8.ValidString(value) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// extractStoredHeaders returns the metadata that extractUserMetadata omits.
func extractStoredHeaders(attributes core.Attributes) (headers map[string]string) {
	for key, value := range attributes.Metadata {
		if strings.HasPrefix(key, access.UserMetadataPrefix) {
			continue
		}
		if headers == nil {
			headers = map[string]string{}
		}
		headers[key] = decodeHeaderValue(value)
	}
	return headers
}
