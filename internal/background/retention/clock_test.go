package retention_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// startWithClockOffsets returns a cluster, and for each of its nodes the offset of its clock in nanoseconds.
func startWithClockOffsets(t *testing.T, nodeCount int, options ...nodetest.Option) (*nodetest.Cluster, []*atomic.Int64) {
	var offsets []*atomic.Int64
	cluster := nodetest.Start(t, nodeCount, append(options, func(config *node.Config) {
		offset := new(atomic.Int64)
		offsets = append(offsets, offset)
		config.Clock = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	})...)
	return cluster, offsets
}

// All clocks were ahead. One is corrected and one voter stops, so that nothing shows which of the other two is right.
func TestUncertainTimeOfAWriteOnlyKeepsMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lead = 30 * time.Second
		cluster, offsets := startWithClockOffsets(t, 3)
		for _, offset := range offsets {
			offset.Store(int64(lead))
		}
		time.Sleep(time.Minute)
		cluster.StopNode(2)
		offsets[1].Store(0)
		time.Sleep(time.Minute)
		start := time.Now()
		saveInOrder(t, cluster.Nodes[0], "file")
		file := readPath(t, cluster.Nodes[0], "file")
		require.WithinDuration(t, start, file.GetCreated().Time(), time.Second)
		require.WithinDuration(t, start.Add(lead), file.GetLastWrite().Time(), time.Second)
		require.Greater(t, file.Modified, core.NewTimestamp(start.Add(lead/2)), "the ordering time is the wrong one")
	})
}

// The clocks of the reader and of another shard's majority lag by the age of the file. Most clocks of the file's own
// shard are correct.
func TestSlowReaderRecordsAReadAfterTheAnswerOfASlowShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, offsets := startWithClockOffsets(t, 4, func(config *node.Config) {
			nodetest.AssignUnevenZones(config)
			config.Balance.SplitRows = 16
		})
		reader, keepLastRead := cluster.Nodes[3], volume.KeepLastRead(t.Context())
		rule := core.Policy{MaxAge: 10 * time.Minute, IsSinceRead: true}
		setRule(t, reader, rule)
		savePaths(t, reader, "cache/", 100)
		savedAt, paths := time.Now(), listPaths(t, reader, "cache/")
		time.Sleep(2 * time.Minute) // The namespace splits, and its replicas spread over all nodes.

		// findPaths returns the paths and the descriptor of the first shard that has, or lacks, a replica on reader.
		findPaths := func(hasReplica bool) ([]core.Path, shard.Descriptor) {
			for _, path := range paths {
				descriptor, err := fsm.Describe(t.Context(), reader.Router, shard.Namespace, shard.Key(path))
				require.NoError(t, err)
				shardPaths := slices.DeleteFunc(slices.Clone(paths), func(other core.Path) bool {
					return !descriptor.Contains(shard.Key(other))
				})
				if _, isFound := descriptor.FindReplica(reader.ID()); isFound == hasReplica && len(shardPaths) >= 2 {
					require.Len(t, descriptor.Replicas, 3)
					require.Equal(t, 3, descriptor.CountVoters())
					return shardPaths, descriptor
				}
			}
			require.FailNow(t, "no namespace shard matches", "hasReplica = %t", hasReplica)
			return nil, shard.Descriptor{}
		}
		ownPaths, _ := findPaths(false)
		slowPaths, slowShard := findPaths(true)
		slowVoterIndex := slices.IndexFunc(cluster.Nodes[:3], func(member *node.Node) bool {
			_, isFound := slowShard.FindReplica(member.ID())
			return isFound
		})
		lag := time.Since(savedAt)
		offsets[3].Store(-int64(lag))
		offsets[slowVoterIndex].Store(-int64(lag))
		time.Sleep(15 * time.Second)

		file, err := reader.Volume.Stat(keepLastRead, ownPaths[0])
		require.NoError(t, err)
		cluster.WaitUntil(func() error { // The answer to a background task may follow that of the slow shard.
			_, err := reader.Volume.Stat(keepLastRead, slowPaths[0])
			require.NoError(t, err)
			if synctest.Wait(); time.Since(reader.Router.EstimateTime().Time()) < lag/2 {
				return errors.New("the last answer is not that of the slow shard")
			}
			return nil
		})
		require.NoError(t, reader.Volume.RecordRead(t.Context(), file))
		stored, err := reader.Volume.Stat(keepLastRead, file.Path)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), stored.LastRead.Time(), time.Second)

		// By the slow shard's own clock its files are new, whatever the clock of the node that reads them.
		correctIndex := (slowVoterIndex + 1) % 3
		require.NoError(t, savePath(t.Context(), reader, volume.Target{Path: slowPaths[0]}))
		for range 2 {
			require.Zero(t, readPath(t, cluster.Nodes[correctIndex], slowPaths[0]).LastRead)
		}
	})
}
