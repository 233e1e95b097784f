package trees

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

// maxCachedBytes holds the nodes of about 200,000 files.
const maxCachedBytes = 64 << 20

// nodeCache holds decoded nodes for all requests. A cached node is no evidence that anything is stored.
type nodeCache struct {
	volume *volume.Volume

	mu        sync.Mutex
	nodes     *simplelru.LRU[tree.Fingerprint, *tree.Node]
	byteCount int
}

func newNodeCache(source *volume.Volume) *nodeCache {
	c := &nodeCache{volume: source}
	onEvict := func(_ tree.Fingerprint, node *tree.Node) { c.byteCount -= estimateMemory(node) }
	c.nodes, _ = simplelru.NewLRU(math.MaxInt, onEvict) // fails only for a size below 1
	return c
}

func estimateMemory(node *tree.Node) int {
	const itemSize = 160
	byteCount := 2*len(node.Data) + itemSize*(2+len(node.Entries)+len(node.Children))
	for index := range node.Entries {
		byteCount += len(node.Entries[index].Path)
	}
	for index := range node.Children {
		byteCount += len(node.Children[index].FirstPath) + len(node.Children[index].LastPath)
	}
	return byteCount
}

// addNode takes a node whose Data nothing else will change.
func (c *nodeCache) addNode(node *tree.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.nodes.Contains(node.Fingerprint) {
		c.nodes.Add(node.Fingerprint, node)
		for c.byteCount += estimateMemory(node); c.byteCount > maxCachedBytes; {
			c.nodes.RemoveOldest()
		}
	}
}

// isLost reports whether err is that of a read which only an upload can make succeed.
func isLost(err error) bool {
	return errors.Is(err, core.ErrContentMissing) || errors.Is(err, core.ErrCorrupt)
}

// loadEach returns a node or an error for each of summaries. It uses only their Fingerprint and NodeSize.
func (c *nodeCache) loadEach(ctx context.Context, summaries []tree.Summary) ([]*tree.Node, []error) {
	nodes, errs := make([]*tree.Node, len(summaries)), make([]error, len(summaries))
	var members []volume.Member
	var positions []int
	c.mu.Lock()
	for position := range summaries {
		summary := &summaries[position]
		if nodes[position], _ = c.nodes.Get(summary.Fingerprint); nodes[position] == nil {
			members, positions = append(members, newMember(getNodeContent(summary))), append(positions, position)
		}
	}
	c.mu.Unlock()
	if len(members) == 0 {
		return nodes, errs
	}
	for resultIndex, outcome := range c.volume.ReadMembers(ctx, members, false) {
		position := positions[resultIndex]
		if nodes[position], errs[position] = decodeNode(&outcome); errs[position] == nil {
			c.addNode(nodes[position])
		}
	}
	return nodes, errs
}

func decodeNode(outcome *volume.ReadOutcome) (*tree.Node, error) {
	data, err := slices.Clone(outcome.Data), outcome.Err
	if err == nil && outcome.Body != nil {
		data, err = io.ReadAll(io.LimitReader(outcome.Body, tree.MaxNodeSize+1))
	}
	if err != nil {
		return nil, err
	}
	node, err := tree.Decode(data)
	if err == nil && core.Fingerprint(node.Fingerprint) != outcome.File.Fingerprint {
		return nil, fmt.Errorf("%w: node %s does not have %d bytes", core.ErrInvalid, outcome.File.Fingerprint, outcome.File.Size)
	}
	return node, ClassifyFormatError(err)
}

// loadNodes is a tree.Loader.
func (c *nodeCache) loadNodes(ctx context.Context, summaries []tree.Summary) ([]*tree.Node, error) {
	nodes, errs := c.loadEach(ctx, summaries)
	return nodes, cmp.Or(errs...)
}

func (c *nodeCache) loadRoot(ctx context.Context, root tree.Content) (*tree.Node, error) {
	nodes, err := c.loadNodes(ctx, []tree.Summary{{Fingerprint: root.Fingerprint, NodeSize: root.Size}})
	return nodes[0], err
}

// ClassifyFormatError gives an error of package tree its class of package core.
func ClassifyFormatError(err error) error {
	switch {
	case errors.Is(err, tree.ErrTooLarge):
		return fmt.Errorf("%w: %w", core.ErrTooLarge, err)
	case errors.Is(err, tree.ErrInvalid):
		return fmt.Errorf("%w: %w", core.ErrInvalid, err)
	}
	return err
}
