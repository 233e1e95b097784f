package fsck

import (
	"context"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/background/maintenance"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/service/refsum"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// imbalanceDelay separates the measurements of an imbalance, which a late delivery or a split may have caused.
const imbalanceDelay = time.Second

// refComparer compares the links and the refs of all shards.
type refComparer struct {
	*Checker
	maintenance *maintenance.Service
	// auditedImbalance is the refsum.MeasureImbalance from before the last compareRefs.
	auditedImbalance uint64
}

// auditRefs reads rows only in a scrub, or if the imbalance of links and refs has changed since it last read them.
func (t *refComparer) auditRefs(ctx context.Context, isScrub bool) {
	var imbalance uint64
	for readCount := 0; readCount < confirmationCount && ctx.Err() == nil; {
		var err error
		if imbalance, err = refsum.MeasureImbalance(ctx, t.config.Router); err != nil {
			t.waitForRetry(ctx, err)
		} else if readCount++; imbalance == t.auditedImbalance || !core.Sleep(ctx, imbalanceDelay) {
			break
		}
	}
	if isScrub || imbalance != t.auditedImbalance {
		start := time.Now()
		t.compareRefs(ctx, comparisonCursor{}, nil)
		if ctx.Err() == nil {
			t.config.Logger.Info("compared the links with the refs", "is_scrub", isScrub, "duration", time.Since(start))
		}
		t.auditedImbalance = imbalance
	}
}

// resumeComparison finishes the comparison that the node's last process has begun, if any.
func (t *refComparer) resumeComparison(ctx context.Context) {
	if cursor, selection, exists := t.loadProgress(); exists {
		t.config.Logger.Info("resuming the comparison of the links with the refs", "phase", cursor.Phase)
		t.compareRefs(ctx, cursor, selection)
	}
}

// compareRefs reads the links and the refs of all shards, from cursor on. Their sums only select the rows to check.
func (t *refComparer) compareRefs(ctx context.Context, cursor comparisonCursor, selection refsum.Selection) {
	router := t.config.Router
	mayRetry := func(err error) bool { return t.waitForRetry(ctx, err) }
	advanceCursor := func(phase comparisonPhase, next refsum.Position) {
		if cursor = (comparisonCursor{phase, next}); ctx.Err() == nil {
			t.storeProgress(comparisonCursorKey, &cursor)
		}
	}
	if cursor.Phase == sumPhase {
		advanceCursor(sumPhase, refsum.Position{})
		if selection = t.selectDifferences(ctx, mayRetry); selection != nil {
			t.storeProgress(selectionKey, &storedSelection{selection})
			advanceCursor(linkPhase, refsum.Position{})
		}
	}
	if cursor.Phase == linkPhase {
		isRecorded := map[shard.ID]bool{}
		namespace.RefScanner.VisitSelection(ctx, router, selection, cursor.Next, mayRetry, func(first refsum.Position, candidates []refsum.Ref) error {
			advanceCursor(linkPhase, first)
			return t.recordDanglingLinks(ctx, convertRefs(candidates), isRecorded)
		})
		advanceCursor(refPhase, refsum.Position{})
	}
	if cursor.Phase == refPhase {
		index.RefScanner.VisitSelection(ctx, router, selection, cursor.Next, mayRetry, func(first refsum.Position, candidates []refsum.Ref) error {
			advanceCursor(refPhase, first)
			_, err := t.maintenance.ResolveRefs(ctx, convertRefs(candidates))
			core.Sleep(ctx, pageDelay)
			return err
		})
	}
	if ctx.Err() == nil {
		t.deleteProgress()
	}
}

// selectDifferences returns the buckets whose links and refs differ, or nil.
func (t *refComparer) selectDifferences(ctx context.Context, mayRetry func(error) bool) refsum.Selection {
	router := t.config.Router
	bucketCount := refsum.CountBuckets(router.Map())
	// Each write during the two passes selects a bucket, so they run at the same time.
	var passes sync.WaitGroup
	var linkSums, refSums refsum.Sums
	passes.Go(func() { linkSums = namespace.RefScanner.ComputeSums(ctx, router, bucketCount, mayRetry) })
	passes.Go(func() { refSums = index.RefScanner.ComputeSums(ctx, router, bucketCount, mayRetry) })
	passes.Wait()
	selection := linkSums.SelectDifferences(refSums)
	if selection != nil {
		coverage.Mark("sums of links and refs differed")
	}
	return selection
}

// recordDanglingLinks records the first damaged path of each shard that is not in isRecorded yet.
func (t *refComparer) recordDanglingLinks(ctx context.Context, refs []index.Ref, isRecorded map[shard.ID]bool) (err error) {
	for readCount := 0; readCount < confirmationCount && len(refs) > 0; readCount++ {
		if refs, err = maintenance.FindDanglingRefs(ctx, t.config.Router, refs); err != nil {
			return err
		}
		core.Sleep(ctx, pageDelay)
	}
	for _, ref := range refs {
		owner, _ := t.config.Router.Map().Lookup(shard.Namespace, shard.Key(ref.Path))
		if isRecorded[owner.ID] {
			continue
		}
		if err := t.config.Control.SetDamage(ctx, shard.Namespace, shard.Key(ref.Path), true); err != nil {
			return err
		}
		isRecorded[owner.ID] = true
	}
	return nil
}

func convertRefs(candidates []refsum.Ref) []index.Ref {
	refs := make([]index.Ref, len(candidates))
	for position, candidate := range candidates {
		refs[position] = index.Ref(candidate)
	}
	return refs
}
