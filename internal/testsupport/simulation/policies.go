package simulation

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/testsupport/history"
)

// trashPrefix covers the paths of the clients.
const trashPrefix = "build/"

func protectPrefix(ctx context.Context, n *node.Node, policy core.Policy) error {
	if err := n.Control.UpdatePolicy(ctx, control.ProtectionParts, policy); err != nil {
		return err
	}
	if err := n.Mirror.Refresh(ctx); err != nil {
		return err
	}
	return namespace.NewClient(n.Router).InstallProtections(ctx, n.Mirror.GetVersionedPolicies, policy.Prefix)
}

func (s *simulation) createTrash(ctx context.Context, n *node.Node) error {
	if s.trashAge == 0 {
		return nil
	}
	const maxTreeTrashAge = 3 * time.Second // Trees are then reclaimed during the faults.
	if err := protectPrefix(ctx, n, core.Policy{Prefix: treePrefix, TrashAge: min(s.trashAge, maxTreeTrashAge)}); err != nil {
		return err
	}
	return protectPrefix(ctx, n, core.Policy{Prefix: trashPrefix, TrashAge: s.trashAge})
}

// runPolicyClient uses and checks the trash and immutable paths during the faults, in the seeds that have a trash.
func (s *simulation) runPolicyClient(ctx context.Context) {
	for s.trashAge > 0 && core.Sleep(ctx, monitorInterval) {
		s.startCheck(s.checkTrashedLink)
		choose(s.restoreFile, s.restoreFile, s.restoreFile, s.checkImmutability)()
	}
}

// chooseTrashed returns core.ErrNotFound if the trash has nothing from a random path onward.
func (s *simulation) chooseTrashed(ctx context.Context, n *node.Node) (core.File, error) {
	page, _, err := n.Volume.ListTrash(ctx, trashPrefix, namespace.TrashCursor{Path: choose(s.paths...)})
	if len(page) == 0 {
		return core.File{}, errors.Join(err, core.ErrNotFound)
	}
	file := choose(page...).File
	return n.Volume.StatTrashed(ctx, file.Path, file.Ref)
}

func (s *simulation) checkTrashedLink(ctx context.Context, n *node.Node) error {
	file, err := s.chooseTrashed(ctx, n)
	if err == nil && hasLostRef(ctx, n, file) {
		s.reportLoss("a trashed link has neither a ref nor a queued acquisition: path %s, write %s",
			file.Path, toValue(file))
	}
	return err
}

// hasLostRef shares no code with the audits, whose handling of the trash it checks.
func hasLostRef(ctx context.Context, n *node.Node, trashed core.File) bool {
	isAcquired := func() bool {
		current, err := namespace.NewClient(n.Router).FindTrashed(ctx, trashed.Path, trashed.Ref)
		return err == nil && current.Acquisition == nil
	}
	if trashed.Size == 0 || trashed.Tree != nil || !isAcquired() {
		return false
	}
	ref := index.Ref{Fingerprint: trashed.Fingerprint, ID: trashed.Ref, Path: getStoredPath(n, trashed.Path)}
	missing, err := index.NewClient(n.Router).FindMissingRefs(ctx, []index.Ref{ref})
	return err == nil && len(missing) > 0 && isAcquired()
}

// restoreFile saves the content of a trashed link at its path, and then purges that link.
func (s *simulation) restoreFile() {
	var trashed core.File
	err := choose(s.instances...).sendRequest(func(ctx context.Context, n *node.Node) (err error) {
		trashed, err = s.chooseTrashed(ctx, n)
		return err
	})
	if err != nil {
		return
	}
	w := s.newWrite(history.Put, trashed.Path, trashed.Fingerprint)
	err = s.runWrite(w, func(ctx context.Context, n *node.Node) error {
		link := volume.LinkRequest{Target: w.target, Fingerprint: trashed.Fingerprint, Size: trashed.Size}
		_, err := n.Volume.Link(ctx, link)
		if !errors.Is(err, core.ErrContentMissing) {
			return err
		}
		if _, statErr := n.Volume.StatTrashed(ctx, trashed.Path, trashed.Ref); statErr == nil {
			s.reportLoss("a restore missed the content of a trashed link: path %s: %v", trashed.Path, err)
		}
		return err
	})
	if err == nil {
		recordMark("file restored from the trash")
		s.startCheck(func(ctx context.Context, n *node.Node) error {
			return n.Volume.PurgeTrashed(ctx, trashed.Path, trashed.Ref)
		})
	}
}

// checkImmutability protects a new, empty file among the clients' paths. From then on no node may delete it.
func (s *simulation) checkImmutability() {
	path := choose(s.paths...) + core.Path("/"+s.allocateName("release")+".tar")
	err := choose(s.instances...).sendRequest(func(ctx context.Context, n *node.Node) error {
		_, err := n.Volume.Link(ctx, volume.LinkRequest{
			Target: volume.Target{Path: path}, Fingerprint: core.EmptyFingerprint,
		})
		if err != nil {
			return err
		}
		return protectPrefix(ctx, n, core.Policy{Prefix: path, IsImmutable: true})
	})
	if err != nil {
		return
	}
	for _, delay := range []time.Duration{0, drawDuration(time.Millisecond, 10*time.Second)} {
		time.AfterFunc(delay, func() {
			err := s.callAnyNode(func(ctx context.Context, n *node.Node) error {
				return n.Volume.Delete(ctx, volume.DeleteRequest{Path: path})
			})
			if err == nil || errors.Is(err, core.ErrNotFound) {
				s.reportLoss("an immutable file was deleted: path %s", path)
			}
		})
	}
}

// checkPrefixes requires, of a converged cluster, that the usage equals the listing and that the trash has its refs.
func checkPrefixes(ctx context.Context, n *node.Node) error {
	listing, listErr := n.Volume.List(ctx, core.ListRequest{})
	measured, measureErr := namespace.NewClient(n.Router).MeasureUsage(ctx, "")
	listed := namespace.Usage{TrashBytes: measured.TrashBytes} // the trash expires during the check
	for _, file := range listing.Files {
		listed.Add(namespace.Usage{FileCount: 1, LogicalBytes: file.GetLogicalSize()})
	}
	if err := errors.Join(listErr, measureErr); err != nil || measured != listed {
		return errors.Join(err, fmt.Errorf("the usage is %+v, and the listing has %+v", measured, listed))
	}
	return visitTrash(ctx, n, "", func(trashed core.File) error {
		if hasLostRef(ctx, n, trashed) {
			return fmt.Errorf("a trashed link of %s has no ref", trashed.Path)
		}
		return nil
	})
}

func purgeTrash(ctx context.Context, n *node.Node, prefix core.Path) error {
	return visitTrash(ctx, n, prefix, func(trashed core.File) error {
		return n.Volume.PurgeTrashed(ctx, trashed.Path, trashed.Ref)
	})
}

// visitTrash runs visit concurrently, because batches put thousands of links in the trash.
func visitTrash(ctx context.Context, n *node.Node, prefix core.Path, visit func(core.File) error) error {
	const maxConcurrentVisits = 32
	var cursor namespace.TrashCursor
	for {
		page, next, err := n.Volume.ListTrash(ctx, prefix, cursor)
		var visits errgroup.Group
		visits.SetLimit(maxConcurrentVisits)
		for _, trashed := range page {
			visits.Go(func() error { return visit(trashed.File) })
		}
		err = errors.Join(err, visits.Wait())
		if cursor = next; err != nil || len(page) == 0 {
			return err
		}
	}
}
