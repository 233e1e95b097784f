package simulation

import (
	"context"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/background/maintenance"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/fence"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/simulation/scheduler"
)

// These checks verify the premises of the protocol of trees directly. A false one loses a file only in a rare race.

// checkHolds requires that the resolver finds each hold, and that the index has its ref unless that is queued. No list
// may have borrowed from one that is queued.
func (s *simulation) checkHolds(ctx context.Context, n *node.Node) error {
	refs, err := listHeldRefs(ctx, n)
	lenderHolds, lenderErr := listLenderHolds(ctx, n)
	if err = errors.Join(err, lenderErr); err != nil {
		return err
	}
	isQueued := map[core.RefID]bool{}
	for rows, err := range namespace.TreeAcquisitions.ScanShards(ctx, n.Router) {
		for _, row := range rows {
			isQueued[row.ID] = true
		}
		if err != nil {
			return err
		}
	}
	if slices.ContainsFunc(lenderHolds, func(id core.RefID) bool { return isQueued[id] }) {
		s.reportLoss("a child list has borrowed a ref that the index may lack")
	}
	unresolved := fence.Select(refs, namespace.RefResolver.Inspect(ctx, n.Router, index.ListRefItems(refs)), fence.Absent)
	missing, err := index.NewClient(n.Router).FindMissingRefs(ctx, slices.DeleteFunc(refs, func(ref index.Ref) bool { return isQueued[ref.ID] }))
	if err != nil || len(unresolved)+len(missing) == 0 {
		return err
	}
	remaining, err := listHeldRefs(ctx, n)
	for _, ref := range remaining {
		if slices.Contains(unresolved, ref) {
			s.reportLoss("the resolver does not find a hold: %s", ref.Fingerprint)
		} else if slices.Contains(missing, ref) {
			s.reportLoss("a hold has neither a ref nor a queued acquisition: %s", ref.Fingerprint)
		}
	}
	return err
}

func listHeldRefs(ctx context.Context, n *node.Node) (refs []index.Ref, _ error) {
	for holds, err := range namespace.NewClient(n.Router).ScanHolds(ctx) {
		if refs = append(refs, maintenance.ListHeldRefs(holds)...); err != nil {
			return nil, err
		}
	}
	return refs, nil
}

