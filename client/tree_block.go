package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core/tree"
)

// A block is what one request reads: up to maxBlockSize bytes of nodes or of small files, or one file of up to
// wire.MaxTreeReadFileSize.
const (
	maxBlockSize = 4<<20 - decoderSlack // Its buffer is then a power of two.
	// maxBlockFileCount and maxBlockNodeCount spread the work on tiny items over the nodes, and over the client's cores.
	maxBlockFileCount = 1024
	maxBlockNodeCount = 256
	// After minBlockFileCount members, one path in blockBoundaryInterval starts a block.
	minBlockFileCount     = 256
	blockBoundaryInterval = 512
)

// blockItem is a node, or a nonempty file.
type blockItem struct {
	tree.Content
	selection wire.TreeSelection
}

// divideRuns divides items before each for which startsRun returns true. It calls that once for each item, in order.
func divideRuns[Item any](items []Item, startsRun func(*Item) bool) (runs [][]Item) {
	start := 0
	for index := range items {
		if startsRun(&items[index]) && index > 0 {
			runs, start = append(runs, items[start:index:index]), index
		}
	}
	if start < len(items) {
		runs = append(runs, items[start:])
	}
	return runs
}

// divideBySize returns consecutive runs of items that have at most maxCount items and, unless they have one, maxSize.
func divideBySize[Item any](items []Item, maxCount int, maxSize int64, getSize func(*Item) int64) [][]Item {
	count, size := 0, int64(0)
	return divideRuns(items, func(item *Item) bool {
		count, size = count+1, size+getSize(item)
		isFull := count > maxCount || size > maxSize
		if isFull {
			count, size = 1, getSize(item)
		}
		return isFull
	})
}

// runParallel calls process for up to parallelism of items at once, and stops at the first error.
func runParallel[Item any](
	ctx context.Context, parallelism int, items []Item, process func(context.Context, Item) error,
) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(parallelism)
	for _, item := range items {
		workers.Go(func() error {
			if err := context.Cause(ctx); err != nil {
				return err
			}
			return process(ctx, item)
		})
	}
	return workers.Wait()
}

// measureBlock returns the size of the buffer that readBlock needs for items.
func measureBlock(items []blockItem) int64 {
	size := int64(decoderSlack)
	for index := range items {
		size += items[index].Size
	}
	return size
}

// readBlock returns the verified bytes of each of items, from the cache or else with one request. They lie in buffer.
func (t *Tree) readBlock(ctx context.Context, items []blockItem, buffer []byte) ([][]byte, error) {
	contents := make([][]byte, len(items))
	var missingIndexes []int
	var missing []blockItem
	for index, item := range items {
		if data := buffer[:item.Size:item.Size]; readCached(t.options.Cache, item.Fingerprint, data) {
			contents[index], buffer = data, buffer[item.Size:item.Size]
		} else {
			missingIndexes, missing = append(missingIndexes, index), append(missing, item)
		}
	}
	if len(missing) == 0 {
		return contents, nil
	}
	downloaded, err := t.downloadBlock(ctx, missing, buffer)
	for position, data := range downloaded {
		contents[missingIndexes[position]] = data
		writeCached(t.options.Cache, missing[position].Fingerprint, data)
	}
	return contents, err
}

func (t *Tree) downloadBlock(ctx context.Context, items []blockItem, buffer []byte) (contents [][]byte, _ error) {
	err := t.requestBlock(ctx, items[0].Fingerprint, encodeSelections(items), func(frames []byte) (err error) {
		contents, err = splitBlock(frames, items, buffer)
		return err
	})
	return contents, err
}

// requestBlock sends the encoded selections in body to the node that key selects, and passes the response to accept.
func (t *Tree) requestBlock(ctx context.Context, key Fingerprint, body []byte, accept func(frames []byte) error) error {
	return t.lease.use(ctx, func(ctx context.Context) error {
		call := &request{method: http.MethodPost, route: wire.TreeReadRoute, header: http.Header{}, data: body}
		call.header.Set("Content-Type", wire.PackedContentType)
		call.isLong, call.isStateless = true, true
		call.firstEndpoint = t.client.selectEndpointByKey(key)
		reply, err := t.client.sendRequest(ctx, call)
		if err != nil {
			return err
		}
		return accept(reply.data)
	})
}

