package client

import (
	"crypto/sha256"
	"errors"
	"io"
)

// ContentCache holds files and nodes of trees by their SHA-256, and must be safe for concurrent use. It is not trusted:
// the client verifies what it reads, and removes what differs. No failure of the cache fails an operation.
type ContentCache interface {
	Open(fingerprint Fingerprint) (io.ReadSeekCloser, error)
	// Create may refuse any content.
	Create(fingerprint Fingerprint, size int64) (io.WriteCloser, error)
	Remove(fingerprint Fingerprint)
}

// readCached returns nil unless cache, which may be nil, has the content intact.
func readCached(cache ContentCache, fingerprint Fingerprint, size int64) []byte {
	if cache == nil {
		return nil
	}
	cached, err := cache.Open(fingerprint)
	if err != nil {
		return nil
	}
	defer cached.Close()
	data := make([]byte, size)
	if _, err := io.ReadFull(cached, data); err != nil || sha256.Sum256(data) != fingerprint {
		cache.Remove(fingerprint)
		return nil
	}
	return data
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
	hash := newHasher()
	_, err = copyBulk(hash, io.LimitReader(cached, size+1))
	if _, seekErr := cached.Seek(0, io.SeekStart); errors.Join(err, seekErr) != nil || hash.formatSum() != fingerprint.String() {
		_ = cached.Close()
		cache.Remove(fingerprint)
		return nil
	}
	return cached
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
	output io.WriteCloser
}

func (r cachingReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	_, _ = r.output.Write(buffer[:count]) // A partial content fails its verification.
	return count, err
}

func (r cachingReader) Close() error {
	_ = r.output.Close()
	return r.ReadCloser.Close()
}
