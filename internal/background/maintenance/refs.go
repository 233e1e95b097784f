package maintenance

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/fence"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

// ResolveRefs releases the refs that no link names or can come to name, and returns the linked ones.
// An error means that further refs are undecided or not released.
func (s *Service) ResolveRefs(ctx context.Context, refs []index.Ref) (linked []index.Ref, _ error) {
	outcomes := namespace.RefResolver.Resolve(ctx, s.config.Router, index.ListRefItems(refs))
	if linked = fence.Select(refs, outcomes, fence.Present); s.config.IsReclaimSuspended() {
		return linked, errSuspended
	}
	return linked, s.releaseAbsentRefs(ctx, refs, outcomes)
}

func (s *Service) releaseAbsentRefs(ctx context.Context, refs []index.Ref, outcomes []fence.Outcome) error {
	isReleased := s.index.ReleaseRefs(ctx, fence.Select(refs, outcomes, fence.Absent))
	if slices.Contains(outcomes, fence.Unknown) || slices.Contains(isReleased, false) {
		return fmt.Errorf("%w: a shard did not answer for some refs", core.ErrUnavailable)
	}
	return nil
}

// ReconcileRefs gives the index the ref of every link, and no other. A forced recovery can lose links and refs,
// lose or revive acquisitions, and lower floors, so reclamation must not resume before this has returned nil.
func (s *Service) ReconcileRefs(ctx context.Context) error {
	// From here on no link can use an answer from before the recovery, and the floors of the namespace
	// are above every watermark that a node remembers.
	if err := s.config.Watermark.WaitUntilAbove(ctx, s.epochs.Now()); err != nil {
		return err
	}
	if err := s.restoreRefs(ctx); err != nil {
		return err
	}
	if err := s.restoreTrees(ctx); err != nil {
		return err
	}
	// This comes second, because restoreRefs may restore the ref of a link that is deleted meanwhile.
	if err := s.releaseOrphanedRefs(ctx, s.index.ScanRefs(ctx, false)); err != nil {
		return err
	}
	return s.releaseOrphanedRefs(ctx, s.index.ScanSubtreeRefs(ctx))
}

func (s *Service) restoreRefs(ctx context.Context) error {
	for links, err := range namespace.NewClient(s.config.Router).ScanLinks(ctx) {
		if err != nil {
			return err
		}
		sizes := map[core.Fingerprint]int64{}
		for _, link := range links {
			sizes[link.Value.Fingerprint] = link.Value.Size
		}
		if err := s.restoreDanglingRefs(ctx, ListLinkedRefs(links), sizes); err != nil {
			return err
		}
	}
	return nil
}

// restoreDanglingRefs needs the size of each content that refs name.
func (s *Service) restoreDanglingRefs(ctx context.Context, refs []index.Ref, sizes map[core.Fingerprint]int64) error {
	missing, err := FindDanglingRefs(ctx, s.config.Router, refs)
	if err != nil {
		return err
	}
	isSubtree := func(ref index.Ref) bool { return ref.IsSubtree }
	subtreeRefs := slices.DeleteFunc(slices.Clone(missing), func(ref index.Ref) bool { return !ref.IsSubtree })
	return cmp.Or(s.index.RestoreRefs(ctx, slices.DeleteFunc(missing, isSubtree), sizes), s.index.RestoreSubtreeRefs(ctx, subtreeRefs))
}

// releaseOrphanedRefs runs while reclamation is suspended, so a release removes no content yet. If a further
// forced recovery revives a link, the next ReconcileRefs restores its ref.
func (s *Service) releaseOrphanedRefs(ctx context.Context, pages iter.Seq2[[]index.Ref, error]) error {
	for refs, err := range pages {
		if err != nil {
			return err
		}
		outcomes := namespace.RefResolver.Resolve(ctx, s.config.Router, index.ListRefItems(refs))
		if err := s.releaseAbsentRefs(ctx, refs, outcomes); err != nil {
			return err
		}
	}
	return nil
}

// ListLinkedRefs returns the refs that links name.
func ListLinkedRefs(links []fsm.Record[core.File]) (refs []index.Ref) {
	for _, link := range links {
		if file := &link.Value; file.Size > 0 {
			refs = append(refs, index.Ref{
				Fingerprint: file.Fingerprint, ID: file.Ref, Path: core.Path(link.Key), IsSubtree: file.Tree != nil,
			})
		}
	}
	return refs
}

// FindDanglingRefs returns those of refs that the namespace names, that the index lacks, and that no outbox will deliver.
func FindDanglingRefs(ctx context.Context, router *routing.Router, refs []index.Ref) ([]index.Ref, error) {
	// An acquisition may be delivered during the first round. The second finds its ref.
	for range 2 {
		missing, err := index.NewClient(router).FindMissingRefs(ctx, refs)
		if err != nil {
			return nil, err
		}
		treeRefs, err := selectAcquiredTreeRefs(ctx, router, missing)
		if err != nil {
			return nil, err
		}
		if refs, err = selectAcquiredRefs(ctx, router, slices.DeleteFunc(missing, isTreeRef)); err != nil {
			return nil, err
		}
		refs = append(refs, treeRefs...)
	}
	return refs, nil
}

// selectAcquiredRefs returns those of refs that a link names and whose acquisition is not queued.
func selectAcquiredRefs(ctx context.Context, router *routing.Router, refs []index.Ref) (acquired []index.Ref, _ error) {
	paths, ids := make([]core.Path, len(refs)), make([]core.RefID, len(refs))
	for position, ref := range refs {
		paths[position], ids[position] = ref.Path, ref.ID
	}
	resolutions, err := namespace.NewClient(router).ResolveRefs(ctx, paths, ids)
	for position, resolution := range resolutions {
		if resolution.File.Ref == refs[position].ID && resolution.Acquisition == nil {
			acquired = append(acquired, refs[position])
		}
	}
	return acquired, err
}
