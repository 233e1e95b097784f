package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

// Manifest is an image manifest or an index. Digest has the form "sha256:HEX".
type Manifest struct {
	Digest    string
	MediaType string
	Data      []byte

	// Modified, if nonzero, makes PutManifest a restore. It is the modification time of the tags and of a manifest
	// that is not stored yet. For retention, their ages start with the call, and they do not count as created.
	Modified time.Time
	// KeepsExistingTags makes PutManifest fail with ErrPrecondition if one of its tags names another manifest.
	KeepsExistingTags bool
	// AbsentChildren are digests that an index may list although the repository lacks them.
	AbsentChildren []string
	// ReferrerMark restores the referrer_mark of a listing of images. It needs Modified.
	ReferrerMark string
}

// GetManifest is Get for the manifest that a tag or a digest names.
func (c *Client) GetManifest(ctx context.Context, repository, reference string) (*Reader, error) {
	route := formatRegistryRoute(repository, "manifests", reference)
	return c.openReader(ctx, route, route, &ReadOptions{})
}

// GetBlob is Get for a blob. One that the repository lacks is ErrContentMissing.
func (c *Client) GetBlob(ctx context.Context, repository, digest string) (*Reader, error) {
	route := formatRegistryRoute(repository, "blobs", digest)
	return c.openReader(ctx, route, route, &ReadOptions{})
}

// PutBlob adds a blob to a repository. It reads source, as Put does, only if the cluster needs the bytes.
func (c *Client) PutBlob(ctx context.Context, repository, digest string, source io.Reader) error {
	route := formatRegistryRoute(repository, "blobs", digest)
	_, err := c.sendRequest(ctx, &request{method: http.MethodHead, route: route, isLong: true, mayWait: true})
	if !errors.Is(err, ErrNotFound) {
		return wrapError("put", route, err)
	}
	body := putBody{contentHash: contentHash{sha256: digest}} // Only the server hashes the bytes.
	defer body.removeSpool()
	if err = body.loadSource(ctx, source); err == nil {
		err = c.sendRegistryWrite(ctx, &request{
			method: http.MethodPost,
			route:  formatRegistryRoute(repository, "blobs", "uploads/") + "?digest=" + url.QueryEscape(digest),
			data:   body.data, section: body.section,
		})
	}
	return wrapError("put", route, err)
}

// PutManifest stores a manifest and points tags at it. A blob or a child that the repository lacks is
// ErrContentMissing. The registry has no idempotency keys, so an abandoned attempt can still move the tags.
func (c *Client) PutManifest(ctx context.Context, repository string, manifest Manifest, tags ...string) error {
	route := formatRegistryRoute(repository, "manifests", manifest.Digest)
	header := http.Header{"Content-Type": {manifest.MediaType}}
	if !manifest.Modified.IsZero() {
		header.Set(wire.ModifiedHeader, manifest.Modified.Format(time.RFC3339Nano))
	}
	if manifest.ReferrerMark != "" {
		header.Set(wire.ReferrerMarkHeader, manifest.ReferrerMark)
	}
	if manifest.KeepsExistingTags {
		header.Set("If-None-Match", "*")
	}
	if len(manifest.AbsentChildren) > 0 {
		header.Set(wire.AbsentChildrenHeader, strings.Join(manifest.AbsentChildren, ","))
	}
	return wrapError("put", route, c.sendRegistryWrite(ctx, &request{
		method: http.MethodPut,
		route:  route + "?" + url.Values{"tag": tags}.Encode(),
		header: header,
		data:   manifest.Data,
	}))
}

func (c *Client) sendRegistryWrite(ctx context.Context, call *request) error {
	call.write, call.isLong, call.mayWait = &writeState{}, true, true
	return call.write.qualifyError(wire.Put, c.exchangeJSON(ctx, call, nil))
}

func formatRegistryRoute(repository, kind, reference string) string {
	return (&url.URL{Path: "/v2/" + repository + "/" + kind + "/" + reference}).EscapedPath()
}

// codesByRegistryCode translates the error codes of the OCI distribution API.
var codesByRegistryCode = map[string]string{
	"MANIFEST_UNKNOWN": "not_found", "BLOB_UNKNOWN": "content_missing", "MANIFEST_BLOB_UNKNOWN": "content_missing",
	"DENIED": "forbidden", "DIGEST_INVALID": "hash_mismatch",
}

// decodeRegistryError returns an empty Error unless body has the registry's format.
func decodeRegistryError(body []byte) *Error {
	var response struct {
		Errors []struct{ Code, Message, Detail string } // The Detail of a 5xx is its native code.
	}
	if json.Unmarshal(body, &response) != nil || len(response.Errors) == 0 {
		return &Error{}
	}
	first := response.Errors[0]
	return &Error{Code: cmp.Or(first.Detail, codesByRegistryCode[first.Code], first.Code), Message: first.Message}
}
