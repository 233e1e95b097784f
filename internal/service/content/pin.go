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
			release, err := f.service.pinBlob(ctx, node, key)
			return pin{location: core.Location{Node: node, Blob: key.ID}, release: release}, err
		},
		discard: func(late pin) { late.release() },
	}.runOnReplicas(ctx, f)
	f.pinned = []core.Location{pinned.location}
	return pinned.release, err
}

// pinBlob returns once node has pinned the blob. The pin outlives ctx.
func (s *Service) pinBlob(ctx context.Context, node core.NodeID, key blob.Key) (release func(), err error) {
	if !s.group.Enter() {
		return nil, core.ErrStopped
	}
	defer s.group.Leave()
	if node == s.self {
		reader, err := s.store.OpenReader(key)
		return reader.Close, err
	}
	pinCtx, cancel := context.WithCancel(s.group.Context())
	defer context.AfterFunc(ctx, cancel)()
	stream, err := openStream(pinCtx, s, pinMethod, node, &key)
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

// servePin acknowledges the pin with an empty frame, and holds it while empty frames arrive.
func (s *Service) servePin(_ context.Context, key *blob.Key, stream serverStream) error {
	reader, err := s.store.OpenReader(*key)
	if err != nil {
		return err
	}
	defer reader.Close()
	for err = stream.SendData(nil); err == nil; _, err = stream.ReceiveData(nil) {
		stream.extendDeadline()
	}
	return err
}
