package compression

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	// MaxStreamWindowSize is the window that RFC 8878 asks decoders to support. Levels up to 19 stay within it.
	MaxStreamWindowSize = 8 << 20
	// minStreamWindowSize is that of zstd's default level. A frame may have this window whatever the first one has.
	minStreamWindowSize = 2 << 20
	// streamDecoderOverhead is the memory of a decoder beyond its window.
	streamDecoderOverhead = 3 << 19
)

// ErrInvalidStream means that the input of a StreamReader is not zstd, or needs too large a window.
var ErrInvalidStream = errors.New("invalid zstd stream")

// streamDecoders has a pool for each window size in MiB.
var streamDecoders [MaxStreamWindowSize>>20 + 1]sync.Pool

// StreamReader decompresses frames of any length, from a source that it does not trust. The first frame determines the
// largest window that it accepts. It reads nothing and holds no memory before the first Read.
type StreamReader struct {
	source        sourceReader
	reserveMemory func(byteCount int64) error
	decoder       *zstd.Decoder
	pool          *sync.Pool
}

// NewStreamReader returns a reader that calls reserveMemory before it allocates. It passes on the errors of that and of source.
func NewStreamReader(source io.Reader, reserveMemory func(byteCount int64) error) *StreamReader {
	return &StreamReader{source: sourceReader{reader: source}, reserveMemory: reserveMemory}
}

func (s *StreamReader) Read(buffer []byte) (int, error) {
	if s.decoder == nil {
		if err := s.startDecoder(); err != nil {
			return 0, err
		}
	}
	count, err := s.decoder.Read(buffer)
	if err != nil && s.source.err != nil {
		err = s.source.err
	} else if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w, or a window above that of its first frame or %d bytes: %s", ErrInvalidStream, MaxStreamWindowSize, err.Error())
	}
	return count, err
}

func (s *StreamReader) startDecoder() (err error) {
	input := bufio.NewReader(&s.source)
	prefix, _ := input.Peek(zstd.HeaderMaxSize) // The decoder gets the same error.
	windowSize := uint64(MaxStreamWindowSize)
	if header := (zstd.Header{}); header.Decode(prefix) == nil && !header.Skippable {
		if header.SingleSegment {
			header.WindowSize = header.FrameContentSize
		}
		for windowSize > minStreamWindowSize && windowSize/2 >= header.WindowSize {
			windowSize /= 2
		}
	}
	if err := s.reserveMemory(int64(windowSize) + streamDecoderOverhead); err != nil {
		return err
	}
	s.pool = &streamDecoders[windowSize>>20]
	if s.decoder, _ = s.pool.Get().(*zstd.Decoder); s.decoder != nil {
		return s.decoder.Reset(input)
	}
	s.decoder, err = zstd.NewReader(input, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowSize))
	return err
}

// Close releases the decoder. No Read may follow or be in progress.
func (s *StreamReader) Close() {
	if s.decoder != nil && s.decoder.Reset(nil) == nil {
		s.pool.Put(s.decoder)
	}
	s.decoder = nil
}

// sourceReader keeps a failure of reader, which the decoder might report as a defect of the stream.
type sourceReader struct {
	reader io.Reader
	err    error
}

func (s *sourceReader) Read(buffer []byte) (count int, err error) {
	if s.err != nil {
		return 0, s.err
	}
	if count, err = s.reader.Read(buffer); err != io.EOF {
		s.err = err
	}
	return count, err
}
