package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

// A request reaches most index shards whatever its size, so each is as large as possible (journal/tree-measurements.md).
const (
	// maxStageSize leaves room below wire.MaxTreeBodyBytes for the growth of incompressible bytes.
	maxStageSize = wire.MaxTreeBodyBytes - 64<<10
	// maxStageParallelism bounds the memory of a save, which holds three copies of each request.
	maxStageParallelism = 8
	// itemOverhead exceeds an item without its node, data and base path.
	itemOverhead = 160
)

// stageCost bounds what something adds to a request.
type stageCost struct{ size, itemCount int64 }

// divideByCost returns consecutive runs of items, each of which fits into a request unless it has one item.
func divideByCost[Item any](items []Item, getCost func(*Item) stageCost) [][]Item {
	var total stageCost
	return divideRuns(items, func(item *Item) bool {
		cost := getCost(item)
		total = stageCost{total.size + cost.size, total.itemCount + cost.itemCount}
		isFull := total.size > maxStageSize || total.itemCount > wire.MaxTreeItems
		if isFull {
			total = cost
		}
		return isFull
	})
}

// stager sends the nodes and files that the base of one lease lacks.
type stager struct {
	*treeSave
	canLink    bool
	addedNodes []*tree.Node
	// isChanged has the paths of the files that the base lacks at that path, and basePaths the contents that it has elsewhere.
	isChanged   map[string]bool
	basePaths   map[Fingerprint]string
	hasNewTimes bool
	// getContents returns an entry for each file and node.
	getContents func() map[Fingerprint]*TreeEntry

	largeFileSlots *semaphore.Weighted
	// uploads maps a Fingerprint to the function that uploads its large file once.
	uploads sync.Map
}

func (s *treeSave) newStager(ctx context.Context, held *lease) (*stager, error) {
	st := &stager{
		treeSave: s, canLink: held.canLink, isChanged: map[string]bool{}, basePaths: map[Fingerprint]string{},
		hasNewTimes: s.root.HasTimes, getContents: sync.OnceValue(s.indexContents),
		largeFileSlots: semaphore.NewWeighted(int64(s.options.Parallelism)),
	}
	reader, err := tree.NewReader(s.root, s.nodes.Load)
	if err != nil {
		return nil, err
	}
	var baseReader *tree.Reader
	if len(held.rootData) > 0 {
		base, err := s.client.newTree(held, s.options.TreeOptions)
		if err == nil {
			_, err = base.loadSelectedNodes(ctx, func(node *tree.Summary) bool { return s.nodes[node.Fingerprint] == nil })
		}
		if err == nil {
			baseReader, st.hasNewTimes = base.reader, s.root.HasTimes && s.root.Times != base.root.Times
		} else if !errors.Is(err, ErrCorrupt) { // A save must be able to replace a damaged tree.
			return nil, fmt.Errorf("read the base %q: %w", held.base.Path, err)
		}
	}
	difference, err := reader.ComputeDifference(ctx, baseReader)
	for _, change := range difference.Changes {
		if change.Old != nil && change.Old.Size > 0 {
			st.basePaths[change.Old.Fingerprint] = change.Old.Path
		}
		if change.New != nil && change.New.Size > 0 && (change.Old == nil || change.Old.Fingerprint != change.New.Fingerprint) {
			st.isChanged[change.New.Path] = true
		}
	}
	st.addedNodes = difference.AddedNodes
	return st, err
}

func (s *treeSave) describeTimes() *TreeEntry {
	return &TreeEntry{Fingerprint: s.root.Times, Size: int64(len(s.timesData))}
}

func (s *treeSave) indexContents() map[Fingerprint]*TreeEntry {
	contents := make(map[Fingerprint]*TreeEntry, len(s.nodes)+len(s.source.Entries))
	contents[s.root.Times] = s.describeTimes()
	for fingerprint, node := range s.nodes {
		contents[fingerprint] = &TreeEntry{Fingerprint: fingerprint, Size: node.NodeSize}
	}
	for index := range s.source.Entries {
		if entry := &s.source.Entries[index]; entry.Size > 0 {
			contents[entry.Fingerprint] = entry
		}
	}
	return contents
}

// findContent returns the entry of the file or node with a hexadecimal SHA-256, or nil.
func (s *stager) findContent(sha256 string) *TreeEntry {
	decoded, err := hex.DecodeString(sha256)
	if err != nil || len(decoded) != len(Fingerprint{}) {
		return nil
	}
	return s.getContents()[Fingerprint(decoded)]
}

// stagedFile is a file that a request must account for.
type stagedFile struct {
	*TreeEntry
	// isMissing means that the cluster needs the bytes.
	isMissing bool
	// isCounted means that the result includes the file.
	isCounted bool
	// data is the verified content of a small file, once it was read.
	data, proof []byte
}

func (f *stagedFile) isLarge() bool { return f.Size > wire.MaxPackedFileSize }

// estimateFileCost counts the bytes of a small file if they are missing, or with mayBeMissing.
func (s *stager) estimateFileCost(file *stagedFile, mayBeMissing bool) stageCost {
	basePath := s.basePaths[file.Fingerprint]
	if !file.isLarge() && (file.isMissing || mayBeMissing && basePath == "") {
		return stageCost{itemOverhead + file.Size, 1}
	}
	return stageCost{itemOverhead + int64(len(basePath)), 1}
}

