package trees

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

const (
	// maxStagedRefCount bounds the holds, children and replaced nodes of one command, and so keeps it within
	// routing.MaxRequestBytes.
	maxStagedRefCount = 4096
	// maxConfirmedCount bounds the contents that one request confirms at a time, at about 2 KiB each.
	maxConfirmedCount = 4096
	// maxReplacedCount bounds the nodes whose lists a command reads for one new node.
	maxReplacedCount = 4
)

// staging is one attempt of Lease.Stage.
type staging struct {
	*Lease
	request *StageRequest
	// bodies has request.Files, and bodyOrder its keys.
	bodies    map[tree.Content][]byte
	bodyOrder []tree.Content

	nodes []*stagedNode
	// baseFiles has files of the base, which the request may name. baseEvidence is nil, or holds for all of the base.
	baseFiles    map[tree.Content]bool
	baseEvidence *evidence
	// known has the evidence for the other contents, and for the subtrees with a child list.
	known map[namespace.Target]evidence
	// isAllowed has what else the request may name without MayLink, and isHeld what needs no further hold.
	isAllowed, isHeld map[namespace.Target]bool
	// summaries has the verified summary of each subtree that a node can name.
	summaries map[tree.Fingerprint]tree.Summary
	current   namespace.Lease
	missing   Missing
}

// stagedNode is a distinct node of the request.
type stagedNode struct {
	*tree.Node
	target   namespace.Target
	files    []tree.Content
	replaced []core.Fingerprint
	// isComplete means that the node is staged, and needsList that its subtree does not exist yet.
	isComplete, needsList bool
}

func (s *staging) stageNodes(ctx context.Context) error {
	s.known, s.summaries = map[namespace.Target]evidence{}, map[tree.Fingerprint]tree.Summary{}
	s.isAllowed, s.isHeld = map[namespace.Target]bool{}, map[namespace.Target]bool{}
	isRequested := map[tree.Fingerprint]bool{}
	var children []tree.Summary // those that the request does not have
	for _, node := range s.request.Nodes {
		for _, child := range node.Children {
			if !isRequested[child.Fingerprint] {
				children = append(children, child)
			}
		}
		if !isRequested[node.Fingerprint] {
			isRequested[node.Fingerprint] = true
			s.nodes = append(s.nodes, &stagedNode{Node: node, target: newSubtreeTarget(node.Fingerprint), files: node.ListContents()})
		}
	}
	for _, step := range []func(context.Context, []tree.Summary) error{s.searchLease, s.searchIndex, s.loadChildren} {
		if err := step(ctx, children); err != nil {
			return err
		}
	}
	if err := s.confirmNamedFiles(ctx); err != nil {
		return err
	}
	if err := s.selectCompleteNodes(); err != nil {
		return err
	}
	heldFiles, err := s.storeBodies(ctx)
	if err != nil {
		return err
	}
	return s.sendItems(ctx, heldFiles)
}

// searchLease finds what the base and the holds have. A mark of an earlier generation is no evidence for what lies
// below, since a forced recovery may have lost a child list.
func (s *staging) searchLease(ctx context.Context, children []tree.Summary) error {
	base := s.newBaseIndex(ctx)
	var inBase, targets []namespace.Target
	addSubtree := func(summary *tree.Summary) {
		target := newSubtreeTarget(summary.Fingerprint)
		if targets = append(targets, target); base.hasNode(ctx, summary) {
			inBase, s.summaries[summary.Fingerprint] = append(inBase, target), *summary
		}
	}
	for index := range children {
		addSubtree(&children[index])
	}
	for _, node := range s.nodes {
		addSubtree(&node.Summary)
		node.replaced = base.selectReplaced(ctx, node.Level, listPaths(node.Node))
		for _, file := range node.files {
			if path, isMoved := s.request.BasePaths[file.Fingerprint]; isMoved {
				base.selectReplaced(ctx, 0, []string{path})
			}
		}
	}
	if err := base.loadFiles(ctx); err != nil {
		return err
	}
	s.baseFiles = base.files
	for _, node := range s.nodes {
		for _, file := range node.files {
			if !base.files[file] && s.bodies[file] == nil {
				targets = append(targets, newFileTarget(file))
			}
		}
	}
	targets = append(targets, batching.Map(s.bodyOrder, newFileTarget)...)
	holds, err := s.findHolds(ctx, targets)
	if err != nil {
		return err
	}
	s.current = holds.Lease
	if s.Base != nil && s.Base.File.Tree.Mark.GetGeneration() == s.generation {
		s.baseEvidence = &evidence{epoch: holds.Epoch, mark: s.Base.File.Tree.Mark}
	}
	for _, target := range inBase {
		if s.isAllowed[target] = true; s.baseEvidence != nil {
			s.known[target] = *s.baseEvidence
		}
	}
	for position, state := range holds.States {
		if target := targets[position]; state.IsHeld {
			if s.isAllowed[target] = true; state.HasList || state.Mark.GetGeneration() == s.generation {
				s.known[target], s.isHeld[target] = evidence{holds.Epoch, state.Mark, state.IsConfirmed}, true
			}
		}
	}
	return nil
}

