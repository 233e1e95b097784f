package client

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	// maxPendingFrames is the number of frames that one read decodes in parallel.
	maxPendingFrames = 8
	// frameBufferSize also holds the headers of a frame that does not compress its block.
	frameBufferSize = blockSize + 4<<10
	// decoderSlack is the spare capacity of the output with which the decoder uses wide copies.
	decoderSlack = 16

	// The values of RFC 8878, section 3.1.1.
	zstdBlockHeaderSize = 3
	zstdChecksumSize    = 4
	zstdBlockTypeRLE    = 1
)

var (
	framePool = sync.Pool{New: func() any { return new([frameBufferSize]byte) }}
	// decoder has a channel, which must not belong to the testing/synctest bubble of its first user. Only an invalid
	// option can fail.
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))

	errFrameTooLong = errors.New("a zstd frame exceeds the size of a block")
)

// frameReader decodes a response body that has zstd frames of up to one block. The library's stream
// decoder is slower than the hash, because it cannot decode frames in parallel.
type frameReader struct {
	source *bufio.Reader
	// maxFrameSize is below frameBufferSize for small content, whose buffers are not pooled.
	maxFrameSize int
	pending      []chan decodedFrame
	sourceErr    error
	current      decodedFrame
	// chain is nil unless the body is in wire.BlocksEncoding.
	chain *hashChain
}

type decodedFrame struct {
	buffer, unread []byte
	err            error
	hash           blockHash
}

func newFrameReader(body io.Reader, contentSize int64) *frameReader {
	r := &frameReader{source: bufio.NewReaderSize(body, zstd.HeaderMaxSize), maxFrameSize: frameBufferSize}
	if contentSize <= maxSingleRequestSize {
		r.maxFrameSize = int(contentSize) + 2*zstd.HeaderMaxSize
	}
	return r
}

func (r *frameReader) getBuffer() []byte {
	if r.maxFrameSize < frameBufferSize {
		return make([]byte, 0, r.maxFrameSize)
	}
	return framePool.Get().(*[frameBufferSize]byte)[:0]
}

func putFrameBuffer(buffer []byte) {
	if cap(buffer) == frameBufferSize {
		framePool.Put((*[frameBufferSize]byte)(buffer[:frameBufferSize]))
	}
}

func (r *frameReader) Read(destination []byte) (int, error) {
	for len(r.current.unread) == 0 {
		if r.current.err != nil {
			return 0, r.current.err
		}
		r.current = r.chain.extendChain(r.receiveDecodedFrame())
	}
	count := copy(destination, r.current.unread)
	if r.current.unread = r.current.unread[count:]; len(r.current.unread) == 0 {
		putFrameBuffer(r.current.buffer)
	}
	return count, nil
}

func (r *frameReader) receiveDecodedFrame() decodedFrame {
	for len(r.pending) < maxPendingFrames && r.sourceErr == nil {
		var decode func() decodedFrame
		if decode, r.sourceErr = r.receiveFrame(); r.sourceErr != nil {
			break
		}
		if r.maxFrameSize < frameBufferSize {
			return decode()
		}
		decoded := make(chan decodedFrame, 1)
		r.pending = append(r.pending, decoded)
		go func() { decoded <- decode() }()
	}
	if len(r.pending) == 0 {
		return decodedFrame{err: r.sourceErr}
	}
	oldest := r.pending[0]
	r.pending = r.pending[1:]
	return <-oldest
}

// receiveFrame reads the next frame or block, and returns the function that decodes it.
func (r *frameReader) receiveFrame() (decode func() decodedFrame, _ error) {
	if r.chain != nil {
		return r.readBlock()
	}
	frame, err := r.readFrame()
	return func() decodedFrame { return decodeFrame(frame, r.getBuffer()) }, err
}

func decodeFrame(frame, output []byte) decodedFrame {
	defer putFrameBuffer(frame)
	return decodeInto(frame, output)
}

// decodeInto fails if the content of frame, which may be several frames, exceeds the capacity of output.
func decodeInto(frame, output []byte) decodedFrame {
	data, err := decoder.DecodeAll(frame, output)
	if err != nil {
		return decodedFrame{err: fmt.Errorf("decode zstd frame of %d bytes: %w", len(frame), err)}
	}
	return decodedFrame{buffer: output, unread: data}
}

// readFrame follows the block headers of the next frame to its end.
func (r *frameReader) readFrame() ([]byte, error) {
	prefix, readErr := r.source.Peek(zstd.HeaderMaxSize)
	var header zstd.Header
	if err := header.Decode(prefix); err != nil {
		return nil, cmp.Or(readErr, err)
	}
	frame, err := r.appendBytes(r.getBuffer(), header.HeaderSize)
	for isLast := false; !isLast && err == nil; {
		if frame, err = r.appendBytes(frame, zstdBlockHeaderSize); err == nil {
			var size int
			size, isLast = parseZstdBlockHeader(frame[len(frame)-zstdBlockHeaderSize:])
			frame, err = r.appendBytes(frame, size)
		}
	}
	if err == nil && header.HasCheckSum {
		return r.appendBytes(frame, zstdChecksumSize)
	}
	return frame, err
}

// parseZstdBlockHeader returns the number of bytes that follow header.
func parseZstdBlockHeader(header []byte) (size int, isLast bool) {
	fields := int(header[0]) | int(header[1])<<8 | int(header[2])<<16
	size, isLast = fields>>3, fields&1 == 1
	if fields>>1&0b11 == zstdBlockTypeRLE {
		size = 1
	}
	return size, isLast
}

func (r *frameReader) appendBytes(frame []byte, count int) ([]byte, error) {
	end := len(frame) + count
	if end > cap(frame) {
		return nil, errFrameTooLong
	}
	_, err := io.ReadFull(r.source, frame[len(frame):end])
	return frame[:end], err
}
