package content

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// replicaPin keeps the blob at location readable, even if it is deleted.
type replicaPin struct {
	contentPin
	location core.Location
}

// pinContent pins the nearest replica that responds.
func (f *fetcher) pinContent(ctx context.Context) (contentPin, error) {
	pinned, err := replicaOperation[replicaPin]{
		attempt: func(ctx context.Context, node core.NodeID, key blob.Key) (replicaPin, error) {
			pinned, err := f.downloader.pinBlob(ctx, node, key)
			return replicaPin{contentPin: pinned, location: core.Location{Node: node, Blob: key.ID}}, err
		},
		discard: func(late replicaPin) { late.release() },
	}.runOnReplicas(ctx, f)
	f.pinned = []core.Location{pinned.location}
	return pinned.contentPin, err
}

func describePin(reader *blob.Reader) pinResponse {
	info := reader.GetInfo()
	return pinResponse{IsCompressed: info.StoredSize < info.Size}
}

// pinBlob returns once node has pinned the blob. The pin outlives ctx.
func (d *downloader) pinBlob(ctx context.Context, node core.NodeID, key blob.Key) (contentPin, error) {
	if !d.group.Enter() {
		return contentPin{}, core.ErrStopped
	}
	defer d.group.Leave()
	if node == d.self {
		reader, err := d.store.OpenReader(key)
		if err != nil {
			return contentPin{}, err
		}
		return contentPin{release: reader.Close, isCompressed: describePin(reader).IsCompressed}, nil
	}
	pinCtx, cancel := context.WithCancel(d.group.Context())
	defer context.AfterFunc(ctx, cancel)()
	stream, err := openStream(pinCtx, d.host, pinMethod, node, &key)
	if err != nil {
		cancel()
		return contentPin{}, err
	}
	var response pinResponse
	err = stream.ReceiveMessage(&response)
	go func(err error) {
		defer cancel()
		for err == nil && core.Sleep(pinCtx, keepaliveInterval) {
			err = stream.SendData(nil)
		}
	}(err)
	return contentPin{release: cancel, isCompressed: response.IsCompressed}, err
}