// searchIndex finds the subtrees that other saves have registered.
func (s *staging) searchIndex(ctx context.Context, children []tree.Summary) error {
	var unknown []core.Fingerprint
	for _, child := range children {
		if target := newSubtreeTarget(child.Fingerprint); !s.isKnown(target) && s.mayName(target) {
			unknown = append(unknown, target.Fingerprint)
		}
	}
	for _, node := range s.nodes {
		if !s.isKnown(node.target) && !s.isMostlyKnown(node) {
			unknown = append(unknown, node.target.Fingerprint)
		}
	}
	registered, err := s.coordinator.findRegistered(ctx, unknown)
	for fingerprint, found := range registered {
		s.known[newSubtreeTarget(tree.Fingerprint(fingerprint))] = found
	}
	return err
}

// isMostlyKnown reports whether the lease has evidence for most children of node. Its subtree is then probably new, and a
// surplus list would cost less than the lookups of all such nodes.
func (s *staging) isMostlyKnown(node *stagedNode) bool {
	children := listChildren(node.Node, node.files)
	childCount := len(children)
	return 2*len(slices.DeleteFunc(children, s.isKnown)) < childCount
}

func (s *staging) isBaseFile(target namespace.Target) bool {
	return !target.IsSubtree && s.baseFiles[tree.Content{Fingerprint: tree.Fingerprint(target.Fingerprint), Size: target.Size}]
}

func (s *staging) findEvidence(target namespace.Target) (_ evidence, exists bool) {
	found, exists := s.known[target]
	if !exists && s.baseEvidence != nil && s.isBaseFile(target) {
		return *s.baseEvidence, true
	}
	return found, exists
}

func (s *staging) isKnown(target namespace.Target) bool {
	_, exists := s.findEvidence(target)
	return exists
}

func (s *staging) mayName(target namespace.Target) bool {
	return s.request.MayLink || s.isAllowed[target] || s.isBaseFile(target)
}

func (s *staging) isAvailable(target namespace.Target) bool {
	return s.isKnown(target) && s.mayName(target)
}

func (s *staging) mayNameFile(file tree.Content) bool {
	return s.mayName(newFileTarget(file)) || s.request.Proven[file.Fingerprint] || s.bodies[file] != nil
}

// loadChildren reads the summaries that the base has not supplied. A child whose bytes are lost gets none.
func (s *staging) loadChildren(ctx context.Context, children []tree.Summary) error {
	children = slices.DeleteFunc(slices.Clone(children), func(child tree.Summary) bool {
		_, isVerified := s.summaries[child.Fingerprint]
		return isVerified || !s.isAvailable(newSubtreeTarget(child.Fingerprint))
	})
	nodes, errs := s.coordinator.nodes.loadEach(ctx, children)
	for position, err := range errs {
		if err == nil {
			s.summaries[nodes[position].Fingerprint] = nodes[position].Summary
		} else if !isLost(err) {
			return err
		}
	}
	return nil
}

