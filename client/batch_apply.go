package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

// batchRetryDelay stands for the Retry-After that the results of a batch lack.
const batchRetryDelay = time.Second

// batchRun is the state of one call of ApplyBatch. Its lists hold indexes of writes.
type batchRun struct {
	client  *Client
	writes  []batchWrite
	results []BatchResult
	// unlinked lists the writes that are first sent without their content, and unsent those that are sent whole.
	unlinked, unsent []int
	// isIndivisible keeps the writes in one request, in which the server orders them.
	isIndivisible bool
	// maxRequestSize shrinks if a request takes longer to arrive than the server allows.
	maxRequestSize int64
	// postponed, if not nil, takes the writes that must be repeated, so that they block no others.
	postponed *[]int
}

// ApplyBatch returns one result per write, in order, and the first error among them. If the batch has much content, it
// sends the hashes first, and then only the bytes that the cluster lacks.
func (c *Client) ApplyBatch(ctx context.Context, batch *Batch) ([]BatchResult, error) {
	run := batchRun{
		client: c, writes: batch.writes, results: make([]BatchResult, len(batch.writes)), isIndivisible: batch.hasCopy,
		maxRequestSize: fullBatchSize,
	}
	sendsHashesFirst := batch.contentSize > maxSingleRequestSize && !batch.hasCopy
	for index := range batch.writes {
		if sendsHashesFirst && !batch.writes[index].hasOtherHash {
			run.unlinked = append(run.unlinked, index)
		} else {
			run.unsent = append(run.unsent, index)
		}
	}
	err := c.runWrite(wire.Put, batch.encodedSize, func(write *writeState) error { return run.sendWrites(ctx, write) })
	for _, index := range append(run.unlinked, run.unsent...) {
		run.results[index].Err = err
	}
	var firstError error
	for index := range run.results {
		result, write := &run.results[index], &batch.writes[index]
		result.Err = wrapError(write.Kind, write.Path, result.Err)
		firstError = cmp.Or(firstError, result.Err)
	}
	return run.results, firstError
}

// sendWrites repeats only unfinished writes, because the others would deepen an overload.
func (r *batchRun) sendWrites(ctx context.Context, write *writeState) (err error) {
	if !r.isIndivisible {
		if err = r.sendEachOnce(ctx, write, &r.unlinked, false); err == nil {
			err = r.sendEachOnce(ctx, write, &r.unsent, true)
		}
	}
	for len(r.unlinked)+len(r.unsent) > 0 && err == nil {
		if len(r.unsent) > 0 {
			err = r.sendRequest(ctx, write, &r.unsent, true)
		} else {
			err = r.sendRequest(ctx, write, &r.unlinked, false)
		}
	}
	return err
}

// sendEachOnce leaves in queue the writes that must be repeated, such as those of an unavailable shard.
func (r *batchRun) sendEachOnce(ctx context.Context, write *writeState, queue *[]int, hasContent bool) (err error) {
	r.postponed = new([]int)
	for len(*queue) > 0 && err == nil {
		err = r.sendRequest(ctx, write, queue, hasContent)
	}
	*queue, r.postponed = append(*queue, *r.postponed...), nil
	return err
}

// sendRequest sends the first writes of queue, and removes those that need not be sent in the same form again.
func (r *batchRun) sendRequest(ctx context.Context, write *writeState, queue *[]int, hasContent bool) error {
	count, size := r.countFitting(*queue, hasContent)
	buffer := newBodyBuffer(size)
	encoded, err := r.encodeWrites(write, buffer.AvailableBuffer(), (*queue)[:count], hasContent)
	if err != nil {
		return err
	}
	sent, remaining := encoded.indexes, (*queue)[encoded.consumedCount:]
	if *queue = slices.Concat(sent, remaining); len(sent) == 0 {
		return nil
	}
	call := write.newRequest(http.MethodPost, wire.PackedWriteRoute, nil)
	call.data, call.checkReply = encoded.body, checkBatchReply
	if r.postponed != nil && len(r.unlinked)+len(r.unsent) > len(sent) {
		call.checkReply = func(data []byte) error {
			_, err := decodeResults(data, len(sent))
			return err
		}
	}
	reply, err := r.client.sendBatchRequest(ctx, call)
	switch failure, _ := errors.AsType[*Error](err); {
	case errors.Is(err, errIncompleteBody) && len(sent) > 1 && !r.isIndivisible:
		r.maxRequestSize = size / 4
		return nil
	case failure != nil && failure.Status == http.StatusRequestEntityTooLarge:
		for _, index := range sent {
			r.results[index].Err = write.qualifyError(wire.Put, err)
		}
		*queue = remaining
		return nil
	case err != nil:
		return err
	}
	if call.attemptCount == 1 { // Otherwise the transport may still read the body for an abandoned attempt.
		buffer.release()
	}
	results, err := decodeResults(reply.data, len(sent))
	if err != nil {
		return markOutcomeUnknown(err)
	}
	var repeated []int
	isOverloaded := false
	for position, index := range sent {
		if r.recordResult(write, index, &results[position], hasContent) {
			repeated = append(repeated, index)
			isOverloaded = isOverloaded || results[position].Status == http.StatusTooManyRequests
		}
	}
	if len(repeated) == len(sent) {
		reply.endpoint.startQuarantine()
	}
	if r.postponed != nil {
		*r.postponed, repeated = append(*r.postponed, repeated...), nil
	}
	repeated = append(repeated, remaining...)
	if *queue = repeated; isOverloaded {
		return sleep(ctx, batchRetryDelay)
	}
	return nil
}