// encodeSelections joins the selections of neighboring files.
func encodeSelections(items []blockItem) (body []byte) {
	for len(items) > 0 {
		selection := items[0].selection
		for items = items[1:]; len(items) > 0 && selection.EntryCount > 0 &&
			items[0].selection.FirstIndex == selection.FirstIndex+selection.EntryCount; items = items[1:] {
			selection.EntryCount++
		}
		body, _ = selection.MarshalMsg(body) // never fails for this type
	}
	return body
}

// decodeBlock decodes frames into buffer, and requires size bytes.
func decodeBlock(frames, buffer []byte, size int64) ([]byte, error) {
	decoded := decodeInto(frames, buffer[:0])
	if decoded.err == nil && int64(len(decoded.unread)) != size {
		return nil, fmt.Errorf("the response has %d bytes, expected %d", len(decoded.unread), size)
	}
	return decoded.unread, decoded.err
}

func splitBlock(frames []byte, items []blockItem, buffer []byte) (contents [][]byte, _ error) {
	remaining, err := decodeBlock(frames, buffer, measureBlock(items)-decoderSlack)
	if err != nil {
		return nil, err
	}
	for _, item := range items {
		data := remaining[:item.Size:item.Size]
		if actual := Fingerprint(sha256.Sum256(data)); actual != item.Fingerprint {
			return nil, fmt.Errorf("%w: received SHA-256 %s, expected %s", ErrHashMismatch, actual, item.Fingerprint)
		}
		contents, remaining = append(contents, data), remaining[item.Size:]
	}
	return contents, nil
}

// selectEndpointByKey sends the equal requests of all clients to one node, which can then cache its response. It
// returns nil if all preferred endpoints are quarantined.
func (c *Client) selectEndpointByKey(key Fingerprint) (best *endpoint) {
	tiers := *c.tiers.Load()
	var bestScore [sha256.Size]byte
	for _, candidate := range tiers[slices.IndexFunc(tiers, func(tier []*endpoint) bool { return len(tier) > 0 })] {
		score := sha256.Sum256(append(key[:], candidate.url...))
		if candidate.quarantineEnd.Load() == nil && slices.Compare(score[:], bestScore[:]) > 0 {
			best, bestScore = candidate, score
		}
	}
	return best
}

// loadNodes is the tree.Loader of t. It keeps each node.
func (t *Tree) loadNodes(ctx context.Context, summaries []tree.Summary) ([]*tree.Node, error) {
	var missing []blockItem
	t.mutex.Lock()
	for _, summary := range summaries {
		if t.nodes[summary.Fingerprint] == nil {
			missing = append(missing, blockItem{
				tree.Content{Fingerprint: summary.Fingerprint, Size: summary.NodeSize},
				wire.TreeSelection{Level: summary.Level, Path: summary.FirstPath},
			})
		}
	}
	t.mutex.Unlock()
	blocks := divideBySize(missing, maxBlockNodeCount, maxBlockSize, func(item *blockItem) int64 { return item.Size })
	if err := runParallel(ctx, t.options.Parallelism, blocks, t.addNodes); err != nil {
		return nil, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.nodes.Load(ctx, summaries)
}

func (t *Tree) addNodes(ctx context.Context, items []blockItem) error {
	encodings, err := t.readBlock(ctx, items, make([]byte, 0, measureBlock(items)))
	if err != nil {
		return err
	}
	for _, data := range encodings {
		node, err := tree.Decode(data)
		if err != nil {
			return err
		}
		t.mutex.Lock()
		t.nodes[node.Fingerprint] = node
		t.mutex.Unlock()
	}
	return nil
}

// loadSelectedNodes returns the root, and the selected children of each node that it returns. It takes one round trip for
// each level, and a walk would take one for each parent.
func (t *Tree) loadSelectedNodes(ctx context.Context, isSelected func(*tree.Summary) bool) (nodes []*tree.Node, err error) {
	for level := []*tree.Node{t.root}; len(level) > 0; {
		var summaries []tree.Summary
		for _, node := range level {
			for index := range node.Children {
				if isSelected(&node.Children[index]) {
					summaries = append(summaries, node.Children[index])
				}
			}
		}
		nodes = append(nodes, level...)
		if level, err = t.loadNodes(ctx, summaries); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}
