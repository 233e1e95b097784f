package control

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
)

const (
	refreshTimeout = 3 * time.Second
	// refreshesPerSecond bounds the load that unknown tokens put on the control shard, per node.
	refreshesPerSecond = 10
)

// refreshRound is one linearizable read of the control shard, shared by all who asked before it began.
type refreshRound struct {
	done chan struct{}
	err  error
}

func newRefreshRound() *refreshRound { return &refreshRound{done: make(chan struct{})} }

// Refresh returns once the mirror has every change that was acknowledged before the call.
func (m *Mirror) Refresh(ctx context.Context) error {
	round := m.nextRefresh.Load()
	core.Notify(m.refreshRequested)
	select {
	case <-round.done:
		return round.err
	case <-ctx.Done():
		return fmt.Errorf("%w: the control shard did not answer: %w", core.ErrUnavailable, ctx.Err())
	}
}

func (s *Service) runRefreshes(ctx context.Context) {
	limiter := rate.NewLimiter(refreshesPerSecond, refreshesPerSecond)
	for {
		select {
		case <-s.mirror.refreshRequested:
		case <-ctx.Done():
		}
		if limiter.Wait(ctx) != nil {
			last := s.mirror.nextRefresh.Load()
			last.err = core.ErrStopped
			close(last.done)
			return
		}
		round := s.mirror.nextRefresh.Swap(newRefreshRound())
		round.err = s.readControlShard(ctx)
		close(round.done)
	}
}

func (s *Service) readControlShard(ctx context.Context) error {
	if s.endpoint.Cluster() == 0 {
		return errNotJoined
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	return s.mirror.fetchChanges(ctx, func(since cursor) (changes, error) {
		return changesQuery.Call(ctx, s.config.Router, fsm.Header{}, &since)
	})
}
