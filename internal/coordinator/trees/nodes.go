package trees

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
)

// maxConcurrentLoads bounds the reads of nodes that one request has in progress.
const maxConcurrentLoads = 16

// nodeCache holds the nodes that one request has been given or has read. A cached node is no evidence for its subtree.
type nodeCache struct {
	volume *volume.Volume

	mu    sync.Mutex
	nodes tree.NodeSet
}

func (c *Coordinator) newNodeCache() *nodeCache {
	return &nodeCache{volume: c.config.Volume, nodes: tree.NodeSet{}}
}

func (c *nodeCache) addNodes(nodes ...*tree.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, node := range nodes {
		c.nodes[node.Fingerprint] = node
	}
}

// loadNode returns core.ErrContentMissing unless the bytes are cached or stored.
func (c *nodeCache) loadNode(ctx context.Context, fingerprint tree.Fingerprint, size int64) (*tree.Node, error) {
	c.mu.Lock()
	node := c.nodes[fingerprint]
	c.mu.Unlock()
	if node != nil {
		return node, nil
	}
	if size > tree.MaxNodeSize {
		return nil, fmt.Errorf("%w: node %s has %d bytes, over %d", core.ErrTooLarge, fingerprint, size, tree.MaxNodeSize)
	}
	reader, err := c.volume.OpenMember(ctx, core.Fingerprint(fingerprint), volume.Range{Length: size})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	data, err := io.ReadAll(reader)
	if err != nil {
		return nil, err
	}
	if node, err = tree.Decode(data); err != nil {
		return nil, classifyFormatError(err)
	}
	if node.Fingerprint != fingerprint {
		return nil, fmt.Errorf("%w: node %s does not have %d bytes", core.ErrInvalid, fingerprint, size)
	}
	c.addNodes(node)
	return node, nil
}

// loadNodes is a tree.Loader.
func (c *nodeCache) loadNodes(ctx context.Context, summaries []tree.Summary) ([]*tree.Node, error) {
	nodes, errs, positions := make([]*tree.Node, len(summaries)), make([]error, len(summaries)), make([]int, len(summaries))
	for position := range positions {
		positions[position] = position
	}
	batching.ProcessAll(positions, maxConcurrentLoads, func(position int) {
		nodes[position], errs[position] = c.loadNode(ctx, summaries[position].Fingerprint, summaries[position].NodeSize)
	})
	return nodes, cmp.Or(errs...)
}

// classifyFormatError gives an error of package tree its class of package core.
func classifyFormatError(err error) error {
	switch {
	case errors.Is(err, tree.ErrTooLarge):
		return fmt.Errorf("%w: %w", core.ErrTooLarge, err)
	case errors.Is(err, tree.ErrInvalid):
		return fmt.Errorf("%w: %w", core.ErrInvalid, err)
	}
	return err
}

// FileOpener supplies the bytes of a file that the cluster lacks.
type FileOpener func(core.Fingerprint) (io.ReadCloser, error)

// listMembers returns the distinct contents that nodes name themselves, with their own bytes. openFile may be nil.
func listMembers(nodes []*tree.Node, openFile FileOpener) (members []volume.Member) {
	isListed := map[tree.Content]bool{}
	addMember := func(listed tree.Content, open func() (io.ReadCloser, error)) {
		if !isListed[listed] {
			isListed[listed] = true
			members = append(members, volume.Member{
				Fingerprint: core.Fingerprint(listed.Fingerprint), Size: listed.Size, Open: open,
			})
		}
	}
	for _, node := range nodes {
		addMember(tree.Content{Fingerprint: node.Fingerprint, Size: node.NodeSize}, func() (io.ReadCloser, error) {
			return io.NopCloser(bytes.NewReader(node.Data)), nil
		})
		for _, file := range node.ListContents() {
			if openFile == nil {
				addMember(file, nil)
			} else {
				addMember(file, func() (io.ReadCloser, error) { return openFile(core.Fingerprint(file.Fingerprint)) })
			}
		}
	}
	return members
}
