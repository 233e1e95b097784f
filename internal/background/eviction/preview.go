package eviction

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// maxPreviewPointCount is the number of evicted files up to which a preview is exact.
const maxPreviewPointCount = 128 << 10

// preview has the state of PreviewRule.
type preview struct {
	*Evictor
	rule *core.Policy
	// own is the limit of rule's size.
	own limit
	now core.Timestamp
	// cutoffs has those of the limits that are exceeded, in the order in which a round enforces them.
	cutoffs []limitCutoff
}

type limitCutoff struct {
	limit
	rank namespace.UseRank
}

// PreviewRule calls visit for each file that rule would evict at the time now, if it were one of policies, apart from
// those that have reached its MaxAge. It reads all links under the prefixes of a limit that is exceeded, and no others.
func (e *Evictor) PreviewRule(
	ctx context.Context, policies core.Policies, rule *core.Policy, now core.Timestamp, visit func(*core.File),
) error {
	if rule.MaxBytes == 0 {
		return nil
	}
	limits := listLimits(policies, rule)
	p := &preview{Evictor: e, rule: rule, own: limits[0], now: now}
	for _, next := range limits {
		next.addOtherRules(policies)
		if err := p.addCutoff(ctx, next); err != nil {
			return err
		}
	}
	if len(p.cutoffs) == 0 {
		return nil
	}
	return p.scanFiles(ctx, p.own.prefixes, func(file *core.File) {
		if p.own.contains(file.Path) && !p.isExpired(file) && p.isEvicted(file) {
			visit(file)
		}
	})
}

func (p *preview) addCutoff(ctx context.Context, enforced limit) error {
	targetBytes, excessBytes, err := p.measureExcess(ctx, &enforced, measurePhase)
	if err != nil || excessBytes <= 0 {
		return err
	}
	var histogram namespace.UseHistogram
	err = p.scanFiles(ctx, enforced.prefixes, func(file *core.File) {
		if !enforced.contains(file.Path) || p.isExpired(file) || p.isEvicted(file) {
			return
		}
		point := namespace.UsePoint{Rank: namespace.ComputeUseRank(file), Bytes: file.GetTotalSize()}
		if enforced.quota != nil && file.KeptUntil > p.now {
			point.Rank = namespace.UnevictableRank
		}
		histogram = append(histogram, point)
		if len(histogram) > 2*maxPreviewPointCount {
			histogram = histogram.Compact(excessBytes, maxPreviewPointCount)
		}
	})
	p.cutoffs = append(p.cutoffs, limitCutoff{enforced, histogram.FindCutoff(targetBytes)})
	return err
}

func (p *preview) isExpired(file *core.File) bool {
	return p.rule.ComputeExpiry(file.GetRetentionItem()) <= p.now && p.own.contains(file.Path)
}

func (p *preview) isEvicted(file *core.File) bool {
	return file.KeptUntil <= p.now && slices.ContainsFunc(p.cutoffs, func(cutoff limitCutoff) bool {
		return namespace.ComputeUseRank(file) <= cutoff.rank && cutoff.contains(file.Path)
	})
}

// scanFiles visits each file under the sorted prefixes once, apart from directory markers.
func (p *preview) scanFiles(ctx context.Context, prefixes []core.Path, visit func(*core.File)) error {
	for index, prefix := range prefixes {
		if slices.ContainsFunc(prefixes[:index], prefix.HasPrefix) {
			continue
		}
		if err := p.scanPrefix(ctx, prefix, visit); err != nil {
			return err
		}
	}
	return nil
}

func (p *preview) scanPrefix(ctx context.Context, prefix core.Path, visit func(*core.File)) error {
	anyAge := core.Policy{Prefix: prefix, MaxAge: time.Millisecond}
	for next := core.Path(""); ; {
		page, err := p.namespace.ListAged(ctx, anyAge, math.MaxInt64/2, next, "")
		for index := range page.Files {
			if file := &page.Files[index]; !core.IsDirectoryMarker(file.Path, file.Size) {
				visit(file)
			}
		}
		if next = page.Next; err != nil || next == "" {
			return err
		}
	}
}
