package index

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// claimPollTimeout bounds one waiting query. The caller asks again.
	claimPollTimeout = time.Second
	// claimRetention is how long an expired claim remembers its rounds.
	claimRetention = 10 * time.Second
)

// claimTable holds the claims of all index shards that a node leads or has led.
type claimTable struct {
	silence *rpc.SilenceDetector
	// isFarBehind may be nil.
	isFarBehind func() bool

	mu      sync.Mutex
	claims  map[shard.Key]*claim
	sweptAt time.Time
}

// updateClaim runs update on the claim of key, which it creates if necessary.
func (c *claimTable) updateClaim(key shard.Key, update func(now time.Time, current *claim)) {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.sweptAt) > claimRetention {
		c.sweptAt = now
		maps.DeleteFunc(c.claims, func(_ shard.Key, old *claim) bool {
			return now.Sub(old.getDeadline(false)) > claimRetention
		})
	}
	if c.claims[key] == nil {
		c.claims[key] = newClaim()
	}
	update(now, c.claims[key])
}

// endClaim wakes the waiters for key, whose entry now exists.
func (c *claimTable) endClaim(key shard.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if ended := c.claims[key]; ended != nil {
		close(ended.changed)
		delete(c.claims, key)
	}
}

func (c *claimTable) serveClaim(
	ctx context.Context, reader *fsm.Reader, key shard.Key, request *claimRequest,
) (claimResponse, error) {
	var response claimResponse
	var changed <-chan struct{}
	var remaining time.Duration
	var stagingNodes []core.NodeID
	if request.Claimant != "" {
		c.updateClaim(key, func(now time.Time, current *claim) {
			response.IsGranted = current.admitClaimant(now, request)
			changed, remaining = current.changed, current.getDeadline(request.IsSmall).Sub(now)
			if request.ShouldWait {
				stagingNodes = current.listStagingNodes()
			}
		})
	}
	// The read follows the update, so an entry that it misses ends this claim and not a previous one.
	if entry, exists := lookUpEntry(reader, key); exists {
		c.endClaim(key)
		return claimResponse{Entry: &entry}, nil
	}
	mayUpload := response.IsGranted || request.Claimant == ""
	if mayUpload || !request.ShouldWait {
		response.HasBacklog = mayUpload && c.isFarBehind != nil && c.isFarBehind()
		return response, nil
	}
	watchCtx, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	for _, node := range stagingNodes {
		go c.expireIfSilent(watchCtx, key, node)
	}
	select {
	case <-changed:
	case <-time.After(min(remaining, claimPollTimeout)):
	case <-ctx.Done():
		return response, nil
	}
	request.ShouldWait = false
	return c.serveClaim(ctx, reader, key, request)
}

// expireIfSilent checks node until ctx ends, and passes its claim on key to a waiter if it has failed.
func (c *claimTable) expireIfSilent(ctx context.Context, key shard.Key, node core.NodeID) {
	for !c.silence.CheckSilence(ctx, node) {
		if !core.Sleep(ctx, rpc.SuspicionDelay) {
			return
		}
	}
	coverage.Mark("claim of a silent node expired")
	c.updateClaim(key, func(now time.Time, current *claim) { current.expireHolders(now, node) })
}

func (c *claimTable) serveRenew(
	_ context.Context, reader *fsm.Reader, key shard.Key, request *renewRequest,
) (codec.Empty, error) {
	if _, exists := getEntry(reader, key); !exists {
		c.updateClaim(key, func(now time.Time, current *claim) { current.recordRenewal(now, request) })
	}
	return codec.Empty{}, nil
}
