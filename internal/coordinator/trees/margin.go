package trees

import (
	"context"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// reportEpochCount is the age up to which a margin report is usable.
const reportEpochCount = 3

// marginCache holds the node's latest margin report.
type marginCache struct {
	mu     sync.Mutex
	report index.MarginReport
	// exceptions is nil unless report is complete.
	exceptions map[core.Fingerprint]bool
	// expiresAt is when the node asks again.
	expiresAt time.Time
}

// getExceptions returns those of a usable report, or nil. The caller must not modify them.
func (c *Coordinator) getExceptions(ctx context.Context) map[core.Fingerprint]bool {
	impaired, cache := c.listImpairedNodes(), &c.margins
	cache.mu.Lock()
	exceptions, isCurrent := cache.exceptions, time.Now().Before(cache.expiresAt) && cache.report.Covers(impaired)
	cache.mu.Unlock()
	if isCurrent {
		return exceptions
	}
	requestedAt := time.Now()
	report, err := c.index.GetMarginReport(ctx, impaired)
	if err != nil {
		return nil
	}
	exceptions = nil
	lifetime := c.epochs.Interval()
	if report.IsComplete {
		exceptions = make(map[core.Fingerprint]bool, len(report.Exceptions))
		for _, fingerprint := range report.Exceptions {
			exceptions[fingerprint] = true
		}
		if len(exceptions) == 0 {
			lifetime *= reportEpochCount
		}
	}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.report, cache.exceptions, cache.expiresAt = report, exceptions, requestedAt.Add(lifetime-report.Age)
	if time.Since(requestedAt)+report.Age > reportEpochCount*c.epochs.Interval() {
		return nil
	}
	return exceptions
}

// listImpairedNodes omits the removed nodes, which each index leader adds itself.
func (c *Coordinator) listImpairedNodes() (impaired []core.NodeID) {
	members, _ := c.config.Members.ListMembers()
	for index := range members {
		if member := &members[index]; member.Liveness != core.Alive && member.Role != core.Removed {
			impaired = append(impaired, member.ID)
		}
	}
	return impaired
}
