package namespace_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

const roundTripTime = time.Millisecond

type delayingTransport struct{ rpc.Transport }

func (d delayingTransport) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	time.Sleep(roundTripTime)
	return d.Transport.Call(ctx, address, request)
}

func TestListQueriesEmptiedShardsInParallel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3, func(config *node.Config) {
			config.Balance.SplitRows, config.Transport = 10, delayingTransport{config.Transport}
		})
		router := cluster.Nodes[0].Router
		client := namespace.NewClient(router)
		var files []core.File
		var paths []core.Path
		for index := range 300 {
			paths = append(paths, core.Path(fmt.Sprintf("%03d", index)))
			files = append(files, core.File{Path: paths[index]})
		}
		require.NoError(t, client.LinkFiles(t.Context(), files))
		time.Sleep(2 * time.Minute)
		require.GreaterOrEqual(t, len(router.Map().List(shard.Namespace)), 30)
		require.NoError(t, client.UnlinkPaths(t.Context(), paths[1:len(paths)-1]))

		start := time.Now()
		page, err := client.List(t.Context(), core.ListRequest{})
		require.NoError(t, err)
		require.Len(t, page.Files, 2)
		require.LessOrEqual(t, time.Since(start), 10*roundTripTime, "simulated time")
	})
}
