package node_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestShardsSettleBesideAContentWithMoreRefsThanSplitRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const splitRows, checkInterval = 32, time.Second
		first := nodetest.Start(t, 3, func(config *node.Config) {
			config.Balance.SplitRows, config.Balance.CheckInterval = splitRows, checkInterval
		}).Nodes[0]
		saveContent := func(content string, pathCount int) {
			for index := range pathCount {
				_, err := first.Volume.Put(t.Context(), volume.PutRequest{
					Target: volume.Target{Path: core.Path(fmt.Sprint(content, "/", index))},
					Body:   strings.NewReader(content), Size: int64(len(content)),
				})
				require.NoError(t, err)
			}
		}
		requireSettled := func(expectedCount int) {
			time.Sleep(15 * checkInterval)
			descriptors := first.Router.Map().List(shard.Index)
			time.Sleep(15 * checkInterval)
			require.Equal(t, descriptors, first.Router.Map().List(shard.Index))
			require.Len(t, descriptors, expectedCount)
		}
		// The fingerprints of "1" and "7" begin with 0x6b and 0x79, so both are in the second of 4 initial shards.
		saveContent("1", splitRows+1)
		saveContent("7", 1)
		requireSettled(4)
		saveContent("7", splitRows/4) // too many rows for a merge
		requireSettled(5)
	})
}
