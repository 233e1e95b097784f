package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

const (
	// The lifetime of an idempotency key is minKeyLifetime plus the upload time at minUploadRate.
	// The namespace keeps the result of a write for that long.
	minKeyLifetime = 2 * time.Minute
	maxKeyLifetime = 6 * 24 * time.Hour
	minUploadRate  = 8 << 10 // bytes per second, for one of many requests that share a slow link
	maxKeyCount    = 3
)

// WriteOptions holds the optional parameters of a write. A nil pointer means the zero value.
type WriteOptions struct {
	ContentType string
	// Metadata names are case-insensitive and are returned in lower case.
	Metadata map[string]string
	// Modified, unless zero, restores that field of a File. The save then does not count as a creation for retention.
	Modified time.Time
	// Created restores that field of a File for the nodes of cluster version 4, which rank by it. It needs Modified.
	Created time.Time
	// Headers restores that field of a File, and needs the admin grant.
	Headers map[string]string
	// IfMatch requires that the path has this SHA-256, or for "*" that it exists.
	IfMatch string
	// IfNoneMatch requires that the path lacks this SHA-256, or for "*" that it does not exist.
	IfNoneMatch string
	// SHA256, if not empty, is the expected hash of the input. A save of other bytes fails with ErrHashMismatch.
	SHA256 string
	// TrustsSHA256 spares Put a pass over its input. If the cluster has the content that SHA256 names, Put may then
	// save that as Link does, whatever the input is. Bytes that are sent are still verified.
	TrustsSHA256 bool
	// OnProgress, if not nil, receives the offset that an upload of more than 1 MiB has reached.
	// Calls may be concurrent, and a retry starts again at zero.
	OnProgress func(offset int64)
}

// SaveResult describes a file that is durable on two hosts.
type SaveResult struct {
	File
	// Deduplicated means that the content was already stored. Without the link grant, it is false after an upload.
	Deduplicated bool `json:"deduplicated"`
}

// Link saves stored content at path by its hexadecimal SHA-256, waiting for an upload of it that is
// in progress. After ErrContentMissing, other savers briefly wait for the caller's Put.
func (c *Client) Link(ctx context.Context, path, sha256 string, options *WriteOptions) (result SaveResult, err error) {
	err = c.runWrite(wire.Link, 0, func(write *writeState) error {
		call := write.newRequest(http.MethodPut, formatFileRoute(path), options)
		call.header.Set(wire.ChecksumHeader, sha256)
		call.header.Set(wire.DeployHeader, "true")
		call.isLong, call.mayWait = true, true
		return c.exchangeJSON(ctx, call, &result)
	})
	return result, wrapError("link", path, err)
}

// Copy saves the content of source at path and moves no bytes. The content type and the metadata
// are those of source, each unless options sets it.
func (c *Client) Copy(ctx context.Context, source, path string, options *WriteOptions) (result SaveResult, err error) {
	err = c.runWrite(wire.Copy, 0, func(write *writeState) error {
		call := write.newRequest(http.MethodPut, formatFileRoute(path), options)
		call.header.Set(wire.CopySourceHeader, url.PathEscape(source))
		return c.exchangeJSON(ctx, call, &result)
	})
	return result, wrapError("copy", source, err)
}

// Delete removes path, or returns ErrNotFound.
func (c *Client) Delete(ctx context.Context, path string, options *WriteOptions) error {
	return wrapError("delete", path, c.runWrite(wire.Delete, 0, func(write *writeState) error {
		return c.exchangeJSON(ctx, write.newRequest(http.MethodDelete, formatFileRoute(path), options), nil)
	}))
}

// writeState is shared by all requests and attempts of one write.
type writeState struct {
	key, expires string
	// mayHaveApplied records that some attempt ended without a definite answer.
	mayHaveApplied bool
}

// runWrite calls send with a new idempotency key. If the cluster refuses the key's expiry, because
// of clock skew or a long wait, and no attempt can have applied, it starts again with another key.
func (c *Client) runWrite(kind string, size int64, send func(*writeState) error) error {
	lifetime := max(minKeyLifetime, 2*c.retryTimeout) + time.Duration(size/minUploadRate)*time.Second
	for keyCount := 1; ; keyCount++ {
		expires := time.Now().Add(time.Duration(c.clockOffset.Load()) + min(lifetime, maxKeyLifetime))
		write := &writeState{key: rand.Text(), expires: strconv.FormatInt(expires.Unix(), 10)}
		err := write.qualifyError(kind, send(write))
		if !errors.Is(err, errKeyExpired) || write.mayHaveApplied || keyCount == maxKeyCount {
			return err
		}
		lifetime *= 8
	}
}

// qualifyError marks err as an unknown outcome if another attempt may have applied, unless err is
// the result that the namespace recorded for all attempts.
func (w *writeState) qualifyError(kind string, err error) error {
	if err == nil || !w.mayHaveApplied || errors.Is(err, ErrPrecondition) ||
		kind == wire.Delete && errors.Is(err, ErrNotFound) {
		return err
	}
	return markOutcomeUnknown(err)
}

func markOutcomeUnknown(err error) error {
	if errors.Is(err, ErrOutcomeUnknown) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
}

// keyHeader is not in canonical form, or net/http would replay requests and hide failed attempts.
var keyHeader = strings.ToLower(wire.KeyHeader)

func (w *writeState) newRequest(method, route string, options *WriteOptions) *request {
	header := http.Header{keyHeader: {w.key}, wire.KeyExpiresHeader: {w.expires}}
	if options != nil {
		if options.ContentType != "" {
			header.Set("Content-Type", options.ContentType)
		}
		setCondition(header, "If-Match", options.IfMatch)
		setCondition(header, "If-None-Match", options.IfNoneMatch)
		for name, value := range options.Metadata {
			header.Set(wire.MetadataPrefix+name, value)
		}
		setRestoredAttributes(header, options)
	}
	return &request{method: method, route: route, header: header, write: w}
}

func setRestoredAttributes(header http.Header, options *WriteOptions) {
	modified, headers := formatRestoredAttributes(options)
	if modified != "" {
		header.Set(wire.ModifiedHeader, modified)
	}
	if headers != "" {
		header.Set(wire.StoredHeadersHeader, headers)
	}
}

func formatRestoredAttributes(options *WriteOptions) (modified, headers string) {
	if !options.Modified.IsZero() {
		modified = options.Modified.Format(time.RFC3339Nano)
	}
	if !options.Created.IsZero() {
		modified = options.Created.Format(time.RFC3339Nano) + "/" + modified
	}
	stored := url.Values{}
	for name, value := range options.Headers {
		stored.Set(name, value)
	}
	return modified, stored.Encode()
}

func setCondition(header http.Header, name, sha256 string) {
	if sha256 == "*" {
		header.Set(name, sha256)
	} else if sha256 != "" {
		header.Set(name, `"`+sha256+`"`)
	}
}

func formatFileRoute(path string) string {
	return (&url.URL{Path: wire.FilesRoute + "/" + path}).EscapedPath()
}

func wrapError(operation, path string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %.1024q: %w", operation, path, err)
}
