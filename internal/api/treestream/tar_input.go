package treestream

import (
	"archive/tar"
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
)

// maxTrailerSize bounds the padding after the end of an archive. tar pads to its record size, by default 10 KiB.
const maxTrailerSize = 1 << 20

// tarInput is a tar.Reader that requires the end marker. Without that, the stream of a tar that was killed between two
// members would be saved as a complete tree.
type tarInput struct {
	*tar.Reader
	source *trackingReader
}

// trackingReader remembers the failure of its source, and counts the zeros since the last other byte.
type trackingReader struct {
	source    *bufio.Reader
	err       error
	zeroCount int
}

func (r *trackingReader) Read(data []byte) (int, error) {
	count, err := r.source.Read(data)
	if textLength := len(bytes.TrimRight(data[:count], "\x00")); textLength > 0 {
		r.zeroCount = count - textLength
	} else {
		r.zeroCount += count
	}
	if err != nil && err != io.EOF {
		r.err = err
	}
	return count, err
}

// compressionMagics are those of the streams that tar's options make.
var compressionMagics = map[string]string{
	"\x1f\x8b\x08": "gzip", "\x28\xb5\x2f\xfd": "zstd", "\xfd7zXZ\x00": "xz", "BZh91AY&SY": "bzip2",
}

func openTarInput(body io.Reader) (tarInput, error) {
	source := &trackingReader{source: bufio.NewReaderSize(body, 64<<10)}
	start, err := source.source.Peek(tarBlockSize)
	if err != nil && err != io.EOF {
		return tarInput{}, err
	}
	for magic, name := range compressionMagics {
		if bytes.HasPrefix(start, []byte(magic)) {
			return tarInput{}, fmt.Errorf("%w: the body is compressed with %s; send a plain tar stream", core.ErrInvalid, name)
		}
	}
	return tarInput{tar.NewReader(source), source}, nil
}

// readHeader returns nil at the end of a complete archive. The content of the previous member must have been read.
func (t tarInput) readHeader() (*tar.Header, error) {
	t.source.zeroCount = 0
	header, err := t.Next()
	if errors.Is(err, io.EOF) && t.source.zeroCount >= 2*tarBlockSize {
		return nil, t.skipTrailer()
	} else if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return header, t.classifyError(err)
}

func (t tarInput) skipTrailer() error {
	t.source.zeroCount = 0
	size, err := io.Copy(io.Discard, io.LimitReader(t.source, maxTrailerSize+1))
	if err == nil && (size > maxTrailerSize || int64(t.source.zeroCount) != size) {
		return fmt.Errorf("%w: the body continues after the end of the tar archive", core.ErrInvalid)
	}
	return err
}

// Read reads the content of the current member.
func (t tarInput) Read(data []byte) (int, error) {
	count, err := t.Reader.Read(data)
	if err == io.EOF {
		return count, err
	}
	return count, t.classifyError(err)
}

func (t tarInput) classifyError(err error) error {
	switch {
	case err == nil || t.source.err != nil:
		return t.source.err
	case errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("%w: the tar archive ends before its end marker", access.ErrIncompleteBody)
	}
	return fmt.Errorf("%w: the body is not a valid tar archive: %s", core.ErrInvalid, err.Error())
}
