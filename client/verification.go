package client

import (
	"context"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

type verifyDuplicatesKey struct{}

// VerifyDuplicates returns a context whose saves have the cluster hash the stored copies of a duplicate, also if they
// are so many that it would trust them. Put, PutBlob and ApplyBatch then replace copies whose damage is still undetected.
func VerifyDuplicates(ctx context.Context) context.Context {
	return context.WithValue(ctx, verifyDuplicatesKey{}, true)
}

func setVerificationHeader(ctx context.Context, header http.Header) {
	if ctx.Value(verifyDuplicatesKey{}) != nil {
		header.Set(wire.VerifyDuplicatesHeader, "true")
	}
}
