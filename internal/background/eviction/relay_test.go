package eviction_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// countingTransport counts the calls to shards that name a path of the cache.
type countingTransport struct {
	rpc.Transport
	count *atomic.Int64
}

func (c countingTransport) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	if bytes.Contains(request, []byte("cache/")) && routing.ExecuteMethod.DecodeRequest(request) != nil {
		c.count.Add(1)
	}
	return c.Transport.Call(ctx, address, request)
}

func TestNoNodeCallsMostShardsOfARule(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount = 50
		var counts []*atomic.Int64
		cluster := nodetest.Start(t, 7, func(config *node.Config) {
			counts = append(counts, new(atomic.Int64))
			config.Balance.SplitRows, config.Transport = 4, countingTransport{config.Transport, counts[len(counts)-1]}
		})
		f := fixture{t, cluster.Nodes[0], cluster}
		f.saveBatch(generatePaths("cache/", 200))
		time.Sleep(3 * time.Minute)
		shardCount := len(f.Router.Map().List(shard.Namespace))
		require.Greater(t, shardCount, 40)
		for _, count := range counts {
			count.Store(0)
		}
		for range roundCount {
			byteCount, err := f.Evictor.MeasureRule(t.Context(), nil, &core.Policy{Prefix: "cache/"})
			require.NoError(t, err)
			require.EqualValues(t, 200, byteCount)
		}
		var total, busiest int64
		for _, count := range counts {
			total, busiest = total+count.Load(), max(busiest, count.Load())
		}
		require.Greater(t, total, int64(roundCount*shardCount/2))
		require.Less(t, busiest, total*2/5)
	})
}
