package simulation

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/wutong-build/dedupvol/internal/background/maintenance"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/service/refsum"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// As in invariants.go, each check finds something missing, and then asks whether the tree's link still exists. The
// expected children come from the simulation's own nodes.

func (s *simulation) startTreeCheck(path core.Path) {
	s.startCheck(func(ctx context.Context, n *node.Node) error { return s.checkTree(ctx, n, path) })
}

// checkAllTrees follows the convergence.
func (s *simulation) checkAllTrees() {
	if !s.isFinalized || len(s.treePaths) == 0 {
		return
	}
	for _, path := range s.treePaths {
		s.waitUntil("every tree is readable", func() error { return s.readTree(path, func() {}) })
		s.waitUntil("every tree is checked", func() error {
			return s.callAnyNode(func(ctx context.Context, n *node.Node) error { return s.checkTree(ctx, n, path) })
		})
	}
	if !s.hasForcedRecovery { // That can offset the maintained sums for ever.
		s.waitUntil("the sums of the refs agree", func() error { return s.callAnyNode(checkRefSums) })
	}
}

// checkRecoveredTrees follows a forced recovery and the deletion of what fsck reported. The remaining trees must be
// whole, and so must a save over each of them, whatever subtrees the recovery has left. The clients then get new paths.
func (s *simulation) checkRecoveredTrees() {
	if !s.isFinalized || len(s.treePaths) == 0 {
		return
	}
	s.mayHaveLostData = false
	defer func() { s.mayHaveLostData = true }()
	s.checkAllTrees()
	for _, path := range s.treePaths {
		s.waitUntil("a tree is saved", func() error { return s.putTree(context.Background(), path, choose(s.treeVersions...)) })
	}
	s.checkAllTrees()
	for position := range s.treePaths {
		s.treePaths[position] += ".new"
	}
}

// checkRefSums compares what the audits do: the sums that the commands maintain, and those of the rows.
func checkRefSums(ctx context.Context, n *node.Node) error {
	const bucketCount = 8
	imbalance, err := refsum.MeasureImbalance(ctx, n.Router)
	if err != nil || imbalance != 0 {
		return errors.Join(err, fmt.Errorf("the imbalance is %d", imbalance))
	}
	recordError := func(pageErr error) bool {
		err = pageErr
		return false
	}
	namedSums := namespace.RefScanner.ComputeSums(ctx, n.Router, bucketCount, recordError)
	if !slices.Equal(namedSums, index.RefScanner.ComputeSums(ctx, n.Router, bucketCount, recordError)) {
		return errors.Join(err, errors.New("the scans of the namespace and the index yield different refs"))
	}
	return err
}

// listTreeContents returns the nonempty files and the nodes of version.
func listTreeContents(version *treeVersion) (fingerprints []core.Fingerprint) {
	for _, built := range version.nodes {
		for _, target := range listExpectedTargets(built) {
			if !target.IsSubtree && !slices.Contains(fingerprints, target.Fingerprint) {
				fingerprints = append(fingerprints, target.Fingerprint)
			}
		}
	}
	return fingerprints
}

func listExpectedTargets(built *tree.Node) []namespace.Target {
	targets := []namespace.Target{{Fingerprint: core.Fingerprint(built.Fingerprint), Size: built.NodeSize}}
	for _, file := range built.ListContents() {
		targets = append(targets, namespace.Target{Fingerprint: core.Fingerprint(file.Fingerprint), Size: file.Size})
	}
	for _, child := range built.Children {
		targets = append(targets, namespace.Target{Fingerprint: core.Fingerprint(child.Fingerprint), IsSubtree: true})
	}
	return targets
}

// treeCheck examines one link.
type treeCheck struct {
	*simulation
	node      *node.Node
	index     *index.Client
	namespace namespace.Client
	file      core.File
}

func (c *treeCheck) reportIfLinked(ctx context.Context, format string, args ...any) {
	if isStillLinked(ctx, c.node, c.file) {
		c.reportLoss("%s: path %s, write %s", fmt.Sprintf(format, args...), c.file.Path, toValue(c.file))
	}
}

