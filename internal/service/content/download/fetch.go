package download

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

const (
	// refreshDelay is how long a read waits for silent replicas before it suspects stale locations.
	refreshDelay = 2 * time.Second
	// ReadTimeout bounds all attempts for one block, and the refresh between them.
	ReadTimeout = 12 * time.Second
	// refreshTimeout counts from the first attempt too, so that it leaves time for a slow replica.
	refreshTimeout = 8 * time.Second
)

var errNoReplicas = fmt.Errorf("%w: the list of replicas is empty", core.ErrContentMissing)

// readState describes one read to all of its sources.
type readState struct {
	downloader *Downloader
	layout     blob.Layout
	// These are the values of blockRequest.Cacher and blockRequest.IsBackground.
	cacher       core.NodeID
	isBackground bool
	// blockCount is set by pinContent, and so is zero in a read of one block.
	blockCount int64
	affinity   diskAffinity
}

// fetcher is the blockSource that reads the replicas or fragments of some content. Each block fails over
// and is hedged by itself. It is safe for concurrent use.
type fetcher struct {
	*readState
	sources     atomic.Pointer[sourceSet]
	refresh     func(context.Context) (core.Content, error) // may be nil
	refreshLock chan struct{}
	// pinned holds the replica that pinContent chose, which stays readable if it is unlisted.
	pinned []core.Location
	// pinnedFragments is the encoding that it chose instead.
	pinnedFragments *codedSource
}

// sourceSet is one version of the locations of some content.
type sourceSet struct {
	listed   core.Content
	replicas []core.Location
	coded    *codedSource // nil without an encoding
	// prefersFragments holds from a failure of the replicas until one of the fragments.
	prefersFragments atomic.Bool
}

func (f *fetcher) setSources(content core.Content) {
	sources := &sourceSet{listed: content, replicas: slices.Concat(content.Replicas, f.pinned)}
	if content.Encoding != nil {
		sources.coded = newCodedSource(f.readState, content)
	}
	f.sources.Store(sources)
}

func (d *Downloader) newFetcher(
	content core.Content, refresh func(context.Context) (core.Content, error), isBackground bool,
) *fetcher {
	layout := d.Store.GetLayout(content.Fingerprint, content.Size)
	f := &fetcher{
		readState: &readState{downloader: d, layout: layout, isBackground: isBackground},
		refresh:   refresh, refreshLock: make(chan struct{}, 1),
	}
	f.setSources(content)
	return f
}

func (f *fetcher) getLayout() blob.Layout { return f.layout }

func (f *fetcher) fetchBlock(ctx context.Context, index int64) (*verifiedBlock, error) {
	d := f.downloader
	if !f.affinity.isEnabled {
		defer d.readLatency.RecordSince(time.Now())
	}
	return sourceOperation[*verifiedBlock]{
		attempt: func(ctx context.Context, node core.NodeID, key blob.Key) (*verifiedBlock, error) {
			request := blockRequest{
				Key: key, Size: f.layout.Size, Index: index, Cacher: f.cacher, IsBackground: f.isBackground,
			}
			block, err := d.fetchVerifiedBlock(ctx, node, request)
			if errors.Is(err, core.ErrCorrupt) {
				request.Verify, request.Cacher = true, 0
				return d.fetchVerifiedBlock(ctx, node, request)
			}
			return block, err
		},
		discard: (*verifiedBlock).release,
		attemptCoded: func(ctx context.Context, source *codedSource) (*verifiedBlock, error) {
			return source.fetchBlock(ctx, index)
		},
	}.runOnSources(ctx, f)
}

// sourceOperation is an operation that must succeed on any one replica, or on the fragments.
type sourceOperation[Result any] struct {
	attempt      func(ctx context.Context, node core.NodeID, key blob.Key) (Result, error)
	discard      func(Result)
	attemptCoded func(context.Context, *codedSource) (Result, error)
}