// countFitting returns how many of the writes at indexes share a request, and a bound for its size.
func (r *batchRun) countFitting(indexes []int, hasContent bool) (count int, size int64) {
	for _, index := range indexes {
		writeSize := r.writes[index].estimateSize()
		if !hasContent {
			writeSize -= r.writes[index].Size
		}
		isFull := count == MaxBatchLength || count > 0 && size+writeSize > r.maxRequestSize
		if isFull && !r.isIndivisible {
			break
		}
		count, size = count+1, size+writeSize
	}
	return count, size
}

// encodedWrites is the body of one request.
type encodedWrites struct {
	body    []byte
	indexes []int
	// consumedCount also counts the writes that have failed because their local file was unreadable.
	consumedCount int
}

// encodeWrites appends to body. It stops early if local files have grown beyond the limit of a request.
func (r *batchRun) encodeWrites(
	state *writeState, body []byte, indexes []int, hasContent bool,
) (encoded encodedWrites, err error) {
	content := newBodyBuffer(MaxBatchFileSize)
	defer content.release()
	encoded.body = body
	for _, index := range indexes {
		write := r.writes[index]
		err = write.prepareContent(hasContent, r.client.secret, &content.Buffer)
		isFull := len(encoded.indexes) > 0 && len(encoded.body)+write.Msgsize() > wire.MaxBatchBytes
		switch {
		case err != nil && r.isIndivisible: // A copy may depend on this write.
			return encoded, err
		case err != nil:
			r.results[index].Err = state.qualifyError(write.Kind, err)
		case isFull && !r.isIndivisible:
			return encoded, nil
		default:
			if encoded.body, err = write.MarshalMsg(encoded.body); err != nil {
				return encoded, err
			}
			encoded.indexes = append(encoded.indexes, index)
		}
		encoded.consumedCount++
	}
	return encoded, nil
}

// prepareContent turns a put into a save by hash, or else reads its local file into buffer.
func (w *batchWrite) prepareContent(hasContent bool, secret string, buffer *bytes.Buffer) error {
	switch {
	case w.Kind != wire.Put:
	case !hasContent:
		w.Kind, w.Data = wire.AdvisoryLink, nil
		w.Proof = wire.MaskProof(w.Proof, secret, strings.ToLower(w.SHA256))
		return nil
	case len(w.Data) > wire.MaxBatchBytes:
		return fmt.Errorf("%d bytes are too large for a batch, whose limit is %d", len(w.Data), wire.MaxBatchBytes)
	case w.localName != "":
		if err := readLocalFile(w.localName, buffer); err != nil {
			return err
		}
		w.setContent(buffer.Bytes())
	}
	w.Proof = nil
	return nil
}

// recordResult returns true if the write at index must be sent again in the same form.
func (r *batchRun) recordResult(
	state *writeState, index int, result *wire.PackedResult, hasContent bool,
) (isRepeated bool) {
	write, failure := &r.writes[index], convertFailure(result)
	switch isByHash := write.Kind == wire.Put && !hasContent; {
	case failure == nil:
		if write.Kind != wire.Delete {
			r.results[index].SaveResult = write.convertResult(result)
		}
	case isRetryable(failure):
		state.mayHaveApplied = state.mayHaveApplied || !isRefusal(failure)
		return true
	case isByHash && (errors.Is(failure, ErrContentMissing) || errors.Is(failure, ErrForbidden)):
		r.unsent = append(r.unsent, index)
	default:
		r.results[index].Err = state.qualifyError(write.Kind, failure)
	}
	return false
}

// convertResult adds the attributes that the server does not repeat.
func (w *batchWrite) convertResult(result *wire.PackedResult) SaveResult {
	saved := SaveResult{File: convertFile(w.Path, result), Deduplicated: result.Deduplicated}
	if w.Kind != wire.Copy {
		saved.ContentType, saved.Metadata, saved.Headers = w.ContentType, w.Metadata, w.headers
	}
	return saved
}

func decodeResults(data []byte, count int) (_ []wire.PackedResult, err error) {
	results := make([]wire.PackedResult, count)
	for index := range results {
		if data, err = results[index].UnmarshalMsg(data); err != nil {
			return nil, fmt.Errorf("decode result %d of %d: %w", index+1, count, err)
		}
	}
	return results, nil
}

// checkBatchReply fails an attempt in which no write got a final result.
func checkBatchReply(data []byte) (err error) {
	var reported *Error
	for reported == nil || len(data) > 0 {
		var result wire.PackedResult
		if data, err = result.UnmarshalMsg(data); err != nil {
			return fmt.Errorf("decode a result: %w", err)
		}
		failure := convertFailure(&result)
		if failure == nil || !isRetryable(failure) {
			return nil
		}
		if reported == nil || !isRefusal(failure) {
			reported = failure
		}
	}
	reported.retryAfter = batchRetryDelay
	return reported
}
