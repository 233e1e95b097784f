package upload

import (
	"context"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/platform/peerhealth"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
)

type sealedBlob struct {
	location core.Location
	hostName string // confirmed by the node
	epoch    core.Epoch
	session  *session // nil for a small blob
}

// Seal makes the body durable as pending blobs on two distinct hosts, and returns their locations
// and their lowest epoch. Each call creates blobs with new IDs, even if earlier ones were deleted.
// An empty body has no blobs.
func (u *Upload) Seal(ctx context.Context) ([]core.Location, core.Epoch, error) {
	sealed := u.uploader.SealAll(ctx, []*Upload{u})[0]
	return sealed.Blobs, sealed.Epoch, sealed.Err
}

func (u *Upload) sealLarge(ctx context.Context) Sealed {
	u.isNew = true
	if err := u.flushSpool(ctx); err != nil {
		return u.completeSeal(nil, err)
	}
	sealed, err := u.sealSessions(ctx)
	if core.IsLost(err) { // the blob that a replacement host was to pull is gone
		err = blobrpc.NewUnavailableError(err)
	}
	return u.completeSeal(sealed, err)
}

// completeSeal checks the blobs of two hosts, and puts a local one first.
func (u *Upload) completeSeal(sealed []sealedBlob, err error) Sealed {
	if err == nil {
		err = u.uploader.checkDistinctHosts(sealed[0], sealed[1])
	}
	if err != nil {
		return Sealed{Err: fmt.Errorf("seal content %s: %w", u.fingerprint, err)}
	}
	if sealed[1].location.Node == u.uploader.Self {
		slices.Reverse(sealed)
	}
	blobs := []core.Location{sealed[0].location, sealed[1].location}
	return Sealed{Blobs: blobs, Epoch: min(sealed[0].epoch, sealed[1].epoch)}
}

// checkDistinctHosts catches a membership that has changed since the two nodes were selected.
func (u *Uploader) checkDistinctHosts(first, second sealedBlob) error {
	firstMember, secondMember := u.Placer.GetMember(first.location.Node), u.Placer.GetMember(second.location.Node)
	if first.hostName == second.hostName || firstMember.Host == secondMember.Host {
		return fmt.Errorf("%w: nodes %s and %s share a host", core.ErrUnavailable, firstMember.ID, secondMember.ID)
	}
	return nil
}

// sealSessions seals the sessions. In place of a failed or slow one, another host pulls the first
// blob that is sealed. It does so into a session, so that sealing again copies nothing.
func (u *Upload) sealSessions(ctx context.Context) ([]sealedBlob, error) {
	sessions := u.sessions
	var nodes []core.NodeID
	for _, session := range sessions {
		nodes = append(nodes, session.node)
	}
	originals := make(chan hedge.Outcome[sealedBlob], len(sessions))
	sourceCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	source := core.Content{Fingerprint: u.fingerprint, Size: u.size}
	sourceErr, sourceReady := errSessionClosed, make(chan struct{})
	go func() {
		defer close(sourceReady)
		for count := 0; count < len(sessions) && sourceErr != nil; count++ {
			select {
			case original := <-originals:
				source.Replicas, sourceErr = []core.Location{original.Result.location}, original.Err
			case <-sourceCtx.Done():
			}
		}
	}()
	sealed, err := hedge.Operation[sealedBlob]{
		RequiredCount: redundancy.MinReplicaCount,
		Delay:         hedge.StallDelay,
		SelectNode:    u.uploader.Placer.NewWriteSelector(core.BlobSize{StoredBytes: u.size}, nodes, nil),
		Attempt: func(ctx context.Context, node core.NodeID) (sealedBlob, error) {
			if index := slices.Index(nodes, node); index >= 0 {
				result, err := sessions[index].sealBlob(ctx, u.fingerprint, u.size)
				originals <- hedge.Outcome[sealedBlob]{Result: result, Err: err}
				role := u.uploader.Placer.GetMember(node).Role
				if err == nil && role != core.Active && role != core.Draining {
					// The index would refuse this blob. It still serves as the source of its replacement.
					err = fmt.Errorf("%w: node %s was removed during the upload", core.ErrUnavailable, node)
				}
				return result, err
			}
			if <-sourceReady; sourceErr != nil {
				return sealedBlob{}, fmt.Errorf("%w: %w", peerhealth.ErrNoSource, sourceErr)
			}
			coverage.Mark("seal replaced a failed host")
			size := u.uploader.EstimateReplicaSize(ctx, source)
			replacement, err := u.uploader.openSession(ctx, node, size.StoredBytes)
			if err != nil {
				return sealedBlob{}, err
			}
			return replacement.copyBlob(ctx, pullSource{Content: source})
		},
		Discard: func(late sealedBlob) { late.session.close() },
	}.RunAttempts(ctx, u.uploader.Peers)
	u.sessions = nil
	for _, result := range sealed {
		u.sessions = append(u.sessions, result.session)
	}
	for _, session := range sessions {
		if !slices.Contains(u.sessions, session) {
			session.close()
		}
	}
	return sealed, err
}
