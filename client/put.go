package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

const (
	// maxSingleRequestSize is the size up to which sending the bytes costs about as much as the
	// extra round trip of a digest-first save.
	maxSingleRequestSize = 128 << 10
	// maxBufferedSize is the size up to which a body is copied to memory and hedged freely.
	maxBufferedSize = 1 << 20
)

// Put saves the rest of source at path. A large body is sent only if the cluster lacks its content;
// from 128 MiB on, a body that is likely to be new is sent while it is hashed.
// A source with Seek and ReadAt, such as a file, is read twice and must not change meanwhile; any
// other source of more than 1 MiB is spooled to a temporary file, so that an upload can be retried.
func (c *Client) Put(
	ctx context.Context, path string, source io.Reader, options *WriteOptions,
) (result SaveResult, err error) {
	var body putBody
	defer body.removeSpool()
	if options != nil {
		body.sha256, body.onProgress = options.SHA256, options.OnProgress
		body.needsVerification = options.SHA256 != "" && !options.TrustsSHA256
	}
	if err = body.loadSource(ctx, source); err == nil {
		err = c.runWrite(wire.Put, body.size, func(write *writeState) error {
			return c.saveBody(ctx, &body, &result, func() *request {
				call := write.newRequest(http.MethodPut, formatFileRoute(path), options)
				call.isLong = body.size > maxBufferedSize
				call.mayWait = call.isLong
				return call
			})
		})
	}
	if body.buffer != nil && !body.mayBeInUse {
		body.buffer.release()
	}
	return result, wrapError("put", path, err)
}

func (c *Client) saveBody(ctx context.Context, body *putBody, result *SaveResult, newRequest func() *request) error {
	if body.sha256 == "" && body.size >= c.minOverlapSize {
		if err := c.saveWhileHashing(ctx, body, result, newRequest); !errors.Is(err, errHashRequired) {
			return err
		}
	}
	// The server verifies an upload, but sees no bytes of a save by hash.
	if body.sha256 == "" || body.needsVerification && body.size > maxSingleRequestSize {
		if err := body.computeHash(ctx); err != nil {
			return err
		}
	}
	if body.size > maxSingleRequestSize {
		err := c.linkBody(ctx, body, result, newRequest)
		if !errors.Is(err, ErrForbidden) && !errors.Is(err, ErrContentMissing) {
			return err
		}
	}
	upload := newRequest()
	upload.header.Set(wire.ChecksumHeader, body.sha256)
	upload.data, upload.section, upload.onProgress = body.data, body.section, body.onProgress
	err := c.exchangeJSON(ctx, upload, result)
	// A node answers an upload with success only after it has received the whole body.
	body.mayBeInUse = body.mayBeInUse || err != nil || upload.attemptCount > 1
	return err
}

// linkBody saves body by hash. With a trusted hash, it reads body for a proof only if the token needs one.
func (c *Client) linkBody(ctx context.Context, body *putBody, result *SaveResult, newRequest func() *request) error {
	sendLink := func() error {
		link := newRequest()
		link.declareLink(body.sha256, body.size)
		if body.proof != nil {
			proof := wire.MaskProof(body.proof, c.secret, strings.ToLower(body.sha256))
			link.header.Set(wire.ProofHeader, base64.StdEncoding.EncodeToString(proof))
		}
		return c.exchangeJSON(ctx, link, result)
	}
	if body.proof != nil {
		return sendLink()
	}
	if !c.lacksLinkGrant.Load() {
		if err := sendLink(); !errors.Is(err, ErrForbidden) {
			return err
		}
	}
	if err := body.computeHash(ctx); err != nil {
		return err
	}
	err := sendLink()
	if err == nil || errors.Is(err, ErrContentMissing) {
		c.lacksLinkGrant.Store(true)
	}
	return err
}

// declareLink makes r a save by hash.
func (r *request) declareLink(sha256 string, size int64) {
	r.header.Set(wire.ChecksumHeader, sha256)
	r.header.Set(wire.DeployHeader, "true")
	r.header.Set(wire.SizeHeader, strconv.FormatInt(size, 10))
}

