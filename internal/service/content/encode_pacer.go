package content

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// pacedBytesPerSecond counts each byte of content twice: when it is encoded, and when it is verified.
	pacedBytesPerSecond = 16e6
	// pacingWindow is the duration for which one small save slows the node's encodings.
	pacingWindow = time.Second
	// The budget lasts for three minutes of continuous pacing, which bounds the delay of a backlog of any size.
	pacingBudgetBytes          = 120 * pacedBytesPerSecond
	pacingBudgetBytesPerSecond = pacedBytesPerSecond / 3
)

// encodePacer limits the rate of a node's encodings while it takes part in small saves.
// See journal/encoding-priority.md.
type encodePacer struct {
	// Only bytes that budget allows wait for limiter.
	limiter, budget *rate.Limiter
	lastSaveTime    atomic.Pointer[time.Time]
}

func newEncodePacer(blockSize int) *encodePacer {
	return &encodePacer{
		limiter: rate.NewLimiter(pacedBytesPerSecond, blockSize),
		budget:  rate.NewLimiter(pacingBudgetBytesPerSecond, pacingBudgetBytes),
	}
}

func (p *encodePacer) recordSave() {
	now := time.Now()
	p.lastSaveTime.Store(&now)
}

// waitForBytes returns when an encoding may process byteCount bytes, which must not exceed the block size.
func (p *encodePacer) waitForBytes(ctx context.Context, byteCount int) error {
	saveTime := p.lastSaveTime.Load()
	if saveTime == nil || time.Since(*saveTime) > pacingWindow || !p.budget.AllowN(time.Now(), byteCount) {
		return nil
	}
	return p.limiter.WaitN(ctx, byteCount)
}
