package upload

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/service/content/placement"
)

// Sealed is the result of SealAll for one Upload.
type Sealed struct {
	// Blobs are durable on at least two hosts, and Epoch is their lowest.
	Blobs []core.Location
	Epoch core.Epoch
	// Encoding is nil unless Blobs are its fragments. It has a placeholder for each of the others.
	Encoding *core.Encoding
	// Extra is nil unless a further host is still writing a replica.
	Extra *ExtraReplica
	Err   error
}

// ExtraReplica is a replica that a save does not wait for. Unless the caller lists it, it is removed like any pending blob.
type ExtraReplica struct {
	run *sealRun
	// index is that of the upload among those of run.
	index int
}

// Wait returns the blob and its epoch, or false if no host has stored one. It ends at the latest with the node.
func (e *ExtraReplica) Wait() (core.Location, core.Epoch, bool) {
	if <-e.run.ended; e.run.extra == nil {
		return core.Location{}, 0, false
	}
	return e.run.extra[e.index].location, e.run.extra[e.index].epoch, true
}

// sealRun writes the replicas of some uploads, which share their hosts.
type sealRun struct {
	*Uploader
	// acknowledged has, for each host that the saves have waited for, the blob of each upload.
	acknowledged [][]sealedBlob
	err          error
	// expectsExtra means that a further host may still succeed. extra has its blobs once ended is closed.
	expectsExtra bool
	extra        []sealedBlob
	ended        chan struct{}
}

// runSeal returns once operation has succeeded on two hosts. If those share a zone, it waits up to operation.Delay for
// a third, and for two sites without a limit.
// The operation then continues, for at most timeout in all unless that is zero, and finally release is called.
func (u *Uploader) runSeal(
	ctx context.Context, operation hedge.Operation[[]sealedBlob], timeout time.Duration, release func(*sealRun),
) *sealRun {
	run := &sealRun{Uploader: u, ended: make(chan struct{})}
	results, returned := make(chan []sealedBlob, placement.MaxAttempts), make(chan struct{})
	defer close(returned)
	operation.RequiredCount, operation.OnResult = redundancy.MinReplicaCount, func(blobs []sealedBlob) { results <- blobs }
	if u.Placer.RequiresTwoSites() {
		operation.IsSufficient = u.Placer.IsSpread
	}
	operationCtx, cancel := u.Group.BindContext(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancel)()
	var operationErr error
	go func() {
		if timeout > 0 {
			defer time.AfterFunc(timeout, cancel).Stop()
		}
		_, operationErr = operation.RunAttempts(operationCtx, u.Peers)
		cancel()
		close(results)
		<-returned
		for extra := range results {
			if run.checkDistinctHosts(extra) == nil {
				run.extra = extra
			}
			if extra[0].session != nil {
				extra[0].session.close()
			}
		}
		release(run)
		close(run.ended)
	}()
	if isRunning := run.collectResults(results, &operation); !isRunning {
		run.err = cmp.Or(run.err, operationErr)
	} else {
		run.expectsExtra = len(run.acknowledged) < operation.DesiredCount
	}
	return run
}

// collectResults returns false if results was closed.
func (r *sealRun) collectResults(results <-chan []sealedBlob, operation *hedge.Operation[[]sealedBlob]) (isRunning bool) {
	var zoneTimeout <-chan time.Time
	for {
		select {
		case <-zoneTimeout:
			return true
		case blobs, isOpen := <-results:
			if !isOpen {
				return false
			}
			r.err = cmp.Or(r.err, r.checkDistinctHosts(blobs))
			r.acknowledged = append(r.acknowledged, blobs)
		}
		if len(r.acknowledged) < redundancy.MinReplicaCount {
			continue
		}
		nodes := batching.Map(r.acknowledged, func(blobs []sealedBlob) core.NodeID { return blobs[0].location.Node })
		if r.Placer.IsSpread(nodes) {
			return true
		}
		if operation.IsSufficient == nil {
			zoneTimeout = time.After(operation.Delay)
		}
	}
}

// checkDistinctHosts catches a membership that has changed since the nodes were selected.
func (r *sealRun) checkDistinctHosts(added []sealedBlob) error {
	member := r.Placer.GetMember(added[0].location.Node)
	for _, blobs := range r.acknowledged {
		other := r.Placer.GetMember(blobs[0].location.Node)
		if blobs[0].hostName == added[0].hostName || other.Host == member.Host {
			return fmt.Errorf("%w: nodes %s and %s share a host", core.ErrUnavailable, other.ID, member.ID)
		}
	}
	return nil
}

// getResult returns the blobs of the upload at index, with a local one first.
func (r *sealRun) getResult(index int, fingerprint core.Fingerprint) Sealed {
	if r.err != nil {
		return newSealFailure(fingerprint, r.err)
	}
	sealed := Sealed{Epoch: r.acknowledged[0][index].epoch}
	for _, blobs := range r.acknowledged {
		sealed.Blobs, sealed.Epoch = append(sealed.Blobs, blobs[index].location), min(sealed.Epoch, blobs[index].epoch)
		if last := len(sealed.Blobs) - 1; sealed.Blobs[last].Node == r.Self {
			sealed.Blobs[0], sealed.Blobs[last] = sealed.Blobs[last], sealed.Blobs[0]
		}
	}
	if r.expectsExtra {
		sealed.Extra = &ExtraReplica{run: r, index: index}
	}
	return sealed
}

func newSealFailure(fingerprint core.Fingerprint, err error) Sealed {
	return Sealed{Err: fmt.Errorf("seal content %s: %w", fingerprint, err)}
}