// putBody is input that can be read repeatedly: data up to maxBufferedSize, or else section.
type putBody struct {
	data    []byte
	section *io.SectionReader
	size    int64
	contentHash
	// needsVerification means that sha256 is declared, and not trusted.
	needsVerification bool

	spool      *os.File
	onProgress func(int64)
	// buffer holds data. mayBeInUse means that the transport may still read it for an abandoned attempt.
	buffer     *bodyBuffer
	mayBeInUse bool
}

// loadSource hashes source only if it has to copy it.
func (b *putBody) loadSource(ctx context.Context, source io.Reader) (err error) {
	size, section := measureSource(source)
	if size > maxBufferedSize {
		b.section, b.size = section, size
		return nil
	}
	hash := newHasher()
	source = contextReader{ctx, source}
	if b.sha256 == "" {
		source = io.TeeReader(source, hash)
		defer func() { b.contentHash = hash.computeHash() }()
	}
	// A small size is only a hint: files under /proc, for example, report zero.
	b.buffer = newBodyBuffer(size)
	b.size, err = b.buffer.ReadFrom(io.LimitReader(source, maxBufferedSize+1))
	if err != nil || b.size <= maxBufferedSize {
		b.data = b.buffer.Bytes()
		return err
	}
	if b.spool, err = os.CreateTemp("", "dedupvol-put-"); err != nil {
		return err
	}
	_ = os.Remove(b.spool.Name()) // A killed process then leaves nothing. Windows refuses until Close.
	b.size, err = io.Copy(b.spool, io.MultiReader(b.buffer, source))
	b.section = io.NewSectionReader(b.spool, 0, b.size)
	return err
}

// computeHash keeps a declared hash. It compares that with the bytes if b.needsVerification.
func (b *putBody) computeHash(ctx context.Context) error {
	section := cmp.Or(b.section, io.NewSectionReader(bytes.NewReader(b.data), 0, b.size))
	computed, err := hashSection(ctx, section, b.size)
	if err == nil && b.needsVerification && !strings.EqualFold(b.sha256, computed.sha256) {
		// This is the error with which the server refuses an upload of these bytes.
		return &Error{Status: http.StatusBadRequest, Code: "hash_mismatch", Message: fmt.Sprintf(
			"%v: the input has the SHA-256 %s, and not the declared %.64q", ErrHashMismatch, computed.sha256, b.sha256)}
	}
	b.sha256, b.proof = cmp.Or(b.sha256, computed.sha256), computed.proof
	return err
}

func (b *putBody) removeSpool() {
	if b.spool != nil {
		_ = b.spool.Close()
		_ = os.Remove(b.spool.Name())
	}
}

// measureSource returns the unread part of a source with random access, or else zero and nil.
func measureSource(source io.Reader) (int64, *io.SectionReader) {
	file, ok := source.(interface {
		io.Seeker
		io.ReaderAt
	})
	if !ok {
		return 0, nil
	}
	start, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return 0, nil
	}
	var end int64
	var content io.ReaderAt = file
	switch sized := source.(type) {
	case interface{ Size() int64 }:
		end = sized.Size()
	case interface{ Stat() (os.FileInfo, error) }:
		if info, err := sized.Stat(); err == nil && info.Mode().IsRegular() {
			end = info.Size()
			content = fixedSizeFile{file, sized.Stat, end}
		}
	}
	size := max(end-start, 0)
	return size, io.NewSectionReader(content, start, size)
}

// fixedSizeFile fails the read of its last byte if the file no longer has size bytes. No hash detects an append.
type fixedSizeFile struct {
	io.ReaderAt
	stat func() (os.FileInfo, error)
	size int64
}

func (f fixedSizeFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.ReaderAt.ReadAt(buffer, offset)
	if err != nil || offset+int64(count) == f.size {
		if info, statErr := f.stat(); statErr == nil && info.Size() != f.size {
			return 0, fmt.Errorf("the file's size has changed from %d to %d bytes", f.size, info.Size())
		}
	}
	return count, err
}

// contextReader lets a cancellation interrupt the hashing or spooling of a large input.
type contextReader struct {
	ctx    context.Context
	source io.Reader
}

func (r contextReader) Read(buffer []byte) (int, error) {
	if r.ctx.Err() != nil {
		return 0, context.Cause(r.ctx)
	}
	return r.source.Read(buffer)
}
