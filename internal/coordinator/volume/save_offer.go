package volume

import (
	"context"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/service/content/upload"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// This file continues save.go for a single small body, which is offered to voters of its index shard instead of being
// looked up. A hit is as safe as one from the cache, and a stale miss costs only a needless upload. See journal/offers.md.

// maxRunningOffers is the concurrency from which a node's saves would share their calls, which offers do not.
const maxRunningOffers = minRunningItems

func (v *Volume) getMaxOfferSize() int64 {
	return int64(v.config.Content.Store.BlockSize() / blobrpc.MaxCallFraction)
}

// prepareOffer reports whether s begins with stepOffer. It then has offerNodes, the lock to seal and its reservation.
func (s *save) prepareOffer() bool {
	if !s.claim.IsStaged || s.job.isBatch || s.isMember || s.size > s.getMaxOfferSize() || !s.upload.IsInMemory() ||
		s.runningOfferCount.Load() >= maxRunningOffers || s.config.IsReclaimSuspended() ||
		!s.config.Router.Endpoint().Versions().IsActive(core.Version5) {
		return false
	}
	size := core.BlobSize{StoredBytes: s.size, IsSmall: true}
	s.hedgesCommit = s.config.Content.CountInitialReplicas(size) > redundancy.MinReplicaCount // also if no offer follows
	shards := s.config.Router.Map()
	descriptor, _ := shards.Lookup(shard.Index, index.EncodeKey(s.claim.Fingerprint))
	voters := make([]core.NodeID, 0, len(descriptor.Replicas))
	for _, replica := range descriptor.Replicas {
		if !replica.IsLearner {
			voters = append(voters, replica.Node)
		}
	}
	if len(voters)*shards.EstimateCount(shard.Index) < s.config.Router.Endpoint().CountMembers() {
		return false // A few hosts would get all small content.
	}
	s.offerNodes = s.config.Content.ChooseOfferNodes(s.claim.Fingerprint, voters, size)
	return s.offerNodes != nil && s.checkReserve(s.job.ctx, s.target, s.claim.Fingerprint) == nil &&
		s.tryReserve() && s.acquireLock() == nil
}

func (s *save) sendOffer(ctx context.Context) step {
	s.runningOfferCount.Add(1)
	defer s.runningOfferCount.Add(-1)
	return s.acceptOffer(s.config.Content.Offer(ctx, s.upload, s.offerNodes))
}

func (s *save) acceptOffer(offered upload.OfferResult) step {
	if offered.Sealed.Err == nil {
		coverage.Mark("offer was sealed")
		s.runCounts[stepSeal]++
		return s.acceptSeal(offered.Sealed)
	}
	// The save must not wait for a claim while it has the lock.
	s.releaseLocks(offered.Listing != nil, nil)
	if offered.Listing == nil {
		s.claim.HasRival = offered.HasRival
		return stepLookUp
	}
	stored := offered.Listing.Content
	next := s.acceptEntry(index.Entry{
		Size: stored.Size, Replicas: stored.Replicas, Encoding: stored.Encoding, MD5: stored.MD5,
		LinkEpoch: offered.Listing.LinkEpoch, Generation: offered.Listing.Generation,
	}, nil)
	probed := redundancy.NewProbeResult(stored, func(location core.Location) core.Presence {
		if slices.Contains(offered.Verified, location) {
			return core.Present
		}
		return core.Unknown
	})
	if next != stepProbe || !probed.IsDurable(s.config.Members) {
		return next
	}
	coverage.Mark("offer verified a duplicate")
	return s.acceptProbe(probed)
}

// lookUpLocally is upload.Offerer.LookUpLocally.
func (v *Volume) lookUpLocally(ctx context.Context, fingerprint core.Fingerprint) (*upload.Listing, error) {
	answer := v.index.LookupLocally(ctx, []core.Fingerprint{fingerprint})[0]
	if answer.Err != nil {
		return nil, answer.Err
	}
	entry := &answer.Entry
	return &upload.Listing{Content: entry.ToContent(fingerprint), LinkEpoch: entry.LinkEpoch, Generation: entry.Generation}, nil
}
