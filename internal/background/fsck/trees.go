package fsck

import (
	"context"
	"errors"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/internal/background/maintenance"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/fence"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
)

// startTreeChecks follows the pointers between holds, child lists, subtrees and their refs, and returns the function that
// adds the findings to report. The scans run concurrently, and beside the other checks.
func (c *Checker) startTreeChecks(ctx context.Context) (finish func(report *Report) error) {
	router := c.config.Router
	checks := []func(*audit) error{
		func(a *audit) error { return checkPages(ctx, a, a.namespace.ScanHolds(ctx), (*audit).checkHolds) },
		func(a *audit) error { return a.checkGroups(ctx) },
		func(a *audit) error { return checkPages(ctx, a, a.index.ScanSubtrees(ctx), (*audit).checkSubtrees) },
		func(a *audit) error { return a.checkSubtreeRefs(ctx) },
		func(a *audit) error {
			return recordOutboxRows(a, namespace.TreeAcquisitions.ScanShards(ctx, router), "acquisition of a tree")
		},
		func(a *audit) error {
			return recordOutboxRows(a, namespace.TreeReleases.ScanShards(ctx, router), "release of a tree")
		},
		func(a *audit) error {
			return recordOutboxRows(a, index.Drops.ScanShards(ctx, router), "drop of a child list")
		},
	}
	var running errgroup.Group
	partialReports := batching.Map(checks, func(check func(*audit) error) *Report {
		partial := &audit{Checker: c, report: newReport(), lock: semaphore.NewWeighted(1)}
		running.Go(func() error { return check(partial) })
		return partial.report
	})
	return func(report *Report) error {
		err := running.Wait()
		for _, partial := range partialReports {
			report.addReport(partial)
		}
		return err
	}
}

func visitPages[Page any](ctx context.Context, pages iter.Seq2[Page, error], visit func(context.Context, Page) error) error {
	for page, err := range pages {
		if err == nil {
			err = visit(ctx, page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func recordOutboxRows[Payload any](a *audit, pages iter.Seq2[[]fsm.Record[Payload], error], description string) error {
	for rows, err := range pages {
		if err != nil {
			return err
		}
		a.report.recordProblem(OutboxRows, int64(len(rows)), "%s, ID %x", description, rows[0].ID)
	}
	return nil
}

func (a *audit) checkHolds(ctx context.Context, holds []fsm.Record[namespace.Hold]) error {
	return a.checkGroupRefs(ctx, maintenance.ListHeldRefs(holds))
}

func (a *audit) checkGroupRefs(ctx context.Context, refs []index.Ref) error {
	dangling, err := maintenance.FindDanglingRefs(ctx, a.config.Router, refs)
	for _, ref := range dangling {
		a.report.recordProblem(DanglingLinks, 1, "group %q, SHA-256 %s", ref.Path, ref.Fingerprint)
	}
	return err
}

// checkGroups passes all lists to checkLists, and those of each group to checkUseCounts.
func (a *audit) checkGroups(ctx context.Context) error {
	var group []fsm.Record[namespace.ChildList]
	err := visitPages(ctx, a.namespace.ScanLists(ctx), func(ctx context.Context, lists []fsm.Record[namespace.ChildList]) error {
		for _, list := range lists {
			if len(group) > 0 && list.Key != group[0].Key {
				if err := a.checkUseCounts(ctx, group); err != nil {
					return err
				}
				group = nil
			}
			group = append(group, list)
		}
		return a.checkLists(ctx, lists)
	})
	if err != nil {
		return err
	}
	return a.checkUseCounts(ctx, group)
}

// checkUseCounts reads the group again after a difference, because no scan sees a snapshot.
func (a *audit) checkUseCounts(ctx context.Context, lists []fsm.Record[namespace.ChildList]) error {
	wrong := namespace.FindWrongUseCounts(lists)
	for readCount := 1; len(wrong) > 0; readCount++ {
		group := core.Path(lists[0].Key)
		if readCount == confirmationCount {
			a.report.recordProblem(WrongRefCounts, int64(len(wrong)), "group %q has a wrong use count", group)
			break
		}
		var current []fsm.Record[namespace.ChildList]
		for page, err := range a.namespace.ScanGroupLists(ctx, group) {
			if current = append(current, page...); err != nil {
				return err
			}
		}
		stillWrong := namespace.FindWrongUseCounts(current)
		wrong = slices.DeleteFunc(wrong, func(id core.RefID) bool { return !slices.Contains(stillWrong, id) })
	}
	return nil
}

// checkLists requires the refs of each list, and that it is dropped, or else registered and equal to the children of its node.
func (a *audit) checkLists(ctx context.Context, lists []fsm.Record[namespace.ChildList]) error {
	live := slices.DeleteFunc(slices.Clone(lists), func(list fsm.Record[namespace.ChildList]) bool { return list.Value.IsDropped })
	nodes := batching.Map(live, func(list fsm.Record[namespace.ChildList]) core.Fingerprint { return list.Value.Node })
	for position, answer := range a.index.LookupSubtrees(ctx, nodes) {
		if answer.Err != nil && !errors.Is(answer.Err, core.ErrContentMissing) {
			return answer.Err
		}
		if answer.Subtree.List != live[position].ID {
			a.report.recordProblem(OrphanedRefs, 1, "child list %x of node %s is not registered",
				live[position].ID, nodes[position])
		}
	}
	differences, err := a.config.Trees.CompareLists(ctx, live)
	if err != nil {
		return err
	}
	for _, difference := range differences {
		for _, child := range difference.Missing {
			a.report.recordProblem(DanglingLinks, 1, "the child list of node %s has no ref on %s", difference.Node, child.Fingerprint)
		}
		for _, target := range difference.Surplus {
			a.report.recordProblem(OrphanedRefs, 1, "node %s does not name %s, which its child list has", difference.Node, target.Fingerprint)
		}
	}
	return a.checkGroupRefs(ctx, maintenance.ListChildRefs(lists))
}

// checkSubtrees requires that each subtree has refs, and a list that is not dropped.
func (a *audit) checkSubtrees(ctx context.Context, subtrees []fsm.Record[index.Subtree]) error {
	for _, record := range subtrees {
		if node := index.DecodeKey(record.Key); record.Value.RefCount == 0 {
			a.report.recordProblem(AwaitingReclaims, 1, "subtree %s", node)
		} else if record.Value.IsDamaged {
			if err := a.recordDamagedSubtree(ctx, node); err != nil {
				return err
			}
		} else if record.Value.List == (core.RefID{}) {
			a.report.recordProblem(OutboxRows, 1, "subtree %s awaits its child list", node)
		}
	}
	lost, err := maintenance.FindLostLists(ctx, a.config.Router, subtrees)
	for _, record := range lost {
		a.report.recordProblem(DanglingLinks, 1, "subtree %s has lost its child list", index.DecodeKey(record.Key))
	}
	return err
}

// checkSubtreeRefs requires that the namespace names each ref of a subtree.
func (a *audit) checkSubtreeRefs(ctx context.Context) error {
	return checkPages(ctx, a, a.index.ScanSubtreeRefs(ctx), func(a *audit, ctx context.Context, refs []index.Ref) error {
		a.report.RefCount += int64(len(refs))
		orphaned, err := a.selectRefs(ctx, refs, fence.Absent)
		for _, ref := range orphaned {
			a.report.recordProblem(OrphanedRefs, 1, "ref %s of subtree %s for path %q", ref.ID, ref.Fingerprint, ref.Path.TrimStripe())
		}
		return err
	})
}