// runOnSources tries the known sources, and after each failure their replacements. Content that a duplicate
// upload has healed moves twice in quick succession: to new replicas, and from those to a new encoding.
func (o sourceOperation[Result]) runOnSources(ctx context.Context, f *fetcher) (Result, error) {
	start, sources := time.Now(), f.sources.Load()
	result, err := o.trySources(ctx, f, sources, refreshDelay)
	if err == nil || ctx.Err() != nil {
		return result, err
	}
	ctx, cancel := context.WithDeadline(ctx, start.Add(ReadTimeout))
	defer cancel()
	var refreshErr error
	for failed := (*sourceSet)(nil); err != nil && ctx.Err() == nil && sources != failed; {
		refreshErr = f.refreshSources(ctx, start.Add(refreshTimeout), sources)
		failed, sources = sources, f.sources.Load()
		// Deleted content fails the refresh, yet a replica that was only slow may still pin it.
		if sources != failed || !core.IsLost(err) {
			result, err = o.trySources(ctx, f, sources, blobrpc.ProgressTimeout-refreshDelay)
		}
	}
	if core.IsLost(err) && f.pinnedFragments != nil && f.pinnedFragments != f.sources.Load().coded {
		result, err = o.attemptCoded(ctx, f.pinnedFragments)
	}
	if err != nil && refreshErr != nil {
		err = fmt.Errorf("refresh locations: %w", refreshErr)
	}
	return result, err
}

// trySources gives the replicas and the fragments timeout each. It reports a loss only if both do.
func (o sourceOperation[Result]) trySources(
	ctx context.Context, f *fetcher, sources *sourceSet, timeout time.Duration,
) (Result, error) {
	trySource := func(isCoded bool) (result Result, err error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if isCoded {
			result, err = o.attemptCoded(ctx, sources.coded)
		} else {
			result, err = o.tryReplicas(ctx, f, sources.replicas)
		}
		return result, classifyLostHosts(err)
	}
	if sources.coded == nil || len(sources.replicas) == 0 {
		return trySource(sources.coded != nil)
	}
	prefersFragments := sources.prefersFragments.Load()
	result, firstErr := trySource(prefersFragments)
	if firstErr == nil {
		return result, nil
	}
	sources.prefersFragments.Store(!prefersFragments)
	result, err := trySource(!prefersFragments)
	if core.IsLost(err) {
		err = firstErr
	}
	return result, err
}

// classifyLostHosts gives err the class core.ErrContentMissing if each failed host lacks its blob or was declared lost.
func classifyLostHosts(err error) error {
	isDefinite := func(err error) bool { return core.IsLost(err) || errors.Is(err, rpc.ErrPeerLost) }
	if !core.IsLost(err) && hedge.MatchesAllFailures(err, isDefinite) {
		return fmt.Errorf("%w: its hosts were declared lost: %s", core.ErrContentMissing, err.Error())
	}
	return err
}

func (o sourceOperation[Result]) tryReplicas(
	ctx context.Context, f *fetcher, replicas []core.Location,
) (result Result, err error) {
	if len(replicas) == 0 {
		return result, errNoReplicas
	}
	results, err := hedge.Operation[Result]{
		RequiredCount: 1,
		Delay:         f.getHedgeDelay(),
		SelectNode:    f.affinity.newSelector(f.downloader.Placer, replicas),
		Attempt: func(ctx context.Context, node core.NodeID) (result Result, err error) {
			for _, replica := range replicas { // a node may hold a corrupt blob and its replacement
				if replica.Node == node {
					key := blob.Key{Fingerprint: f.layout.Fingerprint, ID: replica.Blob}
					if result, err = o.attempt(ctx, node, key); !core.IsLost(err) {
						break
					}
				}
			}
			if err == nil && ctx.Err() == nil {
				f.affinity.lastNode.Store(uint64(node))
			}
			return result, err
		},
		Discard: o.discard,
	}.RunAttempts(ctx, f.downloader.Peers)
	if err != nil {
		return result, err
	}
	return results[0], nil
}

// refreshSources replaces stale if the index lists other blobs, unless a concurrent call has done so.
func (f *fetcher) refreshSources(ctx context.Context, deadline time.Time, stale *sourceSet) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case f.refreshLock <- struct{}{}:
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", core.ErrUnavailable, ctx.Err())
	}
	defer func() { <-f.refreshLock }()
	if f.refresh == nil || f.sources.Load() != stale {
		return nil
	}
	content, err := f.refresh(ctx)
	if err == nil && !content.HasSameBlobs(stale.listed) {
		f.setSources(content)
	}
	return err
}
