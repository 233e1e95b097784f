package client

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

// maxEmptyResumptions bounds the consecutive responses that fail before their first byte.
const maxEmptyResumptions = 4

// File describes the content at a path.
type File struct {
	Path string `json:"path"`
	Size int64  `json:"size"`
	// SHA256 is in lower-case hexadecimal.
	SHA256      string            `json:"sha256,omitempty"`
	Modified    time.Time         `json:"modified,omitzero"`
	ContentType string            `json:"content_type,omitempty"`
	Metadata    map[string]string `json:"metadata,omitempty"`
	// Headers holds what an S3 client has stored besides Metadata, such as "cache-control". Stat and Get omit it.
	Headers map[string]string `json:"headers,omitempty"`
	// Created is the time of the first save of a path that was overwritten since, and not restored. Only List
	// returns it.
	Created time.Time `json:"created,omitzero"`
	// Latin1Headers names the attributes, such as "x-amz-meta-author", that an S3 client has stored in ISO 8859-1, and
	// that the other fields hold in UTF-8. Stat and Get omit it.
	Latin1Headers []string `json:"latin1_headers,omitempty"`
	// Tree is nil unless the path names a directory tree. SHA256 is then that of its root node, and Size sums its members.
	Tree *TreeCounts `json:"tree,omitempty"`
}

// ReadOptions holds the optional parameters of Get. A nil pointer means the zero value.
type ReadOptions struct {
	// Offset and Length select a range; a zero Length means the rest of the file. Only the server
	// can verify a range.
	Offset, Length int64
	// IfMatch requires that the path has this SHA-256.
	IfMatch string
	// NeedsAllAttributes makes Reader.File what List returns for the version that is read.
	NeedsAllAttributes bool
	// firstEndpoint is that of request.
	firstEndpoint *endpoint
}

// Stat returns the file or the tree at path, or ErrNotFound.
func (c *Client) Stat(ctx context.Context, path string) (file File, err error) {
	reply, err := c.sendRequest(ctx, &request{method: http.MethodHead, route: formatFileRoute(path)})
	// The path may change its kind between two requests.
	for attemptCount := 0; errors.Is(err, ErrIsTree) && attemptCount < maxTreeAttempts; attemptCount++ {
		if file, err = c.StatTree(ctx, path); !errors.Is(err, ErrNotTree) {
			return file, err
		}
		reply, err = c.sendRequest(ctx, &request{method: http.MethodHead, route: formatFileRoute(path)})
	}
	if err == nil {
		file, _, err = decodeFile(path, reply.response)
	}
	return file, wrapError("stat", path, err)
}

// decodeFile returns the file that response describes and the offset at which its body starts.
func decodeFile(path string, response *http.Response) (file File, offset int64, err error) {
	header := response.Header
	file = File{
		Path: path, Size: response.ContentLength, SHA256: header.Get(wire.ChecksumHeader),
		ContentType: header.Get("Content-Type"), Metadata: wire.ExtractMetadata(header),
	}
	file.Modified, _ = http.ParseTime(header.Get("Last-Modified"))
	if response.StatusCode == http.StatusPartialContent {
		_, err = fmt.Sscanf(header.Get("Content-Range"), "bytes %d-%d/%d", &offset, new(int64), &file.Size)
	} else if isFramed(response) {
		file.Size, err = strconv.ParseInt(header.Get(wire.SizeHeader), 10, 64)
	}
	if header[wire.FileDescriptionHeader] != nil && err == nil {
		file, err = decodeDescription(header)
	}
	if err != nil || file.Size < 0 || len(file.SHA256) != 2*sha256.Size {
		return File{}, 0, fmt.Errorf("the response of %s lacks a valid size or SHA-256", response.Request.URL.Host)
	}
	return file, offset, nil
}

func decodeDescription(header http.Header) (file File, err error) {
	description := strings.NewReader(header.Get(wire.FileDescriptionHeader))
	if err = json.NewDecoder(base64.NewDecoder(base64.StdEncoding, description)).Decode(&file); err != nil {
		return file, fmt.Errorf("decode %s: %w", wire.FileDescriptionHeader, hideEOF(err))
	}
	return file, nil
}

