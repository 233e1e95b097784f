package client

import (
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
)

// ContentCache holds files and nodes of trees by their SHA-256, and must be safe for concurrent use. It is not trusted:
// the client verifies what it reads, and removes what differs. A failure of the cache fails an operation only if it
// strikes a large content between its verification and its use.
type ContentCache interface {
	Open(fingerprint Fingerprint) (io.ReadSeekCloser, error)
	// ReadFull fills data with the start of a content. Its error is fs.ErrNotExist for an absent one.
	ReadFull(fingerprint Fingerprint, data []byte) error
	// Create may refuse any content.
	Create(fingerprint Fingerprint, size int64) (io.WriteCloser, error)
	Remove(fingerprint Fingerprint)
}

// readCached fills data, and reports whether cache, which may be nil, has the content intact.
func readCached(cache ContentCache, fingerprint Fingerprint, data []byte) bool {
	if cache == nil {
		return false
	}
	err := cache.ReadFull(fingerprint, data)
	isIntact := err == nil && sha256.Sum256(data) == fingerprint
	if !isIntact && !errors.Is(err, fs.ErrNotExist) {
		cache.Remove(fingerprint)
	}
	return isIntact
}

// openCached is readCached for a large content. It verifies all bytes before it returns any.
func openCached(cache ContentCache, fingerprint Fingerprint, size int64) io.ReadCloser {
	if cache == nil {
		return nil
	}
	cached, err := cache.Open(fingerprint)
	if err != nil {
		return nil
	}
	verified := verifyCached(cache, cached, fingerprint, size)
	if verified == nil {
		_ = cached.Close()
		cache.Remove(fingerprint)
		return nil
	}
	return verified
}

func writeCached(cache ContentCache, fingerprint Fingerprint, data []byte) {
	if cache == nil {
		return
	}
	if output, err := cache.Create(fingerprint, int64(len(data))); err == nil {
		_, _ = output.Write(data) // A partial content fails its verification.
		_ = output.Close()
	}
}

// cachingReader copies what is read to output.
type cachingReader struct {
	io.ReadCloser
	// output is nil after Close.
	output io.WriteCloser
}

func (r *cachingReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	if r.output != nil {
		_, _ = r.output.Write(buffer[:count]) // A partial content fails its verification.
	}
	return count, err
}

func (r *cachingReader) Close() error {
	if r.output != nil {
		_ = r.output.Close()
	}
	r.output = nil
	return r.ReadCloser.Close()
}
