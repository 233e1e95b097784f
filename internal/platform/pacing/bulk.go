package pacing

import (
	"context"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// A backlog begins at backlogSaveCount concurrent small saves, and ends at none.
	backlogSaveCount = 4
	// bulkInterval separates the blocks of all the node's large transfers during a backlog.
	bulkInterval = 2 * time.Millisecond
	// maxBulkDelay keeps each of many transfers far above the rate that holds a claim.
	maxBulkDelay = 250 * time.Millisecond
)

// BulkGate slows large transfers while small saves queue up, whichever resource they compete for.
// See journal/burst-latency.md.
type BulkGate struct {
	permit chan struct{}

	mu        sync.Mutex
	saveCount int
	// cleared is nil without a backlog, and is closed when the backlog ends.
	cleared chan struct{}
}

// AddSaves changes the number of small saves in progress by delta.
func (g *BulkGate) AddSaves(delta int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch g.saveCount += delta; {
	case g.cleared == nil && g.saveCount >= backlogSaveCount:
		g.cleared = make(chan struct{})
	case g.cleared != nil && g.saveCount == 0:
		close(g.cleared)
		g.cleared = nil
	}
}

// WaitForPermit returns when the caller may move one block, or when ctx ends.
func (g *BulkGate) WaitForPermit(ctx context.Context) {
	g.mu.Lock()
	cleared := g.cleared
	g.mu.Unlock()
	if cleared == nil {
		return
	}
	select {
	case g.permit <- struct{}{}:
		core.Sleep(ctx, bulkInterval)
		<-g.permit
	case <-cleared:
	case <-time.After(maxBulkDelay):
	case <-ctx.Done():
	}
}
