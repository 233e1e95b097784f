package maintenance

import (
	"context"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// GetAuditInterval returns Config.AuditInterval, or its default.
func (s *Service) GetAuditInterval() time.Duration { return s.config.AuditInterval }

// ScheduleAudits yields whenever an audit is due, until ctx ends. The intervals are random, which spreads a
// cluster's audits over time. An audit is also due when reclamation resumes after a forced recovery.
//
// It yields true if the audit must be a scrub, which reads all rows instead of maintained sums. That is one in
// Config.AuditsPerScrub, from a random start so that restarts do not change the rate, and the one after a recovery.
func (s *Service) ScheduleAudits(ctx context.Context) iter.Seq[bool] {
	audited := s.config.GetSuspensionVersion()
	hasRecovered := func() bool { return s.config.GetSuspensionVersion() != audited }
	return func(yield func(isScrub bool) bool) {
		for auditCount := rand.N(s.config.AuditsPerScrub); ; auditCount++ {
			deadline := time.Now().Add(s.config.AuditInterval/2 + rand.N(s.config.AuditInterval))
			for time.Now().Before(deadline) && !hasRecovered() || s.config.IsReclaimSuspended() {
				if !core.Sleep(ctx, core.ComputeTickDelay(min(s.config.AuditInterval, time.Second))) {
					return
				}
			}
			isScrub := auditCount%s.config.AuditsPerScrub == 0 || hasRecovered()
			if audited = s.config.GetSuspensionVersion(); !yield(isScrub) {
				return
			}
		}
	}
}
