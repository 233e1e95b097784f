package blobrpc

import (
	"context"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/peerhealth"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

var deleteMethod = rpc.NewMethod[deleteRequest, codec.Empty]("content.Delete")

// Delete durably removes blobs from node. It is idempotent.
func (h *Host) Delete(ctx context.Context, node core.NodeID, keys []blob.Key) error {
	return h.DeleteUnlisted(ctx, node, keys, 0)
}

// DeleteUnlisted is Delete for the leader of an index shard at generation. It fails with core.ErrPrecondition if node
// knows a newer one: a forced recovery may have replaced the shard by one that still lists the blobs.
func (h *Host) DeleteUnlisted(ctx context.Context, node core.NodeID, keys []blob.Key, generation uint64) error {
	ctx, cancel := context.WithTimeout(ctx, ProgressTimeout)
	defer cancel()
	if _, err := deleteMethod.Call(ctx, h.Endpoint, node, &deleteRequest{Keys: keys, Generation: generation}); err != nil {
		return fmt.Errorf("delete %d blobs on node %s: %w", len(keys), node, err)
	}
	return nil
}

func (h *Host) serveDelete(_ context.Context, request *deleteRequest) (*codec.Empty, error) {
	for _, key := range request.Keys {
		if request.Generation != 0 && h.GetIndexGeneration != nil &&
			h.GetIndexGeneration(key.Fingerprint) > request.Generation {
			return nil, fmt.Errorf("%w: generation %d of the index shard of %s is superseded",
				core.ErrPrecondition, request.Generation, key.Fingerprint)
		}
	}
	return &codec.Empty{}, h.Store.Delete(request.Keys)
}

// syncNode makes a healthy node sync its metadata log.
func (h *Host) syncNode(ctx context.Context, node core.NodeID) error {
	if h.Peers.GetStatus(node).Health != peerhealth.Healthy {
		return core.ErrUnavailable
	}
	_, err := deleteMethod.Call(ctx, h.Endpoint, node, &deleteRequest{})
	return err
}

var storedSizeMethod = rpc.NewMethod[blob.Key, storedSizeResponse]("content.GetStoredSize")

// FetchStoredSize returns the size of a replica after compression.
func (h *Host) FetchStoredSize(
	ctx context.Context, fingerprint core.Fingerprint, replica core.Location,
) (int64, error) {
	storedSize, err := h.requestStoredSize(ctx, fingerprint, replica)
	if err != nil {
		// The loss of one replica must not pass for that of the content.
		return 0, fmt.Errorf("%w: no size for the blob of %s on node %s (%s)",
			core.ErrUnavailable, fingerprint, replica.Node, err.Error())
	}
	return storedSize, nil
}

func (h *Host) requestStoredSize(
	ctx context.Context, fingerprint core.Fingerprint, replica core.Location,
) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, ProgressTimeout)
	defer cancel()
	key := blob.Key{Fingerprint: fingerprint, ID: replica.Blob}
	response, err := storedSizeMethod.Call(ctx, h.Endpoint, replica.Node, &key)
	if err != nil {
		return 0, err
	}
	return response.StoredSize, nil
}

func (h *Host) serveStoredSize(_ context.Context, key *blob.Key) (*storedSizeResponse, error) {
	reader, err := h.Store.OpenReader(*key)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return &storedSizeResponse{StoredSize: reader.GetInfo().StoredSize}, nil
}

// IsDeleteRequest reports whether frame, an encoded call to a peer, deletes blobs.
func IsDeleteRequest(frame []byte) bool { return deleteMethod.DecodeRequest(frame) != nil }
