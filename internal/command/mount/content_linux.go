package mount

import (
	"bytes"
	"io"
	"os"
	"slices"

	"github.com/wutong-build/dedupvol/client"
)

// A large file is read in chunks until 1/wholeFileDivisor of it was downloaded, and then whole. That bounds the bytes
// that are downloaded twice, and lets the cache, the prefetch list and the client's own hash cover a file that jobs use.
const (
	chunkSize        = 1 << 20
	wholeFileDivisor = 8
	// minChunkedSize gives a file at least two chunks, for its header and its trailer.
	minChunkedSize = 2 * wholeFileDivisor * chunkSize
	// maxKeptChunkCount serves the kernel's reads within a chunk. It caches the pages itself.
	maxKeptChunkCount = 4
)

type chunk struct {
	offset int64
	data   []byte
}

// readAt fills buffer from offset. It repeats a download that has failed for an earlier read.
func (e *entry) readAt(buffer []byte, offset int64) error {
	if e.prefetched != nil {
		<-e.prefetched
	}
	e.mutex.Lock()
	remaining, err := e.readChunks(buffer, offset)
	if err == nil && len(remaining) > 0 && e.content == nil {
		e.wasRead.Store(true)
		e.content, err = e.loadContent()
	}
	content := e.content
	e.mutex.Unlock()
	if err == nil && len(remaining) > 0 {
		start := offset + int64(len(buffer)-len(remaining))
		_, err = io.ReadFull(io.NewSectionReader(content, start, int64(len(remaining))), remaining)
	}
	return err
}

// readChunks returns the end of buffer that needs the whole file. It requires e.mutex.
func (e *entry) readChunks(buffer []byte, offset int64) (remaining []byte, _ error) {
	for len(buffer) > 0 && e.content == nil && e.Size >= minChunkedSize {
		start := offset - offset%chunkSize
		index := slices.IndexFunc(e.chunks, func(kept chunk) bool { return kept.offset == start })
		if index < 0 {
			if e.chunkCount*chunkSize >= e.Size/wholeFileDivisor || e.mount.source.IsCached(*e.TreeMember) {
				break
			}
			data, err := e.mount.source.ReadRange(e.mount.ctx, *e.TreeMember, start, min(chunkSize, e.Size-start))
			if err != nil {
				return nil, err
			}
			e.chunks = slices.Insert(e.chunks[:min(len(e.chunks), maxKeptChunkCount-1)], 0, chunk{start, data})
			index, e.chunkCount = 0, e.chunkCount+1
		}
		count := copy(buffer, e.chunks[index].data[offset-start:])
		buffer, offset = buffer[count:], offset+int64(count)
	}
	return buffer, nil
}

func (e *entry) loadContent() (io.ReaderAt, error) {
	reader, err := e.mount.source.OpenFile(e.mount.ctx, *e.TreeMember)
	if err != nil {
		return nil, err
	}
	if cached, isCached := reader.(io.ReaderAt); isCached {
		return cached, nil
	}
	defer reader.Close()
	if e.Size <= client.MaxBatchFileSize {
		data := make([]byte, e.Size)
		if _, err := io.ReadFull(reader, data); err != nil {
			return nil, err
		}
		return bytes.NewReader(data), nil
	}
	spool, err := os.CreateTemp("", "dedupvol-mount-")
	if err != nil {
		return nil, err
	}
	if err = os.Remove(spool.Name()); err == nil {
		_, err = io.Copy(spool, reader)
	}
	if err != nil {
		_ = spool.Close()
		return nil, err
	}
	return spool, nil
}
