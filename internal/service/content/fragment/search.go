package fragment

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/erasure"
)

const (
	searchTimeout = 30 * time.Second
	// maxBlobsPerContent bounds the search among one node's blobs of some content.
	maxBlobsPerContent = 32
)

var searchMethod = rpc.NewMethod[searchRequest, searchResponse]("content.Search")

// FindSources asks nodes for all their blobs of fingerprints, listed or not. Each source has either one replica, or enough
// fragments of one encoding. Fragments do not record its StoredSize, so an encoding appears once for each possible value,
// and only a read shows which is right. The result is also valid with an error, but then omits the nodes that failed.
func (c *Client) FindSources(
	ctx context.Context, nodes []core.NodeID, fingerprints []core.Fingerprint,
) (map[core.Fingerprint][]core.Content, error) {
	if len(fingerprints) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	responses, errs := make([]*searchResponse, len(nodes)), make([]error, len(nodes))
	var calls sync.WaitGroup
	for position, node := range nodes {
		calls.Go(func() {
			responses[position], errs[position] = searchMethod.Call(ctx, c.Endpoint, node, &searchRequest{fingerprints})
		})
	}
	calls.Wait()
	found := map[core.Fingerprint][]locatedBlob{}
	for position, node := range nodes {
		if errs[position] == nil {
			for _, held := range responses[position].Blobs {
				found[held.Key.Fingerprint] = append(found[held.Key.Fingerprint], locatedBlob{held, node})
			}
		}
	}
	sources := map[core.Fingerprint][]core.Content{}
	for fingerprint, blobs := range found {
		sources[fingerprint] = c.assembleSources(blobs)
	}
	return sources, errors.Join(errs...)
}

type locatedBlob struct {
	foundBlob
	node core.NodeID
}

// assembleSources takes the blobs of one content, and returns the replicas first.
func (c *Client) assembleSources(blobs []locatedBlob) (sources []core.Content) {
	type encodingKey struct {
		layout       erasure.Layout
		fragmentSize int64
	}
	// A read finds no blob at the location of an absent fragment, and uses the others.
	absent := core.Location{Node: c.Endpoint.Self()}
	fragments := map[encodingKey][]core.Location{}
	for _, held := range blobs {
		location := core.Location{Node: held.node, Blob: held.Key.ID}
		if len(held.Identity) == 0 {
			sources = append(sources, core.Content{Replicas: []core.Location{location}})
		} else if layout, fragment, isValid := erasure.ParseIdentity(held.Identity); isValid {
			layout.CellSize = c.Store.BlockSize()
			key := encodingKey{layout, held.Size}
			if fragments[key] == nil {
				fragments[key] = slices.Repeat([]core.Location{absent}, layout.CountBlobs())
			}
			fragments[key][fragment] = location
		}
	}
	for key, locations := range fragments {
		if len(core.SubtractLocations(locations, []core.Location{absent})) < key.layout.DataCount {
			continue
		}
		for _, storedSize := range key.layout.ListStoredSizes(key.fragmentSize) {
			sources = append(sources, core.Content{Encoding: &core.Encoding{
				ID: key.layout.ID, Scheme: key.layout.Scheme, StoredSize: storedSize, Fragments: locations,
				Format: key.layout.Format,
			}})
		}
	}
	return sources
}

func (c *Client) serveSearch(ctx context.Context, request *searchRequest) (*searchResponse, error) {
	response := &searchResponse{}
	for _, fingerprint := range request.Fingerprints {
		infos, err := c.Store.Scan(blob.Key{Fingerprint: fingerprint}, maxBlobsPerContent)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		for _, info := range infos {
			if info.Key.Fingerprint != fingerprint || c.Store.CheckPresence(info.Key) != nil {
				continue
			}
			if identity, err := c.readIdentity(info); err == nil {
				response.Blobs = append(response.Blobs, foundBlob{Key: info.Key, Size: info.Size, Identity: identity})
			}
		}
	}
	return response, nil
}

// readIdentity returns nil for a replica.
func (c *Client) readIdentity(info blob.Info) ([]byte, error) {
	if !info.Fragment {
		return nil, nil
	}
	reader, err := c.Store.OpenReader(info.Key)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	identity := make([]byte, erasure.IdentitySize)
	return identity, reader.ReadFragmentAt(identity, 0)
}
