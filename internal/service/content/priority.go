package content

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

// bulkGate slows large transfers while small saves queue up, whichever resource they compete for.
// See journal/burst-latency.md.
type bulkGate struct {
	permit chan struct{}

	mu        sync.Mutex
	saveCount int
	// cleared is nil without a backlog, and is closed when the backlog ends.
	cleared chan struct{}
}

// PrioritizeSave gives a save priority over large transfers until the caller calls finish. upload is
// nil in a save by hash. A large upload gets no priority.
func (u *uploader) PrioritizeSave(upload *Upload) (finish func()) {
	if upload != nil && upload.memory == nil {
		return func() {}
	}
	u.pacers.congestion.recordRequest()
	u.bulk.addSaves(1)
	return func() { u.bulk.addSaves(-1) }
}

func (g *bulkGate) addSaves(delta int) {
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

// waitForPermit returns when the caller may move one block, or when ctx ends.
func (g *bulkGate) waitForPermit(ctx context.Context) {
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
