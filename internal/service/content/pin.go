package content

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// sourcePin is a pin with the replica or the fragments that it holds.
type sourcePin struct {
	contentPin
	replicas  []core.Location
	fragments *codedSource
}

// pinContent pins the nearest replica that responds, or enough fragments.
func (f *fetcher) pinContent(ctx context.Context) (contentPin, error) {
	pinned, err := sourceOperation[sourcePin]{
		attempt: func(ctx context.Context, node core.NodeID, key blob.Key) (sourcePin, error) {
			pinned, err := f.downloader.pinBlob(ctx, node, key)
			return sourcePin{contentPin: pinned, replicas: []core.Location{{Node: node, Blob: key.ID}}}, err
		},
		discard: func(late sourcePin) { late.release() },
		attemptCoded: func(ctx context.Context, source *codedSource) (sourcePin, error) {
			pinned, err := source.pinContent(ctx)
			return sourcePin{contentPin: pinned, fragments: source}, err
		},
	}.runOnSources(ctx, f)
	f.pinned, f.isSequential, f.affinity.isEnabled = pinned.replicas, true, pinned.isOnDisk
	f.pinnedFragments = pinned.fragments
	return pinned.contentPin, err
}

func describePin(reader *blob.Reader) pinResponse {
	info := reader.GetInfo()
	return pinResponse{IsCompressed: info.StoredSize < info.Size, IsOnDisk: reader.IsOnDisk()}
}

func newContentPin(release func(), response pinResponse) contentPin {
	return contentPin{release: release, isCompressed: response.IsCompressed, isOnDisk: response.IsOnDisk}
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
		return newContentPin(reader.Close, describePin(reader)), nil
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
	return newContentPin(cancel, response), err
}
