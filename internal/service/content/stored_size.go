package content

import (
	"context"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

var storedSizeMethod = rpc.NewMethod[blob.Key, storedSizeResponse]("content.GetStoredSize")

// FetchStoredSize returns the size of a replica after compression.
func (s *Service) FetchStoredSize(ctx context.Context, fingerprint core.Fingerprint, replica core.Location) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	key := blob.Key{Fingerprint: fingerprint, ID: replica.Blob}
	response, err := storedSizeMethod.Call(ctx, s.endpoint, replica.Node, &key)
	if err != nil {
		// The loss of one replica must not pass for that of the content.
		return 0, fmt.Errorf("%w: no size for blob %s on node %s (%s)", core.ErrUnavailable, key, replica.Node, err.Error())
	}
	return response.StoredSize, nil
}

func (s *peerServer) serveStoredSize(_ context.Context, key *blob.Key) (*storedSizeResponse, error) {
	reader, err := s.store.OpenReader(*key)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return &storedSizeResponse{StoredSize: reader.GetInfo().StoredSize}, nil
}
