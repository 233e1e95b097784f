package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

// defaultMinOverlapSize is the size from which the server can predict whether a content is new.
const defaultMinOverlapSize = 128 << 20

// pendingHash is a SHA-256 that is being computed. Its other fields are valid once done is closed.
type pendingHash struct {
	done chan struct{}
	contentHash
	err error
}

func hashSection(ctx context.Context, section *io.SectionReader, size int64) (contentHash, error) {
	hash := newHasher()
	_, err := copyBulk(hash, contextReader{ctx, io.NewSectionReader(section, 0, size)})
	return hash.computeHash(), err
}

// saveWhileHashing uploads body during the pass that hashes it, unless the server expects a duplicate. The
// error is then errHashRequired, and body has its hash.
func (c *Client) saveWhileHashing(
	ctx context.Context, body *putBody, result *SaveResult, newRequest func() *request,
) error {
	prefixHash, err := hashSection(ctx, body.section, wire.PrefixSize)
	if err != nil {
		return err
	}
	hash := &pendingHash{done: make(chan struct{})}
	var sentBytes atomic.Int64
	upload := newRequest()
	upload.header.Set(wire.PrefixChecksumHeader, prefixHash.sha256)
	upload.header.Set(wire.OffersProofHeader, "true")
	upload.header.Set(wire.SizeHeader, strconv.FormatInt(body.size, 10))
	upload.section, upload.trailingHash = body.section, hash
	upload.onProgress = func(offset int64) {
		if sentBytes.Store(offset); body.onProgress != nil {
			body.onProgress(offset)
		}
	}
	// Both requests have one idempotency key, and each its own record of unanswered attempts.
	link := newRequest()
	link.write = new(*upload.write)

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var linked *SaveResult
	var background sync.WaitGroup
	background.Go(func() {
		hash.contentHash, hash.err = hashSection(ctx, body.section, body.size)
		close(hash.done)
		// The prediction may be wrong, so an upload that is far behind the hash is worth a lookup.
		if offset := sentBytes.Load(); hash.err == nil && offset > 0 && offset < body.size/2 {
			link.declareLink(hash.sha256, body.size)
			if c.exchangeJSON(ctx, link, &linked) == nil {
				cancel()
			}
		}
	})
	err = c.exchangeJSON(ctx, upload, result)
	if !errors.Is(err, errHashRequired) {
		cancel()
	}
	background.Wait()
	upload.write.mayHaveApplied = upload.write.mayHaveApplied || link.write.mayHaveApplied
	switch {
	case linked != nil:
		*result = *linked
		return nil
	case err == nil && hash.err == nil && result.SHA256 != hash.sha256: // The server has ignored the trailer.
		err = fmt.Errorf("%w: saved SHA-256 %s, expected %s", ErrHashMismatch, result.SHA256, hash.sha256)
		return markOutcomeUnknown(err)
	case hash.err == nil:
		body.contentHash = hash.contentHash
	case errors.Is(err, errHashRequired):
		return hash.err
	}
	return err
}

// trailedBody is a request body that is followed by its hash, as an HTTP trailer.
type trailedBody struct {
	*uploadBody
	hash    *pendingHash
	trailer http.Header
}

func attachTrailingHash(message *http.Request, body *uploadBody, hash *pendingHash) {
	message.ContentLength, message.Trailer = -1, http.Header{wire.ChecksumHeader: nil}
	message.Body = trailedBody{uploadBody: body, hash: hash, trailer: message.Trailer}
}

func (b trailedBody) Read(buffer []byte) (int, error) {
	count, err := b.uploadBody.Read(buffer)
	if err != io.EOF { //nolint:errorlint // A wrapped io.EOF is a truncated input.
		return count, err
	}
	if <-b.hash.done; b.hash.err != nil {
		failure := sourceError{fmt.Errorf("hash input: %w", b.hash.err)}
		b.failure.Store(&failure)
		return count, failure
	}
	b.trailer.Set(wire.ChecksumHeader, b.hash.sha256)
	return count, io.EOF
}

// WriteTo makes net/http send large chunks.
func (b trailedBody) WriteTo(destination io.Writer) (int64, error) {
	return copyBulk(destination, struct{ io.Reader }{b})
}
