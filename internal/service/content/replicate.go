package content

import (
	"context"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// replicator makes other hosts copy stored content.
type replicator struct {
	*host
	uploader *uploader
}

// Replicate creates one verified, durable, pending copy of content on a host that has none of keep, and
// on none of the nodes excluded. That host pulls each block from any replica that has it intact.
// The error is core.ErrContentMissing if every replica definitely lacks some block, and otherwise
// core.ErrNoSpace or core.ErrUnavailable.
func (r *replicator) Replicate(
	ctx context.Context, content core.Content, keep []core.Location, excluded ...core.NodeID,
) (core.Location, core.Epoch, error) {
	return r.replicateContent(ctx, pullSource{Content: content}, keep, excluded)
}

// ReplicateInBackground is Replicate at a rate that leaves the target's disk to client traffic.
func (r *replicator) ReplicateInBackground(
	ctx context.Context, content core.Content, keep []core.Location, excluded ...core.NodeID,
) (core.Location, core.Epoch, error) {
	if r.isSmall(content.Size) { // on the target, the wait would look like a slow host
		selected, batch := r.pacers.smallCopies, r.describeCopy(content, int(content.Size))
		if batch.isCritical || len(keep) < len(content.Replicas) {
			selected = r.pacers.smallRepairs
		}
		if _, err := selected.scheduleBatch(ctx, batch); err != nil {
			return core.Location{}, 0, err
		}
	}
	return r.replicateContent(ctx, pullSource{Content: content, IsPaced: true}, keep, excluded)
}

// describeCopy returns the transfer of size bytes of content to a new replica.
func (h *host) describeCopy(content core.Content, size int) transferBatch {
	nodes := slices.DeleteFunc(listNodes(content.Replicas), func(node core.NodeID) bool {
		return h.placement.getMember(node).Liveness != core.Alive
	})
	return transferBatch{count: 1, size: size, nodes: nodes, isCritical: len(nodes) < redundancy.MinReplicaCount}
}

func listNodes(locations []core.Location) (nodes []core.NodeID) {
	for _, location := range locations {
		nodes = append(nodes, location.Node)
	}
	return nodes
}

func (r *replicator) replicateContent(
	ctx context.Context, source pullSource, keep []core.Location, excluded []core.NodeID,
) (core.Location, core.Epoch, error) {
	copyBlob := r.copyLargeBlob
	if r.isSmall(source.Content.Size) {
		copyBlob = r.copySmallBlob
	}
	sealed, err := copyBlob(ctx, source, r.placement.newWriteSelector(source.Content.Size, nil, keep, excluded...))
	if err != nil {
		return core.Location{}, 0, fmt.Errorf("replicate content %s: %w", source.Content.Fingerprint, err)
	}
	return sealed.location, sealed.epoch, nil
}

func (r *replicator) copySmallBlob(
	ctx context.Context, source pullSource, selectNode nodeSelector,
) (sealedBlob, error) {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	outcomes, err := hedge[outcome[sealedBlob]]{
		requiredCount: 1,
		delay:         maxHedgeDelay,
		selectNode:    selectNode,
		attempt: func(ctx context.Context, node core.NodeID) (outcome[sealedBlob], error) {
			sealed, err := r.uploader.putBlob(ctx, node, source.Content.Fingerprint, putRequest{Source: source})
			if blob.IsLost(err) {
				return outcome[sealedBlob]{err: err}, nil // final: another target would find the same
			}
			return outcome[sealedBlob]{result: sealed}, err
		},
	}.runAttempts(ctx, r.peers)
	if err != nil {
		return sealedBlob{}, err
	}
	return outcomes[0].result, outcomes[0].err
}

func (r *replicator) copyLargeBlob(
	ctx context.Context, source pullSource, selectNode nodeSelector,
) (sealedBlob, error) {
	sessions, err := r.uploader.openSessions(ctx, 1, source.Content.Size, selectNode)
	if err != nil {
		return sealedBlob{}, err
	}
	defer closeSessions(sessions)
	return sessions[0].copyBlob(ctx, source)
}

// copyBlob fills an empty session from source and seals it.
func (s *session) copyBlob(ctx context.Context, source pullSource) (sealedBlob, error) {
	if _, err := s.callCommand(ctx, uploadCommand{Kind: commandPull, Source: source}); err != nil {
		return sealedBlob{}, err
	}
	return s.sealBlob(ctx, source.Content.Fingerprint, source.Content.Size)
}
