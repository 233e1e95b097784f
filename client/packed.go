package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

// sendBatchRequest sends a packed batch. It hedges late, because a second copy would deepen an overload.
func (c *Client) sendBatchRequest(ctx context.Context, call *request) (*attempt, error) {
	call.isLong, call.isBatch = true, true
	call.header.Set("Content-Type", wire.PackedContentType)
	reply, err := c.sendRequest(ctx, call)
	if reply != nil && errors.Is(err, ErrNotFound) { // It must not pass for the absence of a file.
		return nil, fmt.Errorf("%s lacks the route %s; upgrade the cluster", reply.endpoint.url, call.route)
	}
	return reply, err
}

// convertFailure returns nil for a success.
func convertFailure(result *wire.PackedResult) *Error {
	if result.Status < http.StatusBadRequest {
		return nil
	}
	return &Error{Status: result.Status, Code: result.Code, Message: result.Message}
}

func convertFile(path string, result *wire.PackedResult) File {
	file := File{
		Path: path, Size: result.Size, SHA256: result.SHA256, Modified: time.UnixMilli(result.Modified).UTC(),
		ContentType: result.ContentType,
	}
	if len(result.Metadata) > 0 {
		file.Metadata = result.Metadata
	}
	if len(result.Headers) > 0 {
		file.Headers = result.Headers
	}
	return file
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
