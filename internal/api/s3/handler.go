// Package s3 adapts a volume to the path-style S3 API: bucket b and key k are the path "b/k".
//
// The handler keeps no state but caches of signing keys and checksums. Bucket markers and multipart uploads are
// hidden files of the volume, so successive requests may reach different nodes. A request for a
// feature that is not implemented is refused, never served without that feature.
package s3

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// statePrefix starts every hidden path of this package.
const statePrefix = core.HiddenPrefix + "s3/"

// Config holds the dependencies of the handler. All but ReadClusterTime are required.
type Config struct {
	Volume access.Volume
	Tokens auth.TokenSource
	Logger *slog.Logger
	// ReadClusterTime, if not nil, replaces the local clock for signatures and the IDs of uploads.
	ReadClusterTime core.WallClock
}

type handler struct {
	gate            *access.Gate
	logger          *slog.Logger
	readClusterTime core.WallClock
	verifier        *verifier
	checksums       *checksumCache
}

// NewHandler returns the S3 front end. It must receive request paths that were not cleaned.
func NewHandler(config Config) http.Handler {
	if config.ReadClusterTime == nil {
		config.ReadClusterTime = time.Now
	}
	return &handler{
		gate: access.NewGate(config.Volume, config.Tokens), logger: config.Logger, readClusterTime: config.ReadClusterTime,
		verifier: newVerifier(config.Tokens), checksums: newChecksumCache(),
	}
}

// call is one request and its response.
type call struct {
	*handler
	identity
	session *access.Session
	ctx     context.Context
	writer  http.ResponseWriter
	request *http.Request
	query   url.Values
	bucket  string
	key     string
	// path is "bucket/key", or "bucket/" in a request for a bucket.
	path core.Path
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c := &call{handler: h, ctx: r.Context(), writer: w, request: r}
	w.Header()["X-Amz-Request-Id"] = w.Header()[api.RequestIDHeader]
	c.continueEmptyBody()
	if err := c.serveRequest(); err != nil {
		c.writeError(err)
	}
}

// verifySignature judges a presigned URL by the cluster's time. A signed header may also be near the local time, because
// either can be wrong. The Date of the response is the time that agrees with the signature: an SDK signs its next
// attempt with it, and getIdempotency joins only attempts that are signed close together.
func (c *call) verifySignature() (identity, error) {
	if !c.query.Has("X-Amz-Algorithm") {
		verified, err := c.verifier.authenticateRequest(c.request, c.query, time.Now())
		if err == nil || classifyError(err) != requestTimeTooSkewed {
			return verified, err
		}
	}
	now := c.readClusterTime()
	verified, err := c.verifier.authenticateRequest(c.request, c.query, now)
	if err == nil {
		c.writer.Header().Set("Date", now.UTC().Format(http.TimeFormat))
	}
	return verified, err
}

// serveRequest returns an error only if no response was sent, as do the operations.
func (c *call) serveRequest() (err error) {
	if rawQuery := c.request.URL.RawQuery; rawQuery != "" {
		// A semicolon is data in S3, but url.ParseQuery refuses it as a former separator.
		rawQuery = strings.ReplaceAll(rawQuery, ";", "%3B")
		if c.query, err = url.ParseQuery(rawQuery); err != nil {
			return invalidArgument.errorf("query string: %v", err)
		}
	}
	if c.identity, err = c.verifySignature(); err != nil {
		return err
	}
	if c.session, err = c.gate.Admit(c.ctx, c.token); err != nil {
		return err
	}
	c.moveQueryHeaders()
	if err := c.parseResource(); err != nil {
		return err
	}
	selected, err := c.selectOperation()
	if err != nil {
		return err
	}
	api.RecordOperation(c.writer, selected.name)
	if err := c.authorizeOperation(selected); err != nil {
		return err
	}
	return selected.serve(c)
}

// moveQueryHeaders restores the x-amz-* headers that a presigned URL carries as parameters.
func (c *call) moveQueryHeaders() {
	for name, values := range c.query {
		headerName := http.CanonicalHeaderKey(name)
		if rest, ok := strings.CutPrefix(headerName, "x-amz-meta-"); ok { // an invalid name, which must not be ignored
			headerName = userMetadataPrefix + rest
		}
		if strings.HasPrefix(headerName, amzHeaderPrefix) {
			c.request.Header[headerName] = values
			delete(c.query, name)
		}
	}
}

func (c *call) parseResource() (err error) {
	resource := strings.TrimPrefix(c.request.URL.Path, "/")
	if resource == "" {
		return nil
	}
	if c.bucket, c.key, _ = strings.Cut(resource, "/"); c.bucket == "" {
		return invalidBucketName.errorf("the bucket name is empty")
	}
	if c.key == "" {
		resource = c.bucket + "/"
	}
	c.path, err = parsePath(resource)
	return err
}

func parsePath(text string) (core.Path, error) {
	path, err := core.ParsePath(text)
	if len(text) > core.MaxPathLength {
		return "", keyTooLong.errorf("bucket and key: %v", err)
	}
	return path, err
}

// authorizeOperation checks the resource in the URL, and opens its hidden paths.
func (c *call) authorizeOperation(selected *operation) error {
	err := c.session.OpenState(access.StateScope{
		Prefix: statePrefix, Owner: c.path, Grants: cmp.Or(selected.grant, auth.AllGrants),
		AcceptsPart: selected.level != objectLevel,
	})
	if err != nil && selected.grant == 0 {
		return accessDenied.errorf("token %s has no grant in the bucket %.80q", c.token.ID, c.bucket)
	}
	return err
}
