package client

import (
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"sync"
)

const hashBlockSize = 1 << 20

// hasher computes a SHA-256. After the first hashBlockSize bytes it hashes one block in the
// background while its caller reads the next. It needs no Close.
type hasher struct {
	digest    hash.Hash
	byteCount int64
	// filling collects the next block, and hashing belongs to the goroutine in background.
	filling, hashing []byte
	background       sync.WaitGroup
}

func newHasher() *hasher { return &hasher{digest: sha256.New()} }

func (h *hasher) Write(data []byte) (int, error) {
	if h.byteCount += int64(len(data)); h.byteCount <= hashBlockSize {
		return h.digest.Write(data)
	}
	if h.filling = append(h.filling, data...); len(h.filling) >= hashBlockSize {
		h.background.Wait()
		h.filling, h.hashing = h.hashing[:0], h.filling
		h.background.Go(func() { h.digest.Write(h.hashing) })
	}
	return len(data), nil
}

// formatSum returns the hash of all bytes written, in hexadecimal.
func (h *hasher) formatSum() string {
	h.background.Wait()
	h.digest.Write(h.filling)
	h.filling = nil
	return hex.EncodeToString(h.digest.Sum(nil))
}
