package volume

import (
	"context"
	"errors"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// findEntries returns entries that may be stale. A core.ErrContentMissing is not.
func (v *Volume) findEntries(ctx context.Context, fingerprints []core.Fingerprint) []index.Answer {
	answers := make([]index.Answer, len(fingerprints))
	var uncached, missed []int
	for position, fingerprint := range fingerprints {
		var isCached bool
		if answers[position].Entry, isCached = v.entries.Get(fingerprint); !isCached {
			uncached = append(uncached, position)
		}
	}
	claims := batching.Map(uncached, func(position int) index.Claim {
		return index.Claim{Fingerprint: fingerprints[position], AcceptsFollower: true}
	})
	v.index.RequestClaimsHedged(ctx, claims, func(claimIndexes []int, claimAnswers []index.ClaimAnswer) {
		for answerIndex, found := range claimAnswers {
			switch position := uncached[claimIndexes[answerIndex]]; {
			case found.Err != nil:
				answers[position].Err = found.Err
			case found.Entry != nil:
				answers[position].Entry = *found.Entry
				v.entries.Add(fingerprints[position], *found.Entry)
			default:
				missed = append(missed, position)
			}
		}
	})
	missedFingerprints := batching.Map(missed, func(position int) core.Fingerprint { return fingerprints[position] })
	for resultIndex, current := range v.refreshEntries(ctx, missedFingerprints) {
		answers[missed[resultIndex]] = current
	}
	return answers
}

// refreshEntries reads the entries of fingerprints linearizably, and updates the cache.
func (v *Volume) refreshEntries(ctx context.Context, fingerprints []core.Fingerprint) []index.Answer {
	answers := v.index.LookupEach(ctx, fingerprints)
	for position, answer := range answers {
		if answer.Err == nil {
			v.entries.Add(fingerprints[position], answer.Entry)
		} else if errors.Is(answer.Err, core.ErrContentMissing) { // Reads use the cache while the index is unavailable.
			v.entries.Remove(fingerprints[position])
		}
	}
	return answers
}

// refreshEntry is refreshEntries for one fingerprint.
func (v *Volume) refreshEntry(ctx context.Context, fingerprint core.Fingerprint) (index.Entry, error) {
	answer := v.refreshEntries(ctx, []core.Fingerprint{fingerprint})[0]
	return answer.Entry, answer.Err
}
