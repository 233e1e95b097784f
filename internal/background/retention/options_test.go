package retention_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func setRule(t *testing.T, through *node.Node, rule core.Policy) {
	require.NoError(t, through.Control.UpdatePolicy(t.Context(), control.RetentionPart, rule))
}

func readPath(t *testing.T, through *node.Node, path core.Path) core.File {
	file, err := through.Volume.Stat(t.Context(), path)
	require.NoError(t, err)
	return file
}

func TestFileOutlivesItsLastRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := nodetest.Start(t, 3).Nodes
		savePaths(t, nodes[0], "cache/", 2)
		time.Sleep(time.Minute)
		setRule(t, nodes[0], core.Policy{Prefix: "cache/", MaxAge: 20 * time.Second, IsSinceRead: true})
		time.Sleep(15 * time.Second)
		require.Equal(t, 2, countPaths(t, nodes[0], ""), "reads from before the rule are unknown")

		recordedTimes := map[core.Timestamp]bool{}
		for index := range 600 {
			recordedTimes[readPath(t, nodes[index%3], "cache/000").LastRead] = true
			time.Sleep(100 * time.Millisecond)
		}
		require.LessOrEqual(t, len(recordedTimes), 60, "most reads write nothing")
		time.Sleep(19 * time.Second)
		require.Equal(t, 1, countPaths(t, nodes[0], ""))
		time.Sleep(10 * time.Second)
		require.Zero(t, countPaths(t, nodes[0], ""))
	})
}

func TestPathReadBetweenScanAndDeleteStaysAlthoughItsReaderCrashes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		member := cluster.Nodes[1]
		savePaths(t, member, "", 500)
		setRule(t, member, core.Policy{MaxAge: 10 * time.Second, IsSinceRead: true})
		time.Sleep(10 * time.Second)
		for start := time.Now(); countPaths(t, member, "000") > 0; time.Sleep(10 * time.Millisecond) {
			require.Less(t, time.Since(start), time.Minute)
		}
		readPath(t, cluster.Nodes[2], "499")
		cluster.StopNode(2)
		time.Sleep(9 * time.Second)
		require.Equal(t, 1, countPaths(t, member, "499"))
	})
}

func TestKeepLastSpansShardsAndIgnoresNestedRules(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := nodetest.Start(t, 3, func(config *node.Config) { config.Balance.SplitRows = 16 }).Nodes[1]
		for _, prefix := range []string{"ci/10/old/", "ci/9/", "ci/8/", "ci/11/", "ci/10/", "ci/release/"} {
			savePaths(t, member, prefix, 10)
			time.Sleep(5 * time.Second)
		}
		require.Greater(t, len(member.Router.Map().List(shard.Namespace)), 2)
		setRule(t, member, core.Policy{Prefix: "ci/release/", MaxAge: time.Second, IsUntaggedOnly: true})
		setRule(t, member, core.Policy{Prefix: "ci/", MaxAge: time.Second, KeepLastCount: 2})
		requireCounts := func(expected map[core.Path]int) {
			time.Sleep(15 * time.Second)
			for prefix, count := range expected {
				require.Equal(t, count, countPaths(t, member, prefix), prefix)
			}
		}
		// 8 and 11 were created last, and 10 was written since.
		requireCounts(map[core.Path]int{"ci/10/": 20, "ci/11/": 10, "ci/8/": 10, "ci/release/": 10, "": 50})
		savePaths(t, member, "ci/12/", 1)
		requireCounts(map[core.Path]int{"ci/10/": 20, "ci/11/": 10, "ci/12/": 1, "ci/release/": 10, "": 41})
	})
}

func TestKeepLastKeepsNewestBuildsAfterWritesToOlderOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := nodetest.Start(t, 3, func(config *node.Config) { config.Balance.SplitRows = 16 }).Nodes[1]
		for build := 1; build <= 7; build++ {
			savePaths(t, member, fmt.Sprintf("ci/%d/", build), 5)
			time.Sleep(time.Second)
		}
		time.Sleep(30 * time.Second)
		for build := 1; build <= 5; build++ {
			savePaths(t, member, fmt.Sprintf("ci/%d/report-", build), 1)
			time.Sleep(time.Second)
		}
		setRule(t, member, core.Policy{Prefix: "ci/", MaxAge: 30 * time.Second, KeepLastCount: 2})
		savePaths(t, member, "ci/8/", 5)
		time.Sleep(time.Minute)
		for prefix, count := range map[core.Path]int{"ci/8/": 5, "ci/7/": 5, "ci/6/": 0, "ci/1/": 6, "": 40} {
			require.Equal(t, count, countPaths(t, member, prefix), prefix)
		}
		savePaths(t, member, "ci/9/", 5)
		time.Sleep(15 * time.Second)
		require.Equal(t, 10, countPaths(t, member, ""))
	})
}
