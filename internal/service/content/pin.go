package content

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// pin keeps one blob readable, even if it is deleted, until release is called.
type pin struct {
	location core.Location
	release  func()
}

// pinReplica pins the nearest replica that responds. It must precede all calls of fetchBlock.
func (f *fetcher) pinReplica(ctx context.Context) (release func(), err error) {
	pinned, err := replicaOperation[pin]{
		attempt: func(ctx context.Context, node core.NodeID, key blob.Key) (pin, error) {
			release, err := f.downloader.pinBlob(ctx, node, key)
			return pin{location: core.Location{Node: node, Blob: key.ID}, release: release}, err
		},
		discard: func(late pin) { late.release() },
	}.runOnReplicas(ctx, f)
	f.pinned = []core.Location{pinned.location}
	return pinned.release, err
}

// pinBlob returns once node has pinned the blob. The pin outlives ctx.
func (d *downloader) pinBlob(ctx context.Context, node core.NodeID, key blob.Key) (release func(), err error) {
	if !d.group.Enter() {
		return nil, core.ErrStopped
	}
	defer d.group.Leave()
	if node == d.self {
		reader, err := d.store.OpenReader(key)
		return reader.Close, err
	}
	pinCtx, cancel := context.WithCancel(d.group.Context())
	defer context.AfterFunc(ctx, cancel)()
	stream, err := openStream(pinCtx, d.host, pinMethod, node, &key)
	if err != nil {
		cancel()
		return nil, err
	}
	_, err = stream.ReceiveData(nil)
	go func(err error) {
		defer cancel()
		for err == nil && core.Sleep(pinCtx, keepaliveInterval) {
			err = stream.SendData(nil)
		}
	}(err)
	return cancel, err
}
