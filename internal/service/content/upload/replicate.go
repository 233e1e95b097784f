package upload

import (
	"context"
	"errors"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
)

// Replicate creates one verified, durable, pending copy of content on a host that has none of keep, and
// on none of the nodes excluded. That host pulls each block from any replica that has it intact.
// The error is core.ErrContentMissing if every replica definitely lacks some block, and otherwise
// core.ErrNoSpace or core.ErrUnavailable.
func (u *Uploader) Replicate(
	ctx context.Context, content core.Content, keep []core.Location, excluded ...core.NodeID,
) (core.Location, core.Epoch, error) {
	return u.replicateContent(ctx, pullSource{Content: content}, keep, excluded)
}

// ReplicateInBackground is Replicate at a rate that leaves the target's disk to client traffic.
func (u *Uploader) ReplicateInBackground(
	ctx context.Context, content core.Content, keep []core.Location, excluded ...core.NodeID,
) (core.Location, core.Epoch, error) {
	if u.IsSmall(content.Size) { // on the target, the wait would look like a slow host
		selected, batch := u.Pacers.SmallCopies, u.receiver.describeCopy(content, int(content.Size))
		if batch.IsCritical || len(keep) < len(content.Replicas) {
			selected = u.Pacers.SmallRepairs
		}
		if _, err := selected.ScheduleBatch(ctx, batch); err != nil {
			return core.Location{}, 0, err
		}
	}
	return u.replicateContent(ctx, pullSource{Content: content, IsPaced: true}, keep, excluded)
}

func (u *Uploader) replicateContent(
	ctx context.Context, source pullSource, keep []core.Location, excluded []core.NodeID,
) (_ core.Location, _ core.Epoch, err error) {
	size := u.EstimateReplicaSize(ctx, source.Content)
	selectNode := u.Placer.NewWriteSelector(size, nil, keep, excluded...)
	var sealed sealedBlob
	if size.IsSmall {
		sealed, err = u.copySmallBlob(ctx, source, selectNode)
	} else {
		sealed, err = u.copyLargeBlob(ctx, source, size.StoredBytes, selectNode)
	}
	if err != nil {
		return core.Location{}, 0, fmt.Errorf("replicate content %s: %w", source.Content.Fingerprint, err)
	}
	return sealed.location, sealed.epoch, nil
}

func (u *Uploader) copySmallBlob(
	ctx context.Context, source pullSource, selectNode hedge.Selector,
) (sealedBlob, error) {
	ctx, cancel := context.WithTimeout(ctx, blobrpc.ProgressTimeout)
	defer cancel()
	outcomes, err := hedge.Operation[hedge.Outcome[sealedBlob]]{
		RequiredCount: 1,
		Delay:         hedge.MaxDelay,
		SelectNode:    selectNode,
		Attempt: func(ctx context.Context, node core.NodeID) (hedge.Outcome[sealedBlob], error) {
			request := &copyRequest{Contents: []core.Content{source.Content}, IsPaced: source.IsPaced}
			switch sealed, err := u.requestCopies(ctx, node, request); {
			case core.IsLost(err):
				return hedge.Outcome[sealedBlob]{Err: err}, nil // final: another target would find the same
			case err != nil:
				return hedge.Outcome[sealedBlob]{}, err
			default:
				return hedge.Outcome[sealedBlob]{Result: sealed[0]}, nil
			}
		},
	}.RunAttempts(ctx, u.Peers)
	if err != nil {
		return sealedBlob{}, err
	}
	return outcomes[0].Result, outcomes[0].Err
}

// copyLargeBlob tries the next node of selectNode if one becomes full.
func (u *Uploader) copyLargeBlob(
	ctx context.Context, source pullSource, storedSize int64, selectNode hedge.Selector,
) (sealedBlob, error) {
	sessions, err := u.openSessions(ctx, 1, 1, storedSize, selectNode)
	if err != nil {
		return sealedBlob{}, err
	}
	sealed, err := sessions[0].copyBlob(ctx, source)
	if closeSessions(sessions); errors.Is(err, core.ErrNoSpace) {
		u.Peers.RecordFailure(sessions[0].node, err)
		if next, nextErr := u.copyLargeBlob(ctx, source, storedSize, selectNode); nextErr == nil {
			return next, nil
		}
	}
	return sealed, err
}

// copyBlob fills an empty session from source and seals it.
func (s *session) copyBlob(ctx context.Context, source pullSource) (sealedBlob, error) {
	if _, err := s.callCommand(ctx, uploadCommand{Kind: commandPull, Source: source}); err != nil {
		return sealedBlob{}, err
	}
	return s.sealBlob(ctx, source.Content.Fingerprint, source.Content.Size)
}