// stagedNode is a node with the files that the base lacks.
type stagedNode struct {
	*tree.Node
	files []*stagedFile
}

func (s *stager) estimateNodeCost(node *stagedNode) stageCost {
	cost := stageCost{itemOverhead + node.NodeSize, 1 + int64(len(node.files))}
	for _, file := range node.files {
		cost.size += s.estimateFileCost(file, true).size
	}
	return cost
}

// stageChanges stages the leaves in parallel requests, and then the nodes above them in order.
func (s *stager) stageChanges(ctx context.Context) error {
	var leaves, parents []stagedNode
	for _, node := range s.addedNodes {
		staged := stagedNode{Node: node}
		for index := range node.Entries {
			if entry := &node.Entries[index]; s.isChanged[entry.Path] {
				staged.files = append(staged.files, &stagedFile{TreeEntry: entry})
			}
		}
		if node == s.root && s.hasNewTimes {
			staged.files = append(staged.files, &stagedFile{TreeEntry: s.describeTimes()})
		}
		if node.Level == 0 {
			leaves = append(leaves, staged)
		} else {
			parents = append(parents, staged)
		}
	}
	if groups := divideByCost(slices.Concat(leaves, parents), s.estimateNodeCost); len(groups) <= 1 {
		return s.stageGroups(ctx, 1, groups)
	}
	if err := s.stageGroups(ctx, min(s.options.Parallelism, maxStageParallelism), divideByCost(leaves, s.estimateNodeCost)); err != nil {
		return err
	}
	return s.stageGroups(ctx, 1, divideByCost(parents, s.estimateNodeCost))
}

func (s *stager) stageGroups(ctx context.Context, parallelism int, groups [][]stagedNode) error {
	return runParallel(ctx, parallelism, groups, func(ctx context.Context, group []stagedNode) error {
		request := stageRequest{files: map[Fingerprint]*stagedFile{}, key: group[0].Fingerprint}
		for _, node := range group {
			request.nodes = append(request.nodes, node.Node)
			for _, file := range node.files {
				request.files[file.Fingerprint] = file
			}
		}
		var caching sync.WaitGroup
		defer caching.Wait()
		caching.Go(func() { // The next save compares with these nodes.
			for _, node := range group {
				writeCached(s.options.Cache, node.Fingerprint, node.Data)
			}
		})
		return s.stageUntilComplete(ctx, request)
	})
}

// stageLost sends what the link has found to be lost.
func (s *stager) stageLost(ctx context.Context, lost wire.MissingContent) error {
	s.uploads.Clear()
	request, err := s.buildFollowUp(stageRequest{key: s.root.Fingerprint}, lost)
	if err != nil {
		return err
	}
	return s.stageUntilComplete(ctx, request)
}

// stageRequest has each node after its children.
type stageRequest struct {
	nodes []*tree.Node
	files map[Fingerprint]*stagedFile
	// key selects the endpoint, which has then cached the base's nodes for the follow-up.
	key Fingerprint
}

func (s *stager) stageUntilComplete(ctx context.Context, request stageRequest) error {
	// Each answer may name the children of one more level.
	for range maxTreeAttempts + s.root.Level {
		missing, err := s.sendStageRequest(ctx, request)
		if err != nil || len(missing.Files)+len(missing.Nodes) == 0 {
			return err
		}
		if request, err = s.buildFollowUp(request, missing); err != nil {
			return err
		}
	}
	return fmt.Errorf("the cluster keeps asking for %d nodes and %d files that it was sent", len(request.nodes), len(request.files))
}

// buildFollowUp returns the request that answers missing. It keeps the files of previous that its nodes name.
func (s *stager) buildFollowUp(previous stageRequest, missing wire.MissingContent) (stageRequest, error) {
	next := stageRequest{files: map[Fingerprint]*stagedFile{}, key: previous.key}
	for _, sha256 := range slices.Compact(slices.Sorted(slices.Values(missing.Nodes))) {
		entry := s.findContent(sha256)
		if entry == nil || s.nodes[entry.Fingerprint] == nil {
			return next, fmt.Errorf("the cluster asks for the node %.64q, which the tree lacks", sha256)
		}
		node := s.nodes[entry.Fingerprint]
		next.nodes = append(next.nodes, node)
		for _, content := range node.ListContents() {
			if file := previous.files[content.Fingerprint]; file != nil {
				next.files[content.Fingerprint] = file
			}
		}
	}
	slices.SortFunc(next.nodes, func(a, b *tree.Node) int {
		return cmp.Or(cmp.Compare(a.Level, b.Level), tree.ComparePaths(a.FirstPath, b.FirstPath))
	})
	for _, sha256 := range missing.Files {
		entry := s.findContent(sha256)
		if entry == nil {
			return next, fmt.Errorf("the cluster asks for the file %.64q, which the tree lacks", sha256)
		}
		file := cmp.Or(previous.files[entry.Fingerprint], &stagedFile{TreeEntry: entry})
		file.isMissing, next.files[entry.Fingerprint] = true, file
	}
	return next, nil
}