// checkTree requires that the link at path has its ref, each content an entry, and each node a complete list.
func (s *simulation) checkTree(ctx context.Context, n *node.Node, path core.Path) error {
	file, err := n.Volume.Stat(ctx, path)
	if errors.Is(err, core.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	c := &treeCheck{s, n, index.NewClient(n.Router), namespace.NewClient(n.Router), file}
	version := s.treesByRoot[file.Fingerprint]
	contents := listTreeContents(version)
	entries := c.index.LookupEach(ctx, contents)
	defer c.checkMark(ctx, contents, entries)
	for position, answer := range entries {
		if errors.Is(answer.Err, core.ErrContentMissing) {
			c.reportIfLinked(ctx, "a member of a tree has no entry: %s", contents[position])
		}
	}
	root := index.Ref{Fingerprint: file.Fingerprint, ID: file.Ref, Path: getStoredPath(n, path), IsSubtree: true}
	dangling, err := maintenance.FindDanglingRefs(ctx, n.Router, []index.Ref{root})
	if len(dangling) > 0 {
		c.reportIfLinked(ctx, "the link of a tree has neither a ref nor a queued acquisition")
	}
	for _, built := range version.nodes {
		err = errors.Join(err, c.checkNode(ctx, built))
	}
	return err
}

func (c *treeCheck) checkNode(ctx context.Context, built *tree.Node) error {
	fingerprint := core.Fingerprint(built.Fingerprint)
	answer := c.index.LookupSubtrees(ctx, []core.Fingerprint{fingerprint})[0]
	if errors.Is(answer.Err, core.ErrContentMissing) {
		return c.checkQueuedList(ctx, fingerprint)
	} else if answer.Err != nil {
		return answer.Err
	}
	lists := []namespace.ListRefsCall{{Header: fsm.Header{Key: shard.Key(answer.Subtree.Group)}, Request: answer.Subtree.List}}
	if c.namespace.ReadLists(ctx, lists); lists[0].Err != nil {
		if errors.Is(lists[0].Err, core.ErrNotFound) {
			c.reportIfLinked(ctx, "a registered child list is dropped: node %s", fingerprint)
		}
		return lists[0].Err
	}
	var refs []index.Ref
	expected := listExpectedTargets(built)
	for _, used := range slices.Concat(lists[0].Response.Own, lists[0].Response.Borrowed) {
		refs = append(refs, maintenance.NewTreeRef(lists[0].Key, used.ID, used.Target, 0))
		expected = slices.DeleteFunc(expected, func(target namespace.Target) bool { return target == used.Target })
	}
	if len(expected) > 0 {
		c.reportViolation("a child list lacks a child: node %s, child %s", fingerprint, expected[0].Fingerprint)
	}
	missing, err := c.index.FindMissingRefs(ctx, refs)
	if len(missing) > 0 {
		c.reportIfLinked(ctx, "the index lacks a ref of a registered child list: node %s, child %s",
			fingerprint, missing[0].Fingerprint)
	}
	return err
}

// checkQueuedList follows a lookup that has missed. A list leaves the queue only after its registration.
func (c *treeCheck) checkQueuedList(ctx context.Context, fingerprint core.Fingerprint) error {
	for rows, err := range namespace.TreeAcquisitions.ScanShards(ctx, c.node.Router) {
		isList := func(row fsm.Record[namespace.TreeAcquisition]) bool {
			return row.Value.Target.Fingerprint == fingerprint && row.Value.List != core.RefID{}
		}
		if err != nil || slices.ContainsFunc(rows, isList) {
			return err
		}
	}
	err := c.index.LookupSubtrees(ctx, []core.Fingerprint{fingerprint})[0].Err
	if errors.Is(err, core.ErrContentMissing) {
		c.reportIfLinked(ctx, "a node has neither a registered nor a queued child list: node %s", fingerprint)
	}
	return err
}

// checkNoTreeRows follows the deletion of all links. fsck covers the outboxes.
func checkNoTreeRows(ctx context.Context, n *node.Node) error {
	namespaceClient, indexClient := namespace.NewClient(n.Router), index.NewClient(n.Router)
	return errors.Join(
		checkNoRows("leases", namespaceClient.ScanLeases(ctx)), checkNoRows("holds", namespaceClient.ScanHolds(ctx)),
		checkNoRows("child lists", namespaceClient.ScanLists(ctx)), checkNoRows("subtrees", indexClient.ScanSubtrees(ctx)),
		checkNoRows("refs of subtrees", indexClient.ScanSubtreeRefs(ctx)),
	)
}

func checkNoRows[Row any](name string, pages iter.Seq2[[]Row, error]) error {
	for rows, err := range pages {
		if err != nil {
			return err
		}
		return fmt.Errorf("%d %s remain", len(rows), name)
	}
	return nil
}
