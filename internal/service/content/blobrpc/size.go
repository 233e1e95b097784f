package blobrpc

import (
	"context"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
)

// EstimateReplicaSize returns the space that a new replica of content needs. It asks a host for the stored size only if
// some node might lack the space for the uncompressed bytes, which it otherwise assumes.
func (h *Host) EstimateReplicaSize(ctx context.Context, content core.Content) core.BlobSize {
	size := core.BlobSize{StoredBytes: content.Size, IsSmall: h.IsSmall(content.Size)}
	if content.Encoding != nil {
		size.StoredBytes = content.Encoding.StoredSize
		return size
	}
	mayLackSpace := func(member core.Member) bool {
		return member.Role == core.Active && member.GetUsableBytes(size.IsSmall) < 2*content.Size
	}
	if members, _ := h.Members.ListMembers(); !slices.ContainsFunc(members, mayLackSpace) {
		return size
	}
	storedSizes, err := hedge.Operation[int64]{
		RequiredCount: 1,
		Delay:         hedge.MaxDelay,
		SelectNode:    h.Placer.NewReadSelector(content.Replicas),
		Attempt: func(ctx context.Context, node core.NodeID) (int64, error) {
			replica := content.Replicas[slices.IndexFunc(content.Replicas, func(replica core.Location) bool {
				return replica.Node == node
			})]
			return h.requestStoredSize(ctx, content.Fingerprint, replica)
		},
	}.RunAttempts(ctx, h.Peers)
	if err == nil { // Otherwise the copy reports why no replica is readable.
		size.StoredBytes = storedSizes[0]
	}
	return size
}
