package maintenance

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/coordinator/repair"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// maxConcurrentAdoptions bounds the adopted blobs that are looked up or copied at a time.
const maxConcurrentAdoptions = 16

// resolveAdoptedBlobs resolves the blobs that the store found on its disk without a catalog row. Their
// epochs are lost, so the caller must have fenced the commands for all blobs sealed before this start.
// It stops once diskReturned is closed, because that fence may not cover the blobs of the returned disk.
func (s *Service) resolveAdoptedBlobs(ctx context.Context, diskReturned <-chan struct{}) error {
	if err := s.config.Blobs.WaitForAdoption(ctx); err != nil {
		return err
	}
	var lastErr error
	listErr := VisitBlobs(s.config.Blobs.ListPending, func(infos []blob.Info) error {
		if core.IsClosed(diskReturned) {
			return nil
		}
		infos = slices.DeleteFunc(infos, func(info blob.Info) bool { return info.Epoch != blob.UnknownEpoch })
		if err := s.resolveAdoptedBatch(ctx, infos); err != nil {
			lastErr = err
		}
		return ctx.Err()
	})
	return errors.Join(listErr, lastErr)
}

func (s *Service) resolveAdoptedBatch(ctx context.Context, infos []blob.Info) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentAdoptions)
	for position, info := range infos {
		group.Go(func() error {
			entry, err := s.index.Lookup(ctx, info.Key.Fingerprint)
			if err != nil && !errors.Is(err, core.ErrContentMissing) {
				return err
			}
			isInherited := slices.ContainsFunc(entry.ListLocations(), func(location core.Location) bool {
				return location.Blob == info.Key.ID && location.Node != s.self
			})
			if isInherited && info.Fragment {
				return s.replaceInheritedFragment(ctx, info.Key, entry.ToContent(info.Key.Fingerprint))
			}
			if isInherited {
				return s.replaceInheritedBlob(ctx, info.Key, entry.ToContent(info.Key.Fingerprint))
			}
			infos[position].Epoch = 0 // below the fence
			return nil
		})
	}
	err := group.Wait()
	infos = slices.DeleteFunc(infos, func(info blob.Info) bool { return info.Epoch == blob.UnknownEpoch })
	return errors.Join(err, s.resolveBlobs(ctx, infos, s.lookUpCurrentEntries))
}

// replaceInheritedBlob handles a local blob that stored lists under another node: the ID that this
// directory had before it lost its metadata. No reader looks for the blob here, but it may be the last
// copy. It is therefore the source of new replicas, and is removed once the listed ones are durable (rule 9).
func (s *Service) replaceInheritedBlob(ctx context.Context, key blob.Key, stored core.Content) error {
	return s.replaceBlob(ctx, key, stored, core.Content{Replicas: []core.Location{{Node: s.self, Blob: key.ID}}})
}

// replaceBlob adds replicas to stored, from the blobs of found, until it is durable. It then deletes the local blob key.
func (s *Service) replaceBlob(ctx context.Context, key blob.Key, stored, found core.Content) error {
	for range redundancy.MinReplicaCount + 1 {
		probed := repair.ProbeDurability(ctx, s.config.Content, stored)
		if probed.IsDurable(s.config.Members) {
			return s.deleteInheritedBlob(key)
		}
		present := s.config.Repairer.GetTopology().PlanSecondReplica(probed).Keep
		source := stored
		source.Replicas, source.Encoding = slices.Concat(found.Replicas, present), cmp.Or(found.Encoding, stored.Encoding)
		added, epoch, err := s.config.Content.ReplicateInBackground(ctx, source, present)
		if err != nil {
			return err
		}
		change := index.Relisting{Expected: stored, Content: stored, Epoch: epoch}
		change.Content.Replicas = append(slices.Clone(stored.Replicas), added)
		if err := s.index.Relist(ctx, change); err != nil {
			return err
		}
		stored = change.Content
	}
	return errUnresolved
}

// replaceInheritedFragment is replaceInheritedBlob for a fragment, which is the source of one new fragment,
// unless the former node still confirms its own copy.
func (s *Service) replaceInheritedFragment(ctx context.Context, key blob.Key, stored core.Content) error {
	fragments := stored.Encoding.Fragments
	fragmentIndex := slices.IndexFunc(fragments, func(location core.Location) bool { return location.Blob == key.ID })
	former := core.Content{Fingerprint: key.Fingerprint, Replicas: fragments[fragmentIndex:][:1]}
	if repair.ProbeDurability(ctx, s.config.Content, former).CombinePresence() != core.Present {
		local := core.Location{Node: s.self, Blob: key.ID}
		if err := s.config.Repairer.ReplaceFragment(ctx, stored, fragmentIndex, local); err != nil {
			return err
		}
	}
	return s.deleteInheritedBlob(key)
}

func (s *Service) deleteInheritedBlob(key blob.Key) error {
	if s.config.IsReclaimSuspended() {
		return errSuspended
	}
	return s.config.Blobs.Delete([]blob.Key{key})
}
