package client

import (
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

// resultBufferSize lets one read of the socket return dozens of small files.
const resultBufferSize = 128 << 10

// ReadRequest names one file of GetBatch.
type ReadRequest struct {
	Path string
	// IfNoneMatch, if not empty, is the SHA-256 of a content that the caller has.
	IfNoneMatch string
}

// ReadResult is the outcome of one ReadRequest.
type ReadResult struct {
	File
	// IsUnchanged means that the file has the content that IfNoneMatch names, which is then not sent.
	IsUnchanged bool
	// Data is the verified content of a file of at most MaxBatchFileSize bytes. The caller may keep it.
	Data []byte
	// Body replaces Data for a larger file. It is a Reader of Get, and is closed after the iteration.
	Body io.Reader
	Err  error
}

// GetBatch yields the index and the result of each of requests, in any order. One response carries up to
// MaxBatchLength files. If its node fails, another sends the files that remain.
func (c *Client) GetBatch(ctx context.Context, requests []ReadRequest) iter.Seq2[int, ReadResult] {
	return func(yield func(int, ReadResult) bool) {
		run := readRun{client: c, requests: requests, yield: yield}
		for start := 0; start < len(requests) && !run.isStopped; start += MaxBatchLength {
			for index := start; index < min(start+MaxBatchLength, len(requests)); index++ {
				run.pending = append(run.pending, index)
			}
			run.readSmallFiles(ctx)
			run.readLargeFiles(ctx)
		}
	}
}

// readRun is the state of one iteration of GetBatch. Its lists hold indexes of requests.
type readRun struct {
	client         *Client
	requests       []ReadRequest
	pending, large []int
	yield          func(int, ReadResult) bool
	isStopped      bool
	failures       streamFailures
}

func (r *readRun) yieldResult(index int, result ReadResult) {
	r.isStopped = r.isStopped || !r.yield(index, result)
}

func (r *readRun) yieldError(index int, err error) {
	path := r.requests[index].Path
	r.yieldResult(index, ReadResult{File: File{Path: path}, Err: wrapError("get", path, err)})
}

// readSmallFiles empties r.pending.
func (r *readRun) readSmallFiles(ctx context.Context) {
	var err error
	var maxByteCount int64
	for lastProgress, failureCount := time.Now(), 0; len(r.pending) > 0 && !r.isStopped && err == nil; {
		var response *stream
		if response, err = r.openResponse(ctx); err != nil {
			break
		}
		sentCount := len(r.pending)
		failure := r.receiveResults(response)
		if failure == nil {
			break
		}
		if r.failures.addFailure(response); len(r.pending) < sentCount {
			failureCount, maxByteCount = 0, 0
		}
		// Getting further into a file than before is progress too.
		if len(r.pending) < sentCount || response.byteCount > maxByteCount+resultBufferSize {
			lastProgress = time.Now()
		}
		if len(r.pending) == sentCount {
			maxByteCount = max(maxByteCount, response.byteCount)
		}
		if failureCount++; time.Since(lastProgress) >= r.client.retryTimeout {
			err = fmt.Errorf("%w for %s: %w", ErrNoProgress, r.client.retryTimeout, hideEOF(failure))
		} else if failureCount >= min(r.client.countEndpoints(), maxImmediateAttempts) && len(r.pending) == sentCount {
			err = sleep(ctx, batchRetryDelay)
		}
	}
	for _, index := range r.pending {
		r.yieldError(index, err)
	}
	r.pending = nil
}

func (r *readRun) openResponse(ctx context.Context) (_ *stream, err error) {
	call := &request{method: http.MethodPost, route: wire.PackedReadRoute, header: http.Header{}, isStreamed: true}
	call.earlierFailures = r.failures.recent
	for _, index := range r.pending {
		item := wire.PackedRead(r.requests[index])
		if call.data, err = item.MarshalMsg(call.data); err != nil {
			return nil, err
		}
	}
	reply, err := r.client.sendBatchRequest(ctx, call)
	if err != nil {
		return nil, err
	}
	return r.client.newStream(reply, &r.failures), nil
}

// receiveResults leaves in r.pending the files that another request may get, and returns the last such failure.
func (r *readRun) receiveResults(response *stream) (lastFailure error) {
	defer response.close()
	input, sent := msgp.NewReaderSize(response, resultBufferSize), r.pending
	r.pending = nil
	var result wire.PackedResult
	for position, index := range sent {
		result = wire.PackedResult{Data: result.Data[:0]}
		if err := result.DecodeMsg(input); err != nil {
			r.pending = append(r.pending, sent[position:]...)
			return fmt.Errorf("%s: result %d of %d: %w", response.reply.endpoint.url, position+1, len(sent), err)
		}
		switch failure := convertFailure(&result); {
		case failure == nil:
			r.acceptResult(index, &result)
		case failure.Status == http.StatusRequestEntityTooLarge:
			r.large = append(r.large, index)
		case isRetryable(failure):
			r.pending, lastFailure = append(r.pending, index), failure
		default:
			r.yieldError(index, failure)
		}
		if r.isStopped {
			return nil
		}
	}
	_, _ = input.R.Peek(1) // The transport reuses the connection only after it has seen the end of the body.
	return lastFailure
}

func (r *readRun) acceptResult(index int, result *wire.PackedResult) {
	accepted := ReadResult{File: convertFile(r.requests[index].Path, result)}
	var err error
	if accepted.IsUnchanged = result.Status == http.StatusNotModified; !accepted.IsUnchanged {
		accepted.Data, err = extractContent(result)
	}
	if err != nil {
		r.yieldError(index, err)
	} else {
		r.yieldResult(index, accepted)
	}
}

// extractContent returns the verified content in a new slice.
func extractContent(result *wire.PackedResult) ([]byte, error) {
	if result.Size < 0 || result.Size > MaxBatchFileSize {
		return nil, fmt.Errorf("the result has the size %d, expected at most %d", result.Size, MaxBatchFileSize)
	}
	content := make([]byte, 0, result.Size+decoderSlack)
	if result.IsZstd {
		decoded := decodeInto(result.Data, content)
		if content = decoded.unread; decoded.err != nil {
			return nil, decoded.err
		}
	} else {
		content = append(content, result.Data...)
	}
	if actual := formatSHA256(content); actual != result.SHA256 {
		return nil, fmt.Errorf("%w: received SHA-256 %s, expected %s", ErrHashMismatch, actual, result.SHA256)
	}
	return content, nil
}

// readLargeFiles empties r.large.
func (r *readRun) readLargeFiles(ctx context.Context) {
	for _, index := range r.large {
		if r.isStopped {
			break
		}
		path := r.requests[index].Path
		if reader, err := r.client.Get(ctx, path, nil); err != nil {
			r.yieldResult(index, ReadResult{File: File{Path: path}, Err: err})
		} else {
			r.yieldReader(index, reader)
		}
	}
	r.large = nil
}

func (r *readRun) yieldReader(index int, reader *Reader) {
	defer reader.Close()
	result := ReadResult{File: reader.File}
	if reader.Size > MaxBatchFileSize {
		result.Body = reader
	} else { // It was overwritten meanwhile.
		result.Data, result.Err = io.ReadAll(reader)
	}
	r.yieldResult(index, result)
}
