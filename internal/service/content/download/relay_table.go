package download

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
)

// relayLifetime is how long a node stays in a tree after its last read or request of a child.
const relayLifetime = blobrpc.RepeatInterval

var relayMethod = rpc.NewStreamMethod[codec.Empty]("content.RelayBlock").RequireVersion(core.Version5)

// relayedSource is the blockSource of a client's read. It joins a tree if many nodes read the same blocks.
type relayedSource struct {
	*fetcher
	// relay is set by pinContent, and is nil outside a tree.
	relay *relay
}

func (s *relayedSource) pinContent(ctx context.Context, firstIndex, endIndex int64) (blobrpc.Pin, error) {
	d := s.downloader
	usesTrees := d.Endpoint.Versions().IsActive(core.Version5)
	if usesTrees {
		s.cacher = 0
	}
	pinned, err := s.fetcher.pinContent(ctx, firstIndex, endIndex)
	hasReplica := slices.Contains(core.ListNodes(s.sources.Load().replicas), d.Self)
	if err != nil || !usesTrees || !pinned.IsPopular || hasReplica || d.Cache.Capacity == 0 {
		return pinned, err
	}
	if s.relay = d.relays.joinTree(ctx, s.fetcher, firstIndex); s.relay != nil {
		releasePin := pinned.Release
		pinned.Release = func() {
			releasePin()
			d.relays.releaseRelay(s.relay)
		}
	}
	return pinned, nil
}

func (s *relayedSource) fetchBlock(ctx context.Context, index int64) (*verifiedBlock, error) {
	if s.relay != nil {
		return s.relay.fetchBlock(ctx, index, s.fetcher)
	}
	return s.downloader.fetchThroughCache(ctx, s.layout, index, s.layout.CountBlocks() == 1, s.fetchUncachedBlock)
}

// fetchUncachedBlock spaces the blocks of a readahead. Those of a relay do not wait, because its descendants would too.
func (s *relayedSource) fetchUncachedBlock(ctx context.Context, index int64) (*verifiedBlock, error) {
	if s.blockCount > 0 {
		s.downloader.Pacers.BulkRate.WaitForBytes(ctx, s.layout.GetDataSize(index))
	}
	return s.fetcher.fetchBlock(ctx, index)
}

// relayTable holds this node's memberships of trees, by their first block, and serves their children.
type relayTable struct {
	downloader *Downloader
	streams    *blobrpc.StreamPool

	mu     sync.Mutex
	relays map[blockKey]*relay
}

func newRelayTable(d *Downloader) *relayTable {
	t := &relayTable{downloader: d, relays: map[blockKey]*relay{}}
	t.streams = blobrpc.NewStreamPool(d.Host, relayMethod, t.serveChild)
	joinMethod.Handle(d.Endpoint, newTracker(d.Members).serveJoin)
	return t
}

// joinTree returns the relay for a read from firstIndex on, which the caller must release, or nil if that should read
// its blobs directly. origin has pinned them.
func (t *relayTable) joinTree(ctx context.Context, origin *fetcher, firstIndex int64) *relay {
	tree := newBlockKey(origin.layout, firstIndex)
	// The relay exists before the tracker knows of it, because a child's request may overtake the tracker's response.
	r, isNew := t.acquireRelay(tree, true)
	r.origin.Store(origin)
	if isNew {
		go t.completeJoin(r, origin.sources.Load().listed)
	}
	if !r.waitForPosition(ctx) {
		t.releaseRelay(r)
		return nil
	}
	return r
}

func (t *relayTable) completeJoin(r *relay, content core.Content) {
	d := t.downloader
	defer close(r.joined)
	if r.position = d.requestPosition(d.Group.Context(), content, r.tree); r.position.Rank == 0 {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.relays, r.tree)
		return
	}
	r.spill = d.Cache.acquireSpill(d.Host, r.tree)
	time.AfterFunc(relayLifetime, func() { t.expireRelay(r) })
}

// acquireRelay returns nil if the node is not in tree and mayCreate is false.
func (t *relayTable) acquireRelay(tree blockKey, mayCreate bool) (r *relay, isNew bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if r = t.relays[tree]; r == nil && !mayCreate {
		return nil, false
	}
	if isNew = r == nil; isNew {
		r = newRelay(t.downloader, tree)
		t.relays[tree] = r
	}
	r.userCount++
	return r, isNew
}

func (t *relayTable) releaseRelay(r *relay) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r.userCount--
	r.releasedAt = time.Now()
}

// expireRelay removes r once it has been unused for relayLifetime.
func (t *relayTable) expireRelay(r *relay) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delay := relayLifetime
	if r.userCount == 0 {
		delay -= time.Since(r.releasedAt)
	}
	if delay > 0 && t.downloader.Group.Context().Err() == nil {
		time.AfterFunc(delay, func() { t.expireRelay(r) })
		return
	}
	delete(t.relays, r.tree)
	t.downloader.Cache.releaseSpill(r.spill)
}

// serveChild sends the encoded block, or an empty frame if this node lacks it and will not fetch it.
func (t *relayTable) serveChild(ctx context.Context, request *relayRequest, stream blobrpc.ServerStream) error {
	r, _ := t.acquireRelay(request.Tree, false)
	if r != nil {
		defer t.releaseRelay(r)
	}
	if r == nil || !r.waitForPosition(ctx) {
		return fmt.Errorf("%w: the node relays no block of content %s", core.ErrUnavailable, request.Tree.Fingerprint)
	}
	block, err := r.getBlockForChild(request)
	if err != nil {
		return err
	}
	if block == nil {
		return stream.SendData(nil)
	}
	defer block.release()
	coverage.Mark("block relayed")
	return stream.SendData(block.encoded.Data)
}
