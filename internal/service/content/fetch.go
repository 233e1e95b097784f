package content

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

const (
	// refreshDelay is how long a read waits for silent replicas before it suspects stale locations.
	refreshDelay = 2 * time.Second
	// readTimeout bounds all attempts for one block, and the refresh between them.
	readTimeout = 12 * time.Second
	// refreshTimeout counts from the first attempt too, so that it leaves time for a slow replica.
	refreshTimeout = 8 * time.Second
)

var errNoReplicas = fmt.Errorf("%w: the list of replicas is empty", core.ErrContentMissing)

// fetcher is the blockSource that reads the replicas of some content. Each block fails over and is
// hedged by itself. It is safe for concurrent use.
type fetcher struct {
	downloader  *downloader
	layout      blob.Layout
	replicas    atomic.Pointer[[]core.Location]
	refresh     func(context.Context) (core.Content, error) // may be nil
	refreshLock chan struct{}
	// pinned holds the replica that pinContent chose, which stays readable if it is unlisted.
	pinned []core.Location
	// cacher is the value of blockRequest.Cacher.
	cacher core.NodeID
}

func (d *downloader) newFetcher(content core.Content, refresh func(context.Context) (core.Content, error)) *fetcher {
	f := &fetcher{
		downloader: d, layout: d.store.GetLayout(content.Fingerprint, content.Size),
		refresh: refresh, refreshLock: make(chan struct{}, 1),
	}
	f.replicas.Store(&content.Replicas)
	return f
}

func (f *fetcher) getLayout() blob.Layout { return f.layout }

func (f *fetcher) fetchBlock(ctx context.Context, index int64) (*verifiedBlock, error) {
	d := f.downloader
	defer d.readLatency.recordSince(time.Now())
	return replicaOperation[*verifiedBlock]{
		attempt: func(ctx context.Context, node core.NodeID, key blob.Key) (*verifiedBlock, error) {
			request := blockRequest{Key: key, Size: f.layout.Size, Index: index, Cacher: f.cacher}
			block, err := d.fetchVerifiedBlock(ctx, node, request)
			if errors.Is(err, core.ErrCorrupt) {
				request.Verify, request.Cacher = true, 0
				return d.fetchVerifiedBlock(ctx, node, request)
			}
			return block, err
		},
		discard: (*verifiedBlock).release,
	}.runOnReplicas(ctx, f)
}

// replicaOperation is an operation that must succeed on any one replica.
type replicaOperation[Result any] struct {
	attempt func(ctx context.Context, node core.NodeID, key blob.Key) (Result, error)
	discard func(Result)
}

// runOnReplicas tries the known replicas. If all fail, it refreshes them and tries once more.
func (o replicaOperation[Result]) runOnReplicas(ctx context.Context, f *fetcher) (Result, error) {
	start, replicas := time.Now(), f.replicas.Load()
	result, err := o.tryReplicas(ctx, f, *replicas, refreshDelay)
	if err == nil || ctx.Err() != nil {
		return result, err
	}
	ctx, cancel := context.WithDeadline(ctx, start.Add(readTimeout))
	defer cancel()
	refreshErr := f.refreshReplicas(ctx, start.Add(refreshTimeout), replicas)
	// Deleted content fails the refresh, yet a replica that was only slow may still pin it.
	if !blob.IsLost(err) || f.replicas.Load() != replicas {
		result, err = o.tryReplicas(ctx, f, *f.replicas.Load(), progressTimeout-refreshDelay)
	}
	if err != nil && refreshErr != nil {
		err = fmt.Errorf("refresh locations: %w", refreshErr)
	}
	return result, err
}

func (o replicaOperation[Result]) tryReplicas(
	ctx context.Context, f *fetcher, replicas []core.Location, timeout time.Duration,
) (result Result, err error) {
	if len(replicas) == 0 {
		return result, errNoReplicas
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results, err := hedge[Result]{
		requiredCount: 1,
		delay:         f.downloader.readLatency.getHedgeDelay(),
		selectNode:    f.downloader.placement.newReadSelector(replicas),
		attempt: func(ctx context.Context, node core.NodeID) (result Result, err error) {
			for _, replica := range replicas { // a node may hold a corrupt blob and its replacement
				if replica.Node == node {
					key := blob.Key{Fingerprint: f.layout.Fingerprint, ID: replica.Blob}
					if result, err = o.attempt(ctx, node, key); !blob.IsLost(err) {
						break
					}
				}
			}
			return result, err
		},
		discard: o.discard,
	}.runAttempts(ctx, f.downloader.peers)
	if err != nil {
		return result, err
	}
	return results[0], nil
}

// refreshReplicas replaces the list stale, unless a concurrent call has done so.
func (f *fetcher) refreshReplicas(ctx context.Context, deadline time.Time, stale *[]core.Location) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case f.refreshLock <- struct{}{}:
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", core.ErrUnavailable, ctx.Err())
	}
	defer func() { <-f.refreshLock }()
	if f.refresh == nil || f.replicas.Load() != stale {
		return nil
	}
	content, err := f.refresh(ctx)
	if err != nil {
		return err
	}
	replicas := slices.Concat(content.Replicas, f.pinned)
	f.replicas.Store(&replicas)
	return nil
}
