package volume

import (
	"context"
	"io"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/platform/peerhealth"
	"github.com/wutong-build/dedupvol/internal/platform/tracing"
)

// The link of a small file names two of its replicas, so that a read needs no lookup. Nothing updates that hint. A read
// verifies the bytes by their fingerprint as usual, and after any failure starts again from the index. See
// journal/replica-hints.md.

// hintTimeout leaves time for a hedge to the second host of a hint.
const hintTimeout = hedge.MaxDelay + 2*hedge.MinDelay

// selectReplicaHint takes the blobs that hosts have just confirmed. It returns nothing for content that may be coded.
func (s *save) selectReplicaHint(confirmed []core.Location) []core.Location {
	mayBeCoded := s.entry.Encoding != nil || s.entry.Size >= redundancy.GetMinCodedSize(s.config.Content.Store.BlockSize())
	if mayBeCoded || len(confirmed) < redundancy.MinReplicaCount ||
		!s.config.Router.Endpoint().Versions().IsActive(core.Version5) {
		return nil
	}
	if endpoint := s.config.Router.Endpoint(); endpoint.IsInOtherSite(confirmed[0].Node) {
		confirmed = slices.SortedStableFunc(slices.Values(confirmed), func(a, b core.Location) int {
			return endpoint.CompareSites(endpoint.GetSite(a.Node), endpoint.GetSite(b.Node))
		})
	}
	return confirmed[:redundancy.MinReplicaCount]
}

// getHintedContent has no replicas if the node has cached the entry of file, or avoids a host of its hint. Neither has
// it if all those are in other sites, because the index may list a replica in this one.
func (v *Volume) getHintedContent(file *core.File) core.Content {
	isImpaired := func(replica core.Location) bool {
		return v.config.Content.Peers.GetStatus(replica.Node).ReadHealth != peerhealth.Healthy
	}
	isNear := func(replica core.Location) bool { return !v.config.Router.Endpoint().IsInOtherSite(replica.Node) }
	hinted := core.Content{Fingerprint: file.Fingerprint, Size: file.Size}
	if !v.entries.Contains(file.Fingerprint) && !slices.ContainsFunc(file.ReplicaHint, isImpaired) &&
		slices.ContainsFunc(file.ReplicaHint, isNear) {
		hinted.Replicas = file.ReplicaHint
	}
	return hinted
}

// openFile is openContent that tries the hint of file first.
func (v *Volume) openFile(ctx context.Context, file *core.File, selected Range) (io.ReadCloser, error) {
	if hinted := v.getHintedContent(file); len(hinted.Replicas) > 0 && selected.Length > 0 {
		if body, err := v.openHinted(ctx, hinted, selected); err == nil {
			return body, nil
		}
	}
	return v.openContent(ctx, file.Fingerprint, selected)
}

// openHinted can end its context, because small content has one block, which the reader holds from the start.
func (v *Volume) openHinted(ctx context.Context, hinted core.Content, selected Range) (io.ReadCloser, error) {
	defer tracing.StartStep(ctx, "open").End()
	ctx, cancel := context.WithTimeout(ctx, hintTimeout)
	defer cancel()
	return v.openBlobs(ctx, hinted, selected, nil)
}
