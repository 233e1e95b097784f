package repair

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/service/content"
	"github.com/wutong-build/dedupvol/internal/service/content/probe"
)

// ProbeTimeout bounds the wait for hosts of which too few answer.
const ProbeTimeout = probe.SilenceTimeout

// ProbeDurability asks the hosts of stored for their blobs, until the answers make it durable.
func ProbeDurability(ctx context.Context, service *content.Service, stored core.Content) redundancy.ProbeResult {
	return probeHosts(ctx, service, stored, redundancy.MinReplicaCount)
}

func probeHosts(
	ctx context.Context, service *content.Service, stored core.Content, requiredHostCount int,
) redundancy.ProbeResult {
	ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	return redundancy.ProbeResult{Content: stored, Presence: service.Probe(ctx, stored, requiredHostCount)}
}

// probeBlobs probes all blobs of stored, unless a save waits. A node that is alive gets the whole
// ProbeTimeout to answer. The repair would otherwise keep replacing the blobs of slow hosts.
func (r *Repairer) probeBlobs(ctx context.Context, stored core.Content, isUrgent bool) redundancy.ProbeResult {
	if isUrgent {
		return ProbeDurability(ctx, r.config.Content, stored)
	}
	probed := probeHosts(ctx, r.config.Content, stored, math.MaxInt)
	var probes sync.WaitGroup
	for position, location := range stored.ListLocations() {
		member, _ := r.config.Members.GetMember(location.Node)
		if member.Liveness == core.Alive && probed.Presence[position] == core.Unknown {
			single := isolateBlob(stored, location)
			probes.Go(func() { probed.Presence[position] = probeHosts(ctx, r.config.Content, single, 1).Presence[0] })
		}
	}
	probes.Wait()
	return probed
}

// verifyRemaining has the hosts hash the blobs that a trim leaves. The surplus may be an upload that a save has sealed
// because it could not confirm them. It returns core.ErrPrecondition if one is damaged, so that the repair plans again.
func (r *Repairer) verifyRemaining(ctx context.Context, remaining core.Content) error {
	timeout := time.Minute + probe.EstimateMaxReadDuration(remaining.Size)
	var blobs []core.Content
	for _, location := range remaining.ListLocations() {
		blobs = append(blobs, isolateBlob(remaining, location))
	}
	for _, results := range r.config.Content.VerifyAll(ctx, blobs, 1, probe.Verification{Timeout: timeout}) {
		for _, verified := range results {
			switch node := verified.Replicas[0].Node; verified.Presence[0] {
			case core.Missing:
				return fmt.Errorf("%w: the blob on node %s is damaged", core.ErrPrecondition, node)
			case core.Unknown:
				return fmt.Errorf("%w: node %s has not verified its blob", core.ErrUnavailable, node)
			}
		}
	}
	return nil
}

// isolateBlob returns a content whose probe waits for the blob at location, however the others answer.
func isolateBlob(stored core.Content, location core.Location) core.Content {
	return core.Content{Fingerprint: stored.Fingerprint, Size: stored.Size, Replicas: []core.Location{location}}
}

// LocateContent returns the listed blobs of some content, and its size after compression. That is zero
// if neither the index nor a host that answers knows it.
func (r *Repairer) LocateContent(ctx context.Context, fingerprint core.Fingerprint) (core.Content, int64, error) {
	entry, err := r.index.Lookup(ctx, fingerprint)
	stored := entry.ToContent(fingerprint)
	if err != nil || entry.Encoding != nil {
		return stored, entry.StoredSize, err
	}
	for _, replica := range probeHosts(ctx, r.config.Content, stored, 1).SelectLocations(core.Present) {
		if storedSize, err := r.config.Content.FetchStoredSize(ctx, fingerprint, replica); err == nil {
			return stored, storedSize, nil
		}
	}
	return stored, entry.StoredSize, nil
}
