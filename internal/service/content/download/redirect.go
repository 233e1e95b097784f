package download

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
)

const (
	// A block is hot while successive peers request it within hotInterval of each other.
	hotInterval = time.Minute
	// A replica host sends a hot block to seedCount peers, and redirects each later one to
	// redirectCount of the last maxCacherCount.
	seedCount      = 2
	redirectCount  = 2
	maxCacherCount = 32
	// maxTrackedBlocks bounds the memory of a redirector.
	maxTrackedBlocks = 8192
)

// redirector spreads the reads of a hot block over the caches of the peers that have read it.
type redirector struct {
	mu     sync.Mutex
	blocks *simplelru.LRU[blockKey, blockHistory]
}

type blockHistory struct {
	requestedAt time.Time
	// cachers are the peers that were told to cache the block, oldest first.
	cachers []core.NodeID
}

func newRedirector() *redirector {
	blocks, _ := simplelru.NewLRU[blockKey, blockHistory](maxTrackedBlocks, nil) // fails only for a size below 1
	return &redirector{blocks: blocks}
}

// routeRequest records that peer reads a block, and decides who sends it.
func (r *redirector) routeRequest(key blockKey, peer core.NodeID) (route blockRoute) {
	r.mu.Lock()
	defer r.mu.Unlock()
	history, isTracked := r.blocks.Get(key)
	var cachers []core.NodeID
	if route.IsHot = isTracked && time.Since(history.requestedAt) < hotInterval; route.IsHot {
		cachers = slices.DeleteFunc(history.cachers, func(cacher core.NodeID) bool { return cacher == peer })
		if len(cachers) >= seedCount {
			for _, index := range rand.Perm(len(cachers))[:redirectCount] {
				route.Cachers = append(route.Cachers, cachers[index])
			}
		}
		cachers = append(cachers[max(len(cachers)+1-maxCacherCount, 0):], peer)
	}
	r.blocks.Add(key, blockHistory{requestedAt: time.Now(), cachers: cachers})
	return route
}

// followRedirect gets a block from one of cachers, or else from the replica on node after all.
func (d *Downloader) followRedirect(
	ctx context.Context, node core.NodeID, cachers []core.NodeID, request blockRequest,
) (*buffer.Buffer, error) {
	request.Cacher = 0
	if block := d.requestCachedBlock(ctx, cachers, request); block != nil {
		return block, nil
	}
	return d.requestBlock(ctx, node, request)
}

// requestCachedBlock returns nil unless one of cachers has the block.
func (d *Downloader) requestCachedBlock(
	ctx context.Context, cachers []core.NodeID, request blockRequest,
) *buffer.Buffer {
	request.Cacher, request.IsCacheOnly = 0, true
	for _, cacher := range cachers {
		if !d.Peers.GetStatus(cacher).IsResponsive() {
			continue
		}
		// The cacher may still be fetching the block. The timeout also breaks a cycle of such waits.
		cacheCtx, cancel := context.WithTimeout(ctx, hedge.MaxDelay)
		block, err := d.requestBlock(cacheCtx, cacher, request)
		cancel()
		if err == nil {
			return block
		}
	}
	return nil
}

// requestRoute asks router who caches a block that no single host stores. It returns no cachers after a failure.
func (d *Downloader) requestRoute(ctx context.Context, router core.NodeID, request blockRequest) blockRoute {
	if request.Size <= int64(d.Store.BlockSize()/blobrpc.MaxCallFraction) {
		return blockRoute{}
	}
	routeCtx, cancel := context.WithTimeout(ctx, d.readLatency.GetDelay()+d.Peers.GetSiteRoundTrip())
	defer cancel()
	route, err := routeMethod.Call(routeCtx, d.Endpoint, router, &request)
	if err != nil {
		if ctx.Err() == nil {
			d.Peers.MarkUnresponsive(router)
		}
		return blockRoute{}
	}
	if route.IsHot {
		d.Cache.shareFlight(request.getBlockKey())
	}
	return *route
}
