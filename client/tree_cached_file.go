package client

import (
	"fmt"
	"io"
	"sync"

	"github.com/zeebo/xxh3"
)

// checksumBlockSize is the unit in which a cachedFile is read.
const checksumBlockSize = 64 << 10

// cachedFile reads a content that was verified once, and that stays in the cache, where it can still be damaged. It
// compares each block with a checksum from that verification.
type cachedFile struct {
	*io.SectionReader
	cache       ContentCache
	fingerprint Fingerprint
	checksums   []uint64

	mutex  sync.Mutex
	source io.ReadSeekCloser
	// block has the verified bytes from blockOffset on, or is empty.
	block       []byte
	blockOffset int64
}

// verifyCached reads all of source, and returns nil unless it is the content of fingerprint.
func verifyCached(cache ContentCache, source io.ReadSeekCloser, fingerprint Fingerprint, size int64) *cachedFile {
	f := &cachedFile{cache: cache, fingerprint: fingerprint, source: source, block: make([]byte, 0, checksumBlockSize)}
	hash := newHasher()
	for offset := int64(0); offset < size; offset += checksumBlockSize {
		block := f.block[:min(checksumBlockSize, size-offset)]
		if _, err := io.ReadFull(source, block); err != nil {
			return nil
		}
		_, _ = hash.Write(block) // never fails
		f.checksums = append(f.checksums, xxh3.Hash(block))
	}
	if hash.formatSum() != fingerprint.String() {
		return nil
	}
	f.SectionReader = io.NewSectionReader(f, 0, size)
	return f
}

func (f *cachedFile) ReadAt(buffer []byte, offset int64) (count int, _ error) {
	if offset < 0 {
		return 0, fmt.Errorf("offset %d is negative", offset)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for count < len(buffer) {
		if offset >= f.Size() {
			return count, io.EOF
		}
		if err := f.loadBlock(offset - offset%checksumBlockSize); err != nil {
			f.cache.Remove(f.fingerprint)
			return count, fmt.Errorf("read the cached content %s at offset %d: %w", f.fingerprint, offset, err)
		}
		copiedCount := copy(buffer[count:], f.block[offset-f.blockOffset:])
		count, offset = count+copiedCount, offset+int64(copiedCount)
	}
	return count, nil
}

func (f *cachedFile) loadBlock(offset int64) error {
	if len(f.block) > 0 && f.blockOffset == offset {
		return nil
	}
	block := f.block[:min(checksumBlockSize, f.Size()-offset)]
	f.block = block[:0]
	if _, err := f.source.Seek(offset, io.SeekStart); err != nil {
		return err
	}
	if _, err := io.ReadFull(f.source, block); err != nil || xxh3.Hash(block) != f.checksums[offset/checksumBlockSize] {
		return fmt.Errorf("%w: it has changed or become unreadable since its verification", ErrHashMismatch)
	}
	f.block, f.blockOffset = block, offset
	return nil
}

func (f *cachedFile) Close() error { return f.source.Close() }
