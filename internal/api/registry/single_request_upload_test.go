package registry

import (
	"context"
	"testing"

	"github.com/opencontainers/go-digest"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
)

func TestSweepKeepsTheChunkOfASingleRequestUpload(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		blobDigest := digest.SHA512.FromBytes(image.layer).String()
		sweeping := image.withVolume(sweepingVolume{image.getVolume()})
		sweeping.requireStatus(201, "POST", "/v2/app/blobs/uploads/?digest="+blobDigest, image.layer)
		sweeping.requireStatus(400, "POST", "/v2/app/blobs/uploads/?digest="+blobDigest, image.config)
		listing, err := image.getVolume().List(t.Context(), core.ListRequest{Prefix: uploadPrefix})
		require.NoError(t, err)
		require.Empty(t, listing.Files)
	})
}

// sweepingVolume sweeps the uploads before each listing.
type sweepingVolume struct{ access.Volume }

func (v sweepingVolume) List(ctx context.Context, request core.ListRequest) (core.Listing, error) {
	if err := uploadLayout.Sweep(ctx, v.Volume); err != nil {
		return core.Listing{}, err
	}
	return v.Volume.List(ctx, request)
}