// isReusable reports whether the subtree of node exists, and the request could have staged it.
func (s *staging) isReusable(node *stagedNode) bool {
	if !s.isKnown(node.target) {
		return false
	}
	isForbiddenFile := func(file tree.Content) bool { return !s.mayNameFile(file) }
	isUnavailableChild := func(child tree.Summary) bool { return !s.isChildAvailable(&child) }
	return s.mayName(node.target) ||
		!slices.ContainsFunc(node.files, isForbiddenFile) && !slices.ContainsFunc(node.Children, isUnavailableChild)
}

func (s *staging) isChildAvailable(child *tree.Summary) bool {
	_, isVerified := s.summaries[child.Fingerprint]
	return isVerified && s.isAvailable(newSubtreeTarget(child.Fingerprint))
}

// confirmNamedFiles gathers the evidence for the files that the request names by hash.
func (s *staging) confirmNamedFiles(ctx context.Context) error {
	var files []tree.Content
	isListed := map[tree.Content]bool{}
	for _, node := range s.nodes {
		if s.isReusable(node) {
			continue
		}
		for _, file := range node.files {
			if !isListed[file] && s.bodies[file] == nil && !s.isKnown(newFileTarget(file)) && s.mayNameFile(file) {
				isListed[file], files = true, append(files, file)
			}
		}
	}
	for chunk := range slices.Chunk(files, maxConfirmedCount) {
		for position, member := range s.confirmFiles(ctx, chunk) {
			if member.Err == nil {
				s.known[newFileTarget(chunk[position])] = newMemberEvidence(&member, s.generation)
			} else if !errors.Is(member.Err, core.ErrContentMissing) {
				return member.Err
			}
		}
	}
	return nil
}

func (l *Lease) confirmFiles(ctx context.Context, files []tree.Content) []volume.MemberEvidence {
	members := batching.Map(files, newMember)
	for position := range members {
		members[position].CanUpload = true
	}
	return l.coordinator.config.Volume.ConfirmMembers(ctx, l.key.Group, members)
}

// selectCompleteNodes verifies the nodes that lack no child, and reports what the others lack. The size of a file is part
// of the key of its evidence.
func (s *staging) selectCompleteNodes() error {
	isMissingFile, isMissingNode := map[tree.Content]bool{}, map[tree.Fingerprint]bool{}
	addMissingNode := func(summary tree.Summary) {
		if !isMissingNode[summary.Fingerprint] {
			isMissingNode[summary.Fingerprint], s.missing.Nodes = true, append(s.missing.Nodes, summary)
		}
	}
	for _, node := range s.nodes {
		if node.isComplete = true; !s.isReusable(node) {
			node.needsList = true
			sizes := make(map[tree.Fingerprint]int64, len(node.files))
			for _, file := range node.files {
				if sizes[file.Fingerprint] = file.Size; s.bodies[file] == nil && !s.isKnown(newFileTarget(file)) {
					if node.isComplete = false; !isMissingFile[file] {
						isMissingFile[file], s.missing.Files = true, append(s.missing.Files, file)
					}
				}
			}
			for _, child := range node.Children {
				if !s.isChildAvailable(&child) {
					node.isComplete = false
					addMissingNode(child)
				}
			}
			if !node.isComplete {
				addMissingNode(node.Summary)
				continue
			}
			if err := node.Verify(sizes, s.summaries); err != nil {
				return ClassifyFormatError(err)
			}
			s.known[node.target] = evidence{} // sendItems derives it.
		}
		s.isAllowed[node.target], s.summaries[node.Fingerprint] = true, node.Summary
	}
	return s.checkMissingSizes()
}

// checkMissingSizes refuses a node that no upload can complete.
func (s *staging) checkMissingSizes() error {
	sizes := map[tree.Fingerprint]int64{}
	for _, file := range s.bodyOrder {
		sizes[file.Fingerprint] = file.Size
	}
	for _, file := range s.missing.Files {
		if size, hasBody := sizes[file.Fingerprint]; hasBody {
			return fmt.Errorf("%w: a node states size %d for file %s, which has %d bytes",
				core.ErrSizeMismatch, file.Size, file.Fingerprint, size)
		}
	}
	return nil
}

