package maintenance

import (
	"context"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// circuitBreaker is a set of failing receivers. A delivery skips them, so that their timeouts do not
// delay the rows for other receivers. It is safe for concurrent use.
type circuitBreaker[Receiver comparable] struct {
	// failing maps a Receiver to the time.Time of its first failure.
	failing sync.Map
}

func (b *circuitBreaker[Receiver]) isFailing(receiver Receiver) bool {
	_, isFailing := b.failing.Load(receiver)
	return isFailing
}

func (b *circuitBreaker[Receiver]) hasFailureOlderThan(age time.Duration) bool {
	for _, since := range b.failing.Range {
		if time.Since(since.(time.Time)) > age {
			return true
		}
	}
	return false
}

// recordFailure keeps receiver in the set until a periodic call of hasRecovered returns true, or ctx ends.
func (b *circuitBreaker[Receiver]) recordFailure(ctx context.Context, receiver Receiver, hasRecovered func() bool) {
	if _, isFailing := b.failing.LoadOrStore(receiver, time.Now()); isFailing {
		return
	}
	go func() {
		defer b.failing.Delete(receiver)
		for core.Sleep(ctx, retryInterval) {
			if hasRecovered() {
				return
			}
		}
	}()
}