// listLenderHolds returns the ID of the acquisition of each list that has lent a ref.
func listLenderHolds(ctx context.Context, n *node.Node) (holds []core.RefID, _ error) {
	for lists, err := range namespace.NewClient(n.Router).ScanLists(ctx) {
		for _, list := range lists {
			if slices.ContainsFunc(list.Value.Refs, func(ref namespace.OwnRef) bool { return ref.UseCount > 1 }) {
				holds = append(holds, list.Value.Hold)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return holds, nil
}

// checkMark requires that each content below a mark is listed with the full margin, or reported as an exception.
func (c *treeCheck) checkMark(ctx context.Context, contents []core.Fingerprint, entries []index.Answer) {
	position := slices.IndexFunc(entries, func(answer index.Answer) bool {
		return answer.Err == nil && answer.Entry.ToContent(core.Fingerprint{}).GetScheme().ParityCount < 2
	})
	if mark := c.file.Tree.Mark; position < 0 || c.hasForcedRecovery || mark != core.NewTreeMark(mark.GetGeneration(), true) {
		return
	}
	start := time.Now()
	core.Sleep(ctx, c.tunables.EpochInterval)
	report, err := c.index.GetMarginReport(ctx)
	if err != nil || !report.IsComplete || report.Age > time.Since(start) || slices.Contains(report.Exceptions, contents[position]) {
		return
	}
	current, err := c.index.Lookup(ctx, contents[position])
	if err == nil && slices.Equal(current.ListLocations(), entries[position].Entry.ListLocations()) {
		c.reportIfLinked(ctx, "a content below a mark lacks the full margin, and is no exception: %s", contents[position])
	}
}

// saveTreeBesideFailedHosts saves a tree again right after two hosts of one of its files have failed, which no node has
// noticed yet. The running hosts alone must then have all of it twice (promise P1). Each shard must have six voters.
func (s *simulation) saveTreeBesideFailedHosts() {
	if len(s.treePaths) == 0 {
		return
	}
	file := s.createContent(8 + rand.IntN(blockSize/16))
	member := tree.Entry{Path: "file", Type: tree.File, Size: int64(len(file)), Fingerprint: sha256.Sum256(file)}
	version, path := s.buildTree([]tree.Entry{{Type: tree.Directory}, member}), core.Path(treePrefix+s.allocateName("marked"))
	saveTree := func(ctx context.Context, n *node.Node) error {
		_, err := s.drawTreeSave(volume.Target{Path: path}, path, version.nodes).Run(ctx, n.Trees)
		return err
	}
	var replicas []core.Location
	err := s.callAnyNode(func(ctx context.Context, n *node.Node) error {
		err := saveTree(ctx, n)
		entry, lookupErr := index.NewClient(n.Router).Lookup(ctx, core.Fingerprint(member.Fingerprint))
		replicas = entry.Replicas
		return errors.Join(err, lookupErr)
	})
	if err != nil || len(replicas) < 3 {
		return
	}
	failedNodes := core.ListNodes(replicas[:2])
	failed := []*instance{s.findInstance(failedNodes[0]), s.findInstance(failedNodes[1])}
	runOnEach(failed, (*instance).cutPower)
	start := time.Now()
	_ = s.shuffleOthers(failed...)[0].callNodeWithTimeout(context.Background(), treeTimeout, func(ctx context.Context, n *node.Node) error {
		if err := saveTree(ctx, n); err != nil {
			return err
		}
		recordMark("tree saved beside two failed hosts")
		defer scheduler.SwapProcess(scheduler.SwapProcess(nil))
		for _, content := range listTreeContents(version) {
			if !s.isDurable(content, start, failedNodes...) {
				s.reportLoss("an acknowledged tree depends on one running machine: path %s, content %s", path, content)
			}
		}
		return nil
	})
	runOnEach(failed, (*instance).startAfterDelay)
	s.waitUntil("the cluster is ready", s.checkReadiness)
	s.waitUntil("all shards have their voters", func() error { return s.checkVoters(6) })
}

// checkSharedRoot deletes a tree whose root is also the first leaf of another. The evidence from a read of its link must
// outlast that link, since the leaf's last ref will raise no epoch.
func (s *simulation) checkSharedRoot() {
	entries := []tree.Entry{{Type: tree.Directory}}
	for range treeFanout {
		entries = append(entries, tree.Entry{Path: s.allocateName("directory"), Type: tree.Directory})
	}
	slices.SortFunc(entries, func(a, b tree.Entry) int { return tree.ComparePaths(a.Path, b.Path) })
	larger, smaller := core.Path(treePrefix+s.allocateName("larger")), core.Path(s.allocateName("smaller"))
	check := func(ctx context.Context, n *node.Node) error {
		defer n.Volume.Delete(ctx, volume.DeleteRequest{Path: larger}) //nolint:errcheck // The end of the seed deletes it.
		_, largerErr := s.drawTreeSave(volume.Target{Path: larger}, "", s.buildTree(entries).nodes).Run(ctx, n.Trees)
		_, err := s.drawTreeSave(volume.Target{Path: smaller}, "", s.buildTree(entries[:treeFanout]).nodes).Run(ctx, n.Trees)
		if err = errors.Join(err, largerErr); err != nil {
			return err
		}
		core.Sleep(ctx, 2*s.tunables.EpochInterval)
		read, err := namespace.NewClient(n.Router).Resolve(ctx, smaller)
		if err != nil {
			return err
		}
		lookupErr := s.checkLookupEpoch(ctx, n, read.File.Fingerprint)
		if err := errors.Join(lookupErr, n.Volume.Delete(ctx, volume.DeleteRequest{Path: smaller})); err != nil {
			return err
		}
		return s.checkReleaseEpoch(ctx, n, &read)
	}
	_ = choose(s.instances...).callNodeWithTimeout(context.Background(), treeTimeout, check)
}

// checkLookupEpoch requires that the reclamation of a subtree would wait for the epoch with which its lookup answers.
func (s *simulation) checkLookupEpoch(ctx context.Context, n *node.Node, root core.Fingerprint) error {
	client := index.NewClient(n.Router)
	answer := client.LookupSubtrees(ctx, []core.Fingerprint{root})[0]
	if answer.Err != nil || s.hasForcedRecovery {
		return nil
	}
	for subtrees, err := range client.ScanSubtrees(ctx) {
		for _, stored := range subtrees {
			if stored.Value.List == answer.Subtree.List && stored.Value.ReleaseEpoch < answer.Subtree.ReleaseEpoch {
				s.reportLoss("the lookup of a subtree answers epoch %d, but its release epoch is %d", answer.Subtree.ReleaseEpoch, stored.Value.ReleaseEpoch)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *simulation) checkReleaseEpoch(ctx context.Context, n *node.Node, read *namespace.Resolution) error {
	client, root := index.NewClient(n.Router), read.File.Fingerprint
	if err := n.Trees.WaitForRefs(ctx); err != nil {
		return err
	}
	isDeletedLink := func(ref index.Ref) bool { return ref.ID == read.File.Ref }
	for hasRef := true; hasRef; core.Sleep(ctx, monitorInterval) {
		refs, err := client.ListSubtreeRefs(ctx, root)
		if err != nil {
			return err
		}
		hasRef = slices.ContainsFunc(refs, isDeletedLink)
	}
	answer := client.LookupSubtrees(ctx, []core.Fingerprint{root})[0]
	if answer.Err == nil && answer.Subtree.ReleaseEpoch < read.TreeEpoch {
		s.reportLoss("a subtree has release epoch %d after its link was read in %d", answer.Subtree.ReleaseEpoch, read.TreeEpoch)
	}
	return answer.Err
}

// loseChildList adds the loss of a registered list, or of its registration, to a forced recovery. Both are otherwise rare.
func (s *simulation) loseChildList() {
	if !s.mayHaveLostData || s.hasLostChildList {
		return
	}
	var registered []index.Registration
	err := s.callAnyNode(func(ctx context.Context, n *node.Node) error {
		if err := n.Mirror.Refresh(ctx); err != nil || !n.Control.IsSuspendedByRecovery() {
			return err
		}
		for subtrees, err := range index.NewClient(n.Router).ScanSubtrees(ctx) {
			for _, subtree := range subtrees {
				if subtree.Value.RefCount > 0 && subtree.Value.List != (core.RefID{}) {
					registered = append(registered, index.Registration{
						Node: index.DecodeKey(subtree.Key), Group: subtree.Value.Group, List: subtree.Value.List,
					})
				}
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil || len(registered) == 0 {
		return
	}
	s.hasLostChildList = true
	lost := choose(registered...)
	if drawBool(0.5) {
		recordMark("registration lost in a forced recovery")
		s.waitUntil("a child list is unregistered", func() error {
			return s.callAnyNode(func(ctx context.Context, n *node.Node) error {
				return index.NewClient(n.Router).UnregisterLists(ctx, []index.Registration{lost})
			})
		})
		return
	}
	recordMark("child list lost in a forced recovery")
	s.waitUntil("a child list is dropped", func() error { // A drop without an answer could follow the repair.
		return s.callAnyNode(func(ctx context.Context, n *node.Node) error {
			calls := []namespace.DropCall{{Header: fsm.Header{Key: shard.Key(lost.Group)}, Request: lost.List}}
			namespace.NewClient(n.Router).DropLists(ctx, calls)
			return calls[0].Err
		})
	})
}
