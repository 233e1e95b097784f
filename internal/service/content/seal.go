package content

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// errNoSource is the failure of a replacement host that had nothing to copy.
var errNoSource = errors.New("no host holds the upload")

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
	if u.size == 0 {
		return nil, u.uploader.endpoint.Epochs().Now(), nil
	}
	u.isNew = true
	if err := u.flushSpool(ctx); err != nil {
		return nil, 0, fmt.Errorf("seal content %s: %w", u.fingerprint, err)
	}
	sealBlobs := u.sealSessions
	if u.memory != nil {
		sealBlobs = u.sealMemory
	}
	sealed, err := sealBlobs(ctx)
	if blob.IsLost(err) { // the blob that a replacement host was to pull is gone
		err = newUnavailableError(err)
	}
	if err == nil {
		err = u.uploader.checkDistinctHosts(sealed[0], sealed[1])
	}
	if err != nil {
		return nil, 0, fmt.Errorf("seal content %s: %w", u.fingerprint, err)
	}
	if sealed[1].location.Node == u.uploader.self {
		slices.Reverse(sealed)
	}
	return []core.Location{sealed[0].location, sealed[1].location}, min(sealed[0].epoch, sealed[1].epoch), nil
}

// checkDistinctHosts catches a membership that has changed since the two nodes were selected.
func (u *uploader) checkDistinctHosts(first, second sealedBlob) error {
	firstMember, secondMember := u.placement.getMember(first.location.Node), u.placement.getMember(second.location.Node)
	if first.hostName == second.hostName || firstMember.Host == secondMember.Host {
		return fmt.Errorf("%w: nodes %s and %s share a host", core.ErrUnavailable, firstMember.ID, secondMember.ID)
	}
	return nil
}

func (u *Upload) sealMemory(ctx context.Context) ([]sealedBlob, error) {
	memory := u.memory
	if !u.isMemoryFinal { // an attempt of an earlier Seal may still read memory
		compressBody(memory)
		u.isMemoryFinal = true
	}
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	defer u.uploader.sealLatency.recordSince(time.Now())
	selectNode := u.uploader.placement.newUploadSelector(u.size)
	return hedge[sealedBlob]{
		requiredCount: redundancy.MinReplicaCount,
		delay:         u.uploader.sealLatency.getHedgeDelay(),
		selectNode: func(active []core.NodeID) (core.NodeID, bool) {
			node, ok := selectNode(active)
			if ok {
				memory.retain() // here, because the attempt may start after Close
			}
			return node, ok
		},
		attempt: func(ctx context.Context, node core.NodeID) (sealedBlob, error) {
			defer memory.release()
			return u.uploader.putBlob(ctx, node, u.fingerprint, putRequest{Data: memory.data, RawSize: int(u.size)})
		},
	}.runAttempts(ctx, u.uploader.peers)
}

// putBlob creates a small blob on node.
func (u *uploader) putBlob(
	ctx context.Context, node core.NodeID, fingerprint core.Fingerprint, request putRequest,
) (sealedBlob, error) {
	request.Fingerprint = fingerprint
	request.ExpectedHost = u.placement.getRegisteredHost(node)
	response, err := putMethod.Call(ctx, u.endpoint, node, &request)
	if err != nil {
		return sealedBlob{}, classifyWriteError(err)
	}
	location := core.Location{Node: node, Blob: response.ID}
	return sealedBlob{location: location, hostName: request.ExpectedHost, epoch: response.Epoch}, nil
}

// classifyWriteError turns the failures of a target host into core.ErrUnavailable.
func classifyWriteError(err error) error {
	if isNoSpace(err) || blob.IsLost(err) || errors.Is(err, core.ErrUnavailable) {
		return err
	}
	return newUnavailableError(err)
}

// newUnavailableError keeps the text of err and drops its class.
func newUnavailableError(err error) error {
	return fmt.Errorf("%w: %s", core.ErrUnavailable, err.Error())
}

// sealSessions seals the sessions. In place of a failed or slow one, another host pulls the first
// blob that is sealed. It does so into a session, so that sealing again copies nothing.
func (u *Upload) sealSessions(ctx context.Context) ([]sealedBlob, error) {
	sessions := u.sessions
	var nodes []core.NodeID
	for _, session := range sessions {
		nodes = append(nodes, session.node)
	}
	originals := make(chan outcome[sealedBlob], len(sessions))
	sourceCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	source := core.Content{Fingerprint: u.fingerprint, Size: u.size}
	sourceErr, sourceReady := errSessionClosed, make(chan struct{})
	go func() {
		defer close(sourceReady)
		for count := 0; count < len(sessions) && sourceErr != nil; count++ {
			select {
			case original := <-originals:
				source.Replicas, sourceErr = []core.Location{original.result.location}, original.err
			case <-sourceCtx.Done():
			}
		}
	}()
	sealed, err := hedge[sealedBlob]{
		requiredCount: redundancy.MinReplicaCount,
		delay:         stallDelay,
		selectNode:    u.uploader.placement.newWriteSelector(u.size, nodes, nil),
		attempt: func(ctx context.Context, node core.NodeID) (sealedBlob, error) {
			if index := slices.Index(nodes, node); index >= 0 {
				result, err := sessions[index].sealBlob(ctx, u.fingerprint, u.size)
				originals <- outcome[sealedBlob]{result: result, err: err}
				role := u.uploader.placement.getMember(node).Role
				if err == nil && role != core.Active && role != core.Draining {
					// The index would refuse this blob. It still serves as the source of its replacement.
					err = fmt.Errorf("%w: node %s was removed during the upload", core.ErrUnavailable, node)
				}
				return result, err
			}
			if <-sourceReady; sourceErr != nil {
				return sealedBlob{}, fmt.Errorf("%w: %w", errNoSource, sourceErr)
			}
			coverage.Mark("seal replaced a failed host")
			replacement, err := u.uploader.openSession(ctx, node, u.size)
			if err != nil {
				return sealedBlob{}, err
			}
			return replacement.copyBlob(ctx, pullSource{Content: source})
		},
		discard: func(late sealedBlob) { late.session.close() },
	}.runAttempts(ctx, u.uploader.peers)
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