// storeBodies stores the complete nodes and their bodies, also those that exist, since a client sends lost ones again.
// It returns the bodies that no node names.
func (s *staging) storeBodies(ctx context.Context) (heldFiles []tree.Content, _ error) {
	var bodies [][]byte
	var fileSize, leafSize int64
	isStored, isNamed := map[tree.Content]bool{}, map[tree.Content]bool{}
	addBody := func(content tree.Content, body []byte) {
		if body != nil && !isStored[content] {
			isStored[content], bodies = true, append(bodies, body)
		}
	}
	for _, node := range s.nodes {
		for _, file := range node.files {
			if body := s.bodies[file]; body != nil {
				if isNamed[file] = true; node.isComplete {
					addBody(file, body)
				}
			}
		}
		if node.isComplete {
			addBody(getNodeContent(&node.Summary), node.Data)
			s.coordinator.nodes.addNode(node.Node)
			leafSize += node.getLeafSize()
		}
	}
	for _, file := range s.bodyOrder {
		if !isNamed[file] {
			if addBody(file, s.bodies[file]); !s.isHeld[newFileTarget(file)] {
				heldFiles, fileSize = append(heldFiles, file), fileSize+file.Size
			}
		} else if !isStored[file] {
			s.missing.Files = append(s.missing.Files, file)
		}
	}
	if fileSize+leafSize > 0 {
		if err := s.chargeQuota(ctx, &s.current, fileSize, leafSize); err != nil {
			return nil, err
		}
	}
	for _, member := range s.coordinator.config.Volume.PutMembers(ctx, s.key.Group, bodies) {
		if member.Err != nil {
			return nil, member.Err
		}
		s.known[namespace.Target{Fingerprint: member.Fingerprint, Size: member.Size}] = newMemberEvidence(&member, s.generation)
	}
	return heldFiles, nil
}

func (n *stagedNode) getLeafSize() int64 {
	if n.needsList && n.Level == 0 {
		return n.TotalSize
	}
	return 0
}

// sendItems writes the holds and the child lists. Each command carries the lowest epoch of all their evidence.
func (s *staging) sendItems(ctx context.Context, heldFiles []tree.Content) error {
	var items []namespace.StagedItem
	all := neutralEvidence
	addItem := func(target namespace.Target) *namespace.StagedItem {
		all, items = all.combine(s.known[target]), append(items, s.known[target].newItem(target))
		return &items[len(items)-1]
	}
	for _, file := range heldFiles {
		addItem(newFileTarget(file))
	}
	for _, node := range s.nodes {
		switch {
		case !node.isComplete, s.isHeld[node.target]:
		case !node.needsList:
			addItem(node.target)
		default:
			children, combined := listChildren(node.Node, node.files), neutralEvidence
			for _, child := range children {
				found, _ := s.findEvidence(child)
				combined = combined.combine(found)
			}
			s.known[node.target] = combined
			item := addItem(node.target)
			item.List, item.Children, item.LeafSize = namespace.NewListID(), children, node.getLeafSize()
			item.ReplacedNodes = node.replaced[:min(len(node.replaced), maxReplacedCount)]
		}
	}
	countRefs := func(item namespace.StagedItem) int64 { return int64(1 + len(item.Children) + len(item.ReplacedNodes)) }
	for chunk := range batching.SplitBySize(items, maxStagedRefCount, countRefs) {
		if err := s.sendStage(ctx, all.epoch, chunk); err != nil {
			return err
		}
	}
	return nil
}

// listChildren returns the targets of the child list of node, whose ListContents is files.
func listChildren(node *tree.Node, files []tree.Content) []namespace.Target {
	children := make([]namespace.Target, 0, 1+len(files)+len(node.Children))
	children = append(children, newFileTarget(getNodeContent(&node.Summary)))
	for _, file := range files {
		children = append(children, newFileTarget(file))
	}
	for index := range node.Children {
		children = append(children, newSubtreeTarget(node.Children[index].Fingerprint))
	}
	return children
}
