package repair

import (
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wutong-build/dedupvol/internal/core"
)

const maxRecentFailureCount = 1024

// conversionFailures tells conversions that cannot succeed from those that a fault has interrupted. This node
// may never see the success of the latter, because their content can be deleted or get another leader.
type conversionFailures struct {
	recent *lru.Cache[core.Fingerprint, struct{}]
	// repeated names the last conversion that has failed twice, until it succeeds.
	repeated atomic.Pointer[core.Fingerprint]
	// last names the last conversion, if it has failed. It covers a queue of failing ones that is longer than recent.
	last atomic.Pointer[core.Fingerprint]
}

func newConversionFailures() *conversionFailures {
	recent, _ := lru.New[core.Fingerprint, struct{}](maxRecentFailureCount) // fails only for a size below 1
	return &conversionFailures{recent: recent}
}

func (f *conversionFailures) recordFailure(fingerprint core.Fingerprint) {
	f.last.Store(&fingerprint)
	if isRepeated, _ := f.recent.ContainsOrAdd(fingerprint, struct{}{}); isRepeated {
		f.repeated.Store(&fingerprint)
	}
}

func (f *conversionFailures) recordSuccess(fingerprint core.Fingerprint) {
	f.last.Store(nil)
	if repeated := f.repeated.Load(); repeated != nil && *repeated == fingerprint {
		f.repeated.CompareAndSwap(repeated, nil)
	}
}

// forgetFailures clears the failures of the content for which isObsolete returns true.
func (f *conversionFailures) forgetFailures(isObsolete func(core.Fingerprint) bool) {
	for _, failure := range []*atomic.Pointer[core.Fingerprint]{&f.last, &f.repeated} {
		if fingerprint := failure.Load(); fingerprint != nil && isObsolete(*fingerprint) {
			failure.CompareAndSwap(fingerprint, nil)
		}
	}
}

func (f *conversionFailures) isUnresolved() bool {
	return f.last.Load() != nil || f.repeated.Load() != nil
}
