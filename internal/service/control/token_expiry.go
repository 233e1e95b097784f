package control

import (
	"context"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
)

const (
	// expiredTokenRetention is how long a client is told that its token has expired, and not that it is unknown.
	expiredTokenRetention = 24 * time.Hour
	tokenSweepInterval    = time.Minute
)

// sweepTokens is the control leader's Task that revokes the tokens that expired expiredTokenRetention ago.
func (s *Service) sweepTokens(ctx context.Context, leader *multiraft.Leader) {
	for core.Sleep(ctx, core.ComputeTickDelay(tokenSweepInterval)) {
		leader.LogFailure(ctx, "remove expired tokens", s.removeExpiredTokens(ctx, leader))
	}
}

// removeExpiredTokens uses the time of a quorum, so that one wrong clock cannot remove a valid token.
func (s *Service) removeExpiredTokens(ctx context.Context, leader *multiraft.Leader) error {
	now, err := leader.ReadQuorumTime(ctx)
	if err != nil {
		return err
	}
	for _, token := range s.mirror.ListTokens() {
		if token.Expires == 0 || token.Expires.Add(expiredTokenRetention) > now {
			continue
		}
		if err := s.RevokeToken(ctx, token.ID); err != nil {
			return err
		}
		s.config.Logger.Info("expired token removed", "target", token.ID, "name", token.Name)
	}
	return nil
}

// ReadClock returns the time by which tokens expire.
func (m *Mirror) ReadClock() time.Time { return m.clock() }
