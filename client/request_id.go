package client

import (
	"context"
	"net/http"
)

const requestIDHeader = "X-Request-Id"

type requestIDKey struct{}

// WithRequestID returns a context whose requests, retries included, appear under id in the logs of the nodes.
// A node replaces an id that is not 1 to 128 visible ASCII characters.
func WithRequestID(ctx context.Context, id string) context.Context {
	return context.WithValue(ctx, requestIDKey{}, []string{id})
}

func setRequestIDHeader(ctx context.Context, header http.Header) {
	if values, ok := ctx.Value(requestIDKey{}).([]string); ok {
		header[requestIDHeader] = values
	}
}
