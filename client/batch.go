package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"
	"unicode/utf8"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

// batchRetryDelay stands for the Retry-After that the results of a batch lack.
const batchRetryDelay = time.Second

// Batch collects writes to distinct paths, to be sent in one request. They are independent: each
// succeeds or fails by itself, in any order. The zero value is an empty batch.
type Batch struct {
	body       []byte
	operations []batchOperation
	err        error
}

// batchOperation is the write at index, encoded in Batch.body[start:end].
type batchOperation struct {
	kind, path        string
	index, start, end int
}

// BatchResult is the outcome of one write. A delete has no SaveResult.
type BatchResult struct {
	SaveResult
	Err error
}

// Put adds a save of a copy of data, which should be at most 1 MiB. A batch takes no preconditions.
func (b *Batch) Put(path string, data []byte, contentType string, metadata map[string]string) {
	digest := sha256.Sum256(data)
	b.addOperation(wire.Operation{
		Kind: wire.Put, Path: path, Size: new(int64(len(data))), SHA256: hex.EncodeToString(digest[:]),
		ContentType: contentType, Metadata: metadata,
	}, data...)
}

// Copy adds a copy of source to path.
func (b *Batch) Copy(source, path string) {
	b.addOperation(wire.Operation{Kind: wire.Copy, Path: path, Source: source})
}

// Delete adds the removal of path.
func (b *Batch) Delete(path string) { b.addOperation(wire.Operation{Kind: wire.Delete, Path: path}) }

// IsFull reports whether the batch must be applied before another write is added.
func (b *Batch) IsFull() bool {
	return len(b.operations) >= wire.MaxBatchOperations || len(b.body) >= maxBufferedSize
}

func (b *Batch) addOperation(operation wire.Operation, data ...byte) {
	line, err := json.Marshal(operation)
	// JSON would replace invalid bytes with U+FFFD, and so name another path.
	if !utf8.ValidString(operation.Path) || !utf8.ValidString(operation.Source) {
		err = errors.New("path is not valid UTF-8")
	}
	b.err = errors.Join(b.err, wrapError(operation.Kind, operation.Path, err))
	start := len(b.body)
	b.body = append(append(append(b.body, line...), '\n'), data...)
	b.operations = append(b.operations, batchOperation{operation.Kind, operation.Path, len(b.operations), start, len(b.body)})
}

// ApplyBatch returns one result per write, in order, and the first error among them.
func (c *Client) ApplyBatch(ctx context.Context, batch *Batch) ([]BatchResult, error) {
	results, pending := make([]BatchResult, len(batch.operations)), batch.operations
	err := batch.err
	if err == nil {
		err = c.runWrite(wire.Put, int64(len(batch.body)), func(write *writeState) (err error) {
			for len(pending) > 0 && err == nil {
				pending, err = c.sendBatch(ctx, write, batch, pending, results)
			}
			return err
		})
	}
	for _, operation := range pending {
		results[operation.index].Err = err
	}
	var firstError error
	for index, operation := range batch.operations {
		results[index].Err = wrapError(operation.kind, operation.path, results[index].Err)
		firstError = cmp.Or(firstError, results[index].Err)
	}
	return results, firstError
}

// sendBatch stores the final results of pending and returns the other writes. Repeating finished
// writes, or hedging a batch on a busy node, would deepen an overload.
func (c *Client) sendBatch(ctx context.Context, write *writeState, batch *Batch, pending []batchOperation, results []BatchResult) (remaining []batchOperation, _ error) {
	call := write.newRequest(http.MethodPost, wire.BatchRoute, nil)
	call.isLong, call.data = true, make([]byte, 0, len(batch.body))
	for _, operation := range pending {
		call.data = append(call.data, batch.body[operation.start:operation.end]...)
	}
	call.checkReply = func(data []byte) error { return checkBatchReply(data, len(pending)) }
	var reply struct {
		Results []struct {
			SaveResult
			Error
		}
	}
	if err := c.exchangeJSON(ctx, call, &reply); err != nil {
		return pending, err
	}
	isOverloaded := false
	for position, result := range reply.Results {
		switch operation := pending[position]; {
		case result.Code == "":
			results[operation.index].SaveResult = result.SaveResult
		case isRetryable(&result.Error):
			remaining = append(remaining, operation)
			write.mayHaveApplied = write.mayHaveApplied || !isRefusal(&result.Error)
			isOverloaded = isOverloaded || result.Status == http.StatusTooManyRequests
		default:
			results[operation.index].Err = write.qualifyError(operation.kind, &result.Error)
		}
	}
	if isOverloaded {
		select {
		case <-time.After(batchRetryDelay):
		case <-ctx.Done():
		}
	}
	return remaining, nil
}

// checkBatchReply fails an attempt in which no write got a final result.
func checkBatchReply(data []byte, operationCount int) error {
	var reply struct{ Results []Error }
	if err := json.Unmarshal(data, &reply); err != nil {
		return err
	}
	if len(reply.Results) != operationCount {
		return fmt.Errorf("the response has %d results for %d operations", len(reply.Results), operationCount)
	}
	failure := reply.Results[0]
	for _, result := range reply.Results {
		if !isRetryable(&result) {
			return nil
		}
		if !isRefusal(&result) {
			failure = result
		}
	}
	failure.retryAfter = batchRetryDelay
	return &failure
}
