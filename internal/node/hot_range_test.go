package node_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// loadedCluster has nodes whose processors are saturated by leading twice its rate of reads.
type loadedCluster struct {
	*nodetest.Cluster
	// readCounts is indexed by host.
	readCounts map[string]*atomic.Int64
	// isWriting replaces each read by a delete, which costs as much.
	isWriting bool
}

const (
	loadedReadRate  = 400
	loadedNodeCount = 5
)

// startLoadedCluster makes a node hot from 125 operations a second, and gives it at least minUtilization.
func startLoadedCluster(t *testing.T, minUtilization float64, options ...nodetest.Option) *loadedCluster {
	c, start := &loadedCluster{readCounts: map[string]*atomic.Int64{}}, time.Now()
	c.Cluster = nodetest.Start(t, loadedNodeCount, append(options, func(config *node.Config) {
		readCount := new(atomic.Int64)
		c.readCounts[config.Host] = readCount
		config.Balance.SplitRate = 5 * loadedReadRate
		config.Balance.CheckInterval = 2 * time.Second
		config.MeasureCPUTime = func() time.Duration {
			seconds := max(minUtilization*time.Since(start).Seconds(), float64(readCount.Load())/(2*loadedReadRate))
			return time.Duration(seconds*float64(time.Second)) * time.Duration(min(runtime.GOMAXPROCS(0), runtime.NumCPU()))
		}
	})...)
	time.Sleep(20 * time.Second) // The leaders spread.
	return c
}

// readPaths returns the namespace's directory entries afterwards.
func (c *loadedCluster) readPaths(t *testing.T, duration time.Duration, drawPath func() string) (entries []control.DirectoryEntry) {
	first := c.Nodes[0]
	for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Second / loadedReadRate) {
		path := drawPath()
		var err error
		if c.isWriting {
			err = first.Volume.Delete(t.Context(), volume.DeleteRequest{Path: core.Path(path)})
		} else {
			_, err = first.Volume.Stat(t.Context(), core.Path(path))
		}
		require.ErrorIs(t, err, core.ErrNotFound)
		shards := first.Router.Map()
		owner, _ := shards.Lookup(shard.Namespace, shards.LocateKey(shard.Namespace, shard.Key(path)))
		if leader, isKnown := first.Mirror.GetMember(first.Mirror.GetDirectoryEntry(shard.Namespace, owner.Start).Leader); isKnown {
			c.readCounts[leader.Host].Add(1)
		}
	}
	for _, entry := range first.Mirror.ListDirectory() {
		if entry.Descriptor.Kind == shard.Namespace {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, func(a, b control.DirectoryEntry) int { return cmp.Compare(a.Descriptor.Start, b.Descriptor.Start) })
	return entries
}

// newBuildPaths returns a function that draws a path in the newest builds of one of projects.
func newBuildPaths(projects string) func() string {
	random := rand.New(rand.NewPCG(1, 0))
	return func() string {
		return fmt.Sprintf("ci/%c/%d/a", projects[random.IntN(len(projects))], time.Now().UnixMilli()-random.Int64N(5000))
	}
}

func TestHotNodeSeparatesProjectsOnceAndHandsOneOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, drawPath := startLoadedCluster(t, 0), newBuildPaths("ab")
		entries := cluster.readPaths(t, 8*time.Second, drawPath)
		require.Len(t, entries, 2)
		require.EqualValues(t, "ci/b/", entries[1].Descriptor.Start)
		require.NotEqual(t, entries[0].Leader, entries[1].Leader)

		entries = cluster.readPaths(t, 4*time.Second, drawPath)
		require.Equal(t, entries, cluster.readPaths(t, 16*time.Second, drawPath), "the empty shards must not merge or move")
	})
}

func TestFollowersServeAShardThatCannotSplitWhileItIsHot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, drawPath := startLoadedCluster(t, 0), newBuildPaths("a")
		shards := cluster.Nodes[0].Router.Map()
		cluster.readPaths(t, time.Second, drawPath)
		require.False(t, shards.IsHot(shard.Namespace, ""))
		cluster.readPaths(t, 5*time.Second, drawPath)
		for range 10 {
			cluster.readPaths(t, 300*time.Millisecond, drawPath)
			require.True(t, shards.IsHot(shard.Namespace, ""))
		}
		time.Sleep(2 * time.Second)
		cluster.readPaths(t, time.Millisecond, drawPath)
		require.False(t, shards.IsHot(shard.Namespace, ""))
	})
}

func TestLoadCausesNoSplitWithoutGain(t *testing.T) {
	for name, test := range map[string]struct {
		minUtilization float64
		drawPath       func() string
	}{
		"one key":                {0, func() string { return "a" }},
		"increasing names":       {0, newBuildPaths("a")},
		"all nodes equally busy": {0.9, newBuildPaths("ab")},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startLoadedCluster(t, test.minUtilization)
			before, after := cluster.readPaths(t, 0, nil), cluster.readPaths(t, 8*time.Second, test.drawPath)
			require.Len(t, after, 1, name)
			require.Equal(t, before[0].Term, after[0].Term, name)
		})
	}
}

func TestWritesToIncreasingNamesAreStripedOverSeveralLeaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startLoadedCluster(t, 0, func(config *node.Config) { config.Balance.LargeClusterHosts = loadedNodeCount })
		cluster.isWriting = true
		drawPath := func() string { return fmt.Sprintf("ci/a/%d/out.tar", time.Now().UnixMilli()) }
		entries := cluster.readPaths(t, 12*time.Second, drawPath)
		require.Len(t, entries[0].Descriptor.StripedRanges, 1)
		require.EqualValues(t, "ci/a/:", entries[0].Descriptor.StripedRanges[0].End)

		for _, count := range cluster.readCounts {
			count.Store(0)
		}
		cluster.readPaths(t, time.Second, drawPath)
		for host, count := range cluster.readCounts {
			require.Less(t, count.Load(), int64(loadedReadRate*3/4), host)
		}
	})
}
