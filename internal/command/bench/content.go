package bench

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"sync"
)

// ErrWrongAnswer means that the store lost a file or returned something other than what was saved.
var ErrWrongAnswer = errors.New("wrong answer")

// file identifies a path and its bytes, which are computed on demand.
type file struct {
	pathID, contentID uint64
	size              int64
	// pipeline, if positive, selects a subdirectory.
	pipeline int
	// build, if positive, selects a subdirectory of a fleet workload, whose projects are pipelines from zero on.
	build int64
}

// generator defines content as an AES-CTR key stream: incompressible, seekable, and several times
// faster to produce than to hash. With a corpus, that supplies nearly all bytes instead.
type generator struct {
	block  cipher.Block
	corpus Corpus
}

// newGenerator chooses a random key if contentKey is empty.
func newGenerator(corpus Corpus, contentKey string) generator {
	key := sha256.Sum256([]byte(cmp.Or(contentKey, rand.Text())))
	block, _ := aes.NewCipher(key[:16]) // Only a wrong key length can fail.
	return generator{block, corpus}
}

func (g generator) openKeyStream(contentID uint64, offset int64) cipher.Stream {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], contentID)
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(g.block, counter[:])
	stream.XORKeyStream(counter[:], counter[:offset%aes.BlockSize])
	return stream
}

type keyStreamReader struct {
	generator
	contentID uint64
}

func (r keyStreamReader) ReadAt(buffer []byte, offset int64) (int, error) {
	clear(buffer)
	r.openKeyStream(r.contentID, offset).XORKeyStream(buffer, buffer)
	return len(buffer), nil
}

// openSource returns the endless bytes with which the content starts.
func (g generator) openSource(contentID uint64) io.ReaderAt {
	if len(g.corpus) > 0 {
		return corpusReader{corpus: g.corpus, stamps: keyStreamReader{g, contentID}}
	}
	return keyStreamReader{g, contentID}
}

func (g generator) openContent(f file) *io.SectionReader {
	return io.NewSectionReader(g.openSource(f.contentID), 0, f.size)
}

func (g generator) hashContent(f file) string {
	hash := sha256.New()
	_, _ = io.CopyN(hash, g.openContent(f), f.size) // Neither side can fail.
	return hex.EncodeToString(hash.Sum(nil))
}

var verifyBuffers = sync.Pool{New: func() any { return new([2][128 << 10]byte) }}

// verifyContent compares every byte of body with the content of f.
func (g generator) verifyContent(f file, body io.Reader) error {
	buffers := verifyBuffers.Get().(*[2][128 << 10]byte)
	defer verifyBuffers.Put(buffers)
	source, actual, expected := g.openSource(f.contentID), buffers[0][:], buffers[1][:]
	for offset := int64(0); ; {
		count, err := body.Read(actual)
		_, _ = source.ReadAt(expected[:count], offset) // It cannot fail.
		offset += int64(count)
		switch {
		case !bytes.Equal(actual[:count], expected[:count]):
			return fmt.Errorf("%w: bytes differ before offset %d", ErrWrongAnswer, offset)
		case err == io.EOF && offset != f.size:
			return fmt.Errorf("%w: read %d bytes, expected %d", ErrWrongAnswer, offset, f.size)
		case err == io.EOF:
			return nil
		case err != nil:
			return err
		}
	}
}

// fileQueue is a FIFO queue that is safe for concurrent use.
type fileQueue struct {
	mutex sync.Mutex
	files []file
}

func (q *fileQueue) pushFile(f file) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.files = append(q.files, f)
}

func (q *fileQueue) popFile() (f file, ok bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if ok = len(q.files) > 0; ok {
		f, q.files = q.files[0], q.files[1:]
	}
	return f, ok
}
