package volume_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

type lookupCounter struct {
	rpc.Transport
	count *atomic.Int64
}

func (c lookupCounter) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	if index.IsClaimRequest(request) {
		c.count.Add(1)
	}
	return c.Transport.Call(ctx, address, request)
}

func (c testCluster) statFile(path core.Path) core.File {
	file, err := c.getVolume(0).Stat(c.Context(), path)
	require.NoError(c, err)
	return file
}

// readFromAllNodes reads path singly and in a batch, on nodes that have cached no entry.
func (c testCluster) readFromAllNodes(path core.Path, data []byte) {
	for position := range c.Nodes {
		c.getVolume(position).ClearEntryCache()
		c.requireContent(position, path, data)
		c.getVolume(position).ClearEntryCache()
		c.requireTree(position, []volume.BufferedPut{{Target: volume.Target{Path: path}, Data: data}}, false)
	}
}

func disableBlockCache(config *node.Config) { config.Content.CacheBytes = 0 }

func TestReadOfASmallFileNeedsNoLookup(t *testing.T) {
	var lookupCount atomic.Int64
	runCluster(t, func(c testCluster) {
		data := generateData(1000)
		c.putFile(0, "new", data)
		c.putFile(1, "duplicate", data)
		time.Sleep(time.Minute)
		lookupCount.Store(0)
		c.readFromAllNodes("new", data)
		c.readFromAllNodes("duplicate", data)
		require.Zero(c, lookupCount.Load())
	}, disableBlockCache, func(config *node.Config) { config.Transport = lookupCounter{config.Transport, &lookupCount} })
}

func TestReadSurvivesAnOutdatedHint(t *testing.T) {
	runCluster(t, func(c testCluster) {
		data := generateData(1000)
		c.putFile(0, "original", data)
		c.putFile(0, "other", data[1:])
		time.Sleep(time.Minute)
		file, otherHint := c.statFile("original"), c.statFile("other").ReplicaHint
		removed := []core.Location{{Node: c.Nodes[0].ID(), Blob: core.BlobID{1}}, {Node: c.Nodes[1].ID(), Blob: core.BlobID{2}}}
		for path, hint := range map[core.Path][]core.Location{
			"removed blobs": removed, "blobs of other content": otherHint, "unknown nodes": {{Node: 1}, {Node: 2}},
		} {
			file.Ref, file.ReplicaHint = core.NewID[core.RefID](), hint
			header := fsm.Header{Key: shard.Key(path), ID: core.NewID[core.CommandID](), Epoch: c.Nodes[0].Endpoint.Epochs().Now()}
			_, err := namespace.NewClient(c.Nodes[0].Router).Link(c.Context(), header, file, namespace.Evidence{}, core.Precondition{})
			require.NoError(c, err)
			require.Equal(c, hint, c.statFile(path).ReplicaHint)
			c.readFromAllNodes(path, data)
		}
	}, disableBlockCache)
}

func TestOnlyContentThatStaysReplicatedGetsAHint(t *testing.T) {
	const minCodedSize = 128 << 10
	runCluster(t, func(c testCluster) {
		c.putFile(0, "small", generateData(minCodedSize-1))
		c.putFile(0, "large", generateData(minCodedSize))
		require.Len(c, c.statFile("small").ReplicaHint, 2)
		require.Empty(c, c.statFile("large").ReplicaHint)
	})
}

func TestLinkOfVersion4HasNoHint(t *testing.T) {
	runCluster(t, func(c testCluster) {
		c.putFile(0, "a", generateData(1000))
		require.Empty(c, c.statFile("a").ReplicaHint)
	}, nodetest.WithVersion(core.Version4))
}
