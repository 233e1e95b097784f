package volume

import (
	"context"
	"errors"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// This file lets a single small save continue without a late index leader, and keeps its content findable by hash.

// commitHedged is stepCommit for s alone. After a notice it advances s, and continues the Commit without it.
func (v *Volume) commitHedged(ctx context.Context, s *save) {
	acquisition, extra := s.buildAcquisition(), s.extra
	s.extra, s.hedgesCommit = nil, false
	commitCtx, cancel := v.config.Content.Group.BindContext(context.WithoutCancel(ctx))
	defer cancel()
	detach := context.AfterFunc(ctx, cancel)
	var advance sync.Once
	isNoticed := false // guarded by advance
	deliverResult := func(result index.CommitResult) {
		advance.Do(func() {
			detach()
			if s.commit = result; result.Outcome == index.Noticed {
				isNoticed = true
				v.unlistedCount.Add(1)
			}
			s.releaseLocks(result.Outcome == index.Listed || result.Outcome == index.Noticed, refuseUnknown(result.Err))
			v.joinCalls(ctx, stepCommit, []*save{s})
		})
	}
	result := v.index.CommitHedged(commitCtx, acquisition, func() { deliverResult(index.CommitResult{Outcome: index.Noticed}) })
	if deliverResult(result); isNoticed {
		v.unlistedCount.Add(-1)
	}
	if extra != nil && result.Outcome == index.Listed {
		listings := []extraListing{{extra, acquisition.Sealed}}
		v.config.Content.Group.Go(func() { v.listExtraReplicas(listings, v.config.Router.GetGatheringDelay()) })
	}
}

// CountUnlistedContents returns the number of this node's saves that may be acknowledged while their Commit continues.
func (v *Volume) CountUnlistedContents() int64 { return v.unlistedCount.Load() }

// confirmMisses is stepRefresh. The notices come first, because one is removed once the entry exists.
func (v *Volume) confirmMisses(ctx context.Context, saves []*save) []index.Answer {
	fingerprints := batching.Map(saves, func(s *save) core.Fingerprint { return s.claim.Fingerprint })
	var small []int
	for position, s := range saves {
		if !s.isKept && s.size <= v.getMaxOfferSize() && v.config.Router.Endpoint().Versions().IsActive(core.Version5) {
			small = append(small, position) // includes core.UnknownSize
		}
	}
	errs := v.index.CompleteNoticedCommits(ctx, batching.Map(small, func(position int) core.Fingerprint { return fingerprints[position] }))
	answers := v.refreshEntries(ctx, fingerprints)
	for itemIndex, position := range small {
		if errs[itemIndex] != nil && errors.Is(answers[position].Err, core.ErrContentMissing) {
			answers[position].Err = refuseUnknown(errs[itemIndex])
		}
	}
	return answers
}