// Reader reads one version of a file. If its node fails, it resumes on another, or fails with
// ErrPrecondition or ErrNotFound if the path has changed. It is not safe for concurrent use.
type Reader struct {
	File
	client      *Client
	route       string
	ctx         context.Context
	stream      *stream
	failures    streamFailures
	offset, end int64
	// hash is nil for a range.
	hash *hasher
	err  error
	// ahead is nil for a short read. Its goroutine owns the fields above, and cancel interrupts it.
	ahead  *readahead
	cancel context.CancelFunc
}

// Get opens the file at path. If the bytes of a whole file differ from its SHA-256, the last Read
// returns ErrHashMismatch instead of data. The caller must close the Reader.
func (c *Client) Get(ctx context.Context, path string, options *ReadOptions) (*Reader, error) {
	return c.openReader(ctx, formatFileRoute(path), path, options)
}

func (c *Client) openReader(ctx context.Context, route, path string, options *ReadOptions) (*Reader, error) {
	if options == nil {
		options = &ReadOptions{}
	}
	if options.Offset < 0 || options.Length < 0 {
		return nil, wrapError("get", path, fmt.Errorf("offset %d or length %d is negative",
			options.Offset, options.Length))
	}
	ctx, cancel := context.WithCancel(ctx)
	r := &Reader{client: c, route: route, ctx: ctx, cancel: cancel, offset: options.Offset}
	var err error
	if r.File, r.stream, err = c.openStream(ctx, route, path, *options, &r.failures); err != nil {
		cancel()
		return nil, wrapError("get", path, err)
	}
	if r.end = r.Size; options.Length > 0 {
		r.end = r.offset + min(options.Length, r.Size-r.offset)
	}
	if r.end-r.offset == r.Size {
		r.hash = newHasher()
	}
	if r.end-r.offset >= minReadaheadLength {
		r.ahead = startReadahead(r.readVerified)
	}
	return r, nil
}

func (r *Reader) Read(buffer []byte) (int, error) {
	if r.ahead != nil {
		return r.ahead.Read(buffer)
	}
	return r.readVerified(buffer)
}

func (r *Reader) readVerified(buffer []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	count, err := r.readResuming(buffer[:min(int64(len(buffer)), r.end-r.offset)])
	r.offset += int64(count)
	if r.hash != nil {
		if chain := r.stream.chain; chain != nil {
			r.hash.digest = chain.digest // The stream fails only between blocks, so a resumed one continues this digest.
		} else {
			_, _ = r.hash.Write(buffer[:count])
		}
		if r.offset == r.end {
			if actual := r.hash.formatSum(); actual != r.SHA256 {
				count, err = 0, fmt.Errorf("%w: received SHA-256 %s, expected %s", ErrHashMismatch, actual, r.SHA256)
			}
		}
	}
	if r.err = wrapError("get", r.Path, err); err == nil && r.offset == r.end {
		r.err = io.EOF
	}
	return count, r.err
}

func (r *Reader) readResuming(buffer []byte) (int, error) {
	for resumptionCount := 0; len(buffer) > 0; resumptionCount++ {
		count, err := r.stream.Read(buffer)
		if count > 0 || err == nil {
			return count, nil // An error recurs on the next call.
		}
		if r.stream.close(); r.ctx.Err() != nil {
			return 0, context.Cause(r.ctx)
		}
		r.failures.addFailure(r.stream)
		if resumptionCount == maxEmptyResumptions {
			// The cause is not wrapped, so that no caller takes it for the end of the file.
			return 0, fmt.Errorf("%d responses failed at offset %d: %s", resumptionCount+1, r.offset, err.Error())
		}
		_, resumed, err := r.client.openStream(r.ctx, r.route, r.Path, ReadOptions{
			Offset: r.offset, Length: r.end - r.offset, IfMatch: r.SHA256,
		}, &r.failures)
		if err != nil {
			return 0, fmt.Errorf("resume at offset %d: %w", r.offset, err)
		}
		r.stream = resumed
	}
	return 0, nil
}

// Close releases the connection.
func (r *Reader) Close() error {
	defer r.cancel()
	if r.ahead != nil {
		r.cancel()
		r.ahead.background.Wait()
	}
	r.ahead, r.err = nil, os.ErrClosed
	r.stream.close()
	return nil
}
