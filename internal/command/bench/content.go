package bench

import (
	"bytes"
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
}

// generator defines content as an AES-CTR key stream: incompressible, seekable, and several times
// faster to produce than to hash.
type generator struct{ block cipher.Block }

func newGenerator() generator {
	block, _ := aes.NewCipher([]byte(rand.Text()[:16])) // Only a wrong key length can fail.
	return generator{block}
}

func (g generator) openKeyStream(contentID uint64, offset int64) cipher.Stream {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], contentID)
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(g.block, counter[:])
	stream.XORKeyStream(counter[:], counter[:offset%aes.BlockSize])
	return stream
}

type contentReader struct {
	generator
	contentID uint64
}

func (r contentReader) ReadAt(buffer []byte, offset int64) (int, error) {
	clear(buffer)
	r.openKeyStream(r.contentID, offset).XORKeyStream(buffer, buffer)
	return len(buffer), nil
}

func (g generator) openContent(f file) *io.SectionReader {
	return io.NewSectionReader(contentReader{g, f.contentID}, 0, f.size)
}

func (g generator) hashContent(f file) string {
	hash := sha256.New()
	_, _ = io.CopyN(hash, g.openContent(f), f.size) // Neither side can fail.
	return hex.EncodeToString(hash.Sum(nil))
}

var verifyBuffers = sync.Pool{New: func() any { return new([128 << 10]byte) }}

// verifyContent compares every byte of body with the content of f.
func (g generator) verifyContent(f file, body io.Reader) error {
	buffer := verifyBuffers.Get().(*[128 << 10]byte)
	defer verifyBuffers.Put(buffer)
	stream := g.openKeyStream(f.contentID, 0)
	for offset := int64(0); ; {
		count, err := body.Read(buffer[:])
		stream.XORKeyStream(buffer[:count], buffer[:count])
		offset += int64(count)
		switch {
		case bytes.Count(buffer[:count], []byte{0}) != count:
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
