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

// Batch collects writes to distinct paths, to be sent in one request. They are independent: each
// succeeds or fails by itself, in any order. The zero value is an empty batch.
type Batch struct {
	body       []byte
	operations []wire.Operation
	err        error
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
	})
	b.body = append(b.body, data...)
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

func (b *Batch) addOperation(operation wire.Operation) {
	line, err := json.Marshal(operation)
	// JSON would replace invalid bytes with U+FFFD, and so name another path.
	if !utf8.ValidString(operation.Path) || !utf8.ValidString(operation.Source) {
		err = errors.New("path is not valid UTF-8")
	}
	b.err = errors.Join(b.err, wrapError(operation.Kind, operation.Path, err))
	b.body, b.operations = append(append(b.body, line...), '\n'), append(b.operations, operation)
}

type batchReply struct {
	Results []struct {
		SaveResult
		Error
	}
}

// ApplyBatch returns one result per write, in order, and the first error among them.
func (c *Client) ApplyBatch(ctx context.Context, batch *Batch) ([]BatchResult, error) {
	results := make([]BatchResult, len(batch.operations))
	err := batch.err
	if err == nil && len(results) > 0 {
		err = c.runWrite(wire.Put, int64(len(batch.body)), func(write *writeState) error { return c.sendBatch(ctx, write, batch, results) })
	}
	var firstError error
	for index, operation := range batch.operations {
		results[index].Err = wrapError(operation.Kind, operation.Path, cmp.Or(err, results[index].Err))
		firstError = cmp.Or(firstError, results[index].Err)
	}
	return results, firstError
}

func (c *Client) sendBatch(ctx context.Context, write *writeState, batch *Batch, results []BatchResult) error {
	call := write.newRequest(http.MethodPost, wire.BatchRoute, nil)
	call.data = batch.body
	call.checkReply = func(data []byte) error { return checkBatchReply(data, len(results)) }
	var reply batchReply
	if err := c.exchangeJSON(ctx, call, &reply); err != nil {
		return err
	}
	for index, result := range reply.Results {
		if results[index].SaveResult = result.SaveResult; result.Code != "" {
			results[index].Err = write.qualifyError(batch.operations[index].Kind, &result.Error)
		}
	}
	return nil
}

// checkBatchReply fails an attempt in which some write can be retried. The whole batch is then
// repeated under the same key, which returns the recorded results of the other writes.
func checkBatchReply(data []byte, operationCount int) error {
	var reply struct{ Results []Error }
	if err := json.Unmarshal(data, &reply); err != nil {
		return err
	}
	if len(reply.Results) != operationCount {
		return fmt.Errorf("the response has %d results for %d operations", len(reply.Results), operationCount)
	}
	isKeyRefused := true
	for _, result := range reply.Results {
		if result.Code != "" && isRetryable(&result) {
			return &Error{Status: http.StatusServiceUnavailable, Code: "outcome_unknown", Message: result.Message, retryAfter: time.Second}
		}
		isKeyRefused = isKeyRefused && errors.Is(&result, errKeyExpired)
	}
	if isKeyRefused {
		return &reply.Results[0]
	}
	return nil
}
