package download

import (
	"context"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// leaseRefreshInterval is well below the time for which an entry outlasts its last ref by default.
const leaseRefreshInterval = 10 * time.Second

// sourcePin is a pin with the replica or the fragments that it holds.
type sourcePin struct {
	blobrpc.Pin
	replicas  []core.Location
	fragments *codedSource
}

// pinContent pins the nearest replica that responds, or enough fragments. For a client, it also leases the other blobs.
func (f *fetcher) pinContent(ctx context.Context, firstIndex, endIndex int64) (blobrpc.Pin, error) {
	f.blockCount = endIndex - firstIndex
	pinned, err := sourceOperation[sourcePin]{
		attempt: func(ctx context.Context, node core.NodeID, key blob.Key) (sourcePin, error) {
			pinned, err := f.downloader.pinBlob(ctx, node, key)
			return sourcePin{Pin: pinned, replicas: []core.Location{{Node: node, Blob: key.ID}}}, err
		},
		discard: func(late sourcePin) { late.Release() },
		attemptCoded: func(ctx context.Context, source *codedSource) (sourcePin, error) {
			pinned, err := source.pinContent(ctx, firstIndex)
			return sourcePin{Pin: pinned, fragments: source}, err
		},
	}.runOnSources(ctx, f)
	f.pinned, f.affinity.isEnabled = pinned.replicas, pinned.IsOnDisk
	f.pinnedFragments = pinned.fragments
	if err == nil && !f.isBackground {
		releasePin, releaseLeases := pinned.Release, f.leaseListedBlobs()
		pinned.Release = func() {
			releasePin()
			releaseLeases()
		}
	}
	return pinned.Pin, err
}

// leaseListedBlobs leases the blobs of the content until the caller calls release. It follows the index, because an
// encoding or a repair replaces them during a long read, and a deleted entry no longer names the replacements.
func (f *fetcher) leaseListedBlobs() (release func()) {
	fragments, leased := f.downloader.fragments, f.sources.Load()
	ctx, cancel := context.WithCancel(f.downloader.Group.Context())
	releaseLeases := fragments.LeaseBlobs(leased.listed)
	timer := time.AfterFunc(leaseRefreshInterval, func() {
		for isRunning := true; isRunning; isRunning = core.Sleep(ctx, leaseRefreshInterval) {
			_ = f.refreshSources(ctx, time.Now().Add(refreshTimeout), leased) // A failure leaves the sources.
			if current := f.sources.Load(); current != leased {
				time.AfterFunc(leaseRefreshInterval, releaseLeases) // A deleted blob can be leased only while it is pinned.
				leased, releaseLeases = current, fragments.LeaseBlobs(current.listed)
			}
		}
		releaseLeases()
	})
	return func() {
		if cancel(); timer.Stop() {
			releaseLeases()
		}
	}
}

// pinBlob returns once node has pinned the blob. The pin outlives ctx.
func (d *Downloader) pinBlob(ctx context.Context, node core.NodeID, key blob.Key) (blobrpc.Pin, error) {
	if !d.Group.Enter() {
		return blobrpc.Pin{}, core.ErrStopped
	}
	defer d.Group.Leave()
	if node == d.Self {
		reader, err := d.Store.OpenReader(key)
		if err != nil {
			return blobrpc.Pin{}, err
		}
		return blobrpc.NewPin(reader.Close, d.RecordPin(reader)), nil
	}
	pinCtx, cancel := context.WithCancel(d.Group.Context())
	defer context.AfterFunc(ctx, cancel)()
	stream, err := blobrpc.OpenStream(pinCtx, d.Host, pinMethod, node, &key)
	if err != nil {
		cancel()
		return blobrpc.Pin{}, err
	}
	var response blobrpc.PinResponse
	err = stream.ReceiveMessage(&response)
	go func(err error) {
		defer cancel()
		for err == nil && core.Sleep(pinCtx, blobrpc.KeepaliveInterval) {
			err = stream.SendData(nil)
		}
	}(err)
	return blobrpc.NewPin(cancel, response), err
}
