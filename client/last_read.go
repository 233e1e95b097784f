package client

import (
	"context"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

type keepLastReadKey struct{}

// KeepLastRead returns a context whose reads do not extend the life of files and images under a retention rule
// that counts reads. It is for backups and scanners.
func KeepLastRead(ctx context.Context) context.Context {
	return context.WithValue(ctx, keepLastReadKey{}, true)
}

func setLastReadHeader(ctx context.Context, header http.Header) {
	if ctx.Value(keepLastReadKey{}) != nil {
		header.Set(wire.KeepLastReadHeader, "true")
	}
}
