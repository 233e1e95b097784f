package retention_test

import (
	"errors"
	"fmt"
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
	"github.com/wutong-build/dedupvol/internal/testsupport/knownbug"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// The clocks of the reader and of another shard's majority lag by the age of the file. Most clocks of the file's own
// shard are correct.
func TestSlowReaderRecordsAReadAfterTheAnswerOfASlowShard(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		var lags []*atomic.Int64
		cluster := nodetest.Start(t, 4, func(config *node.Config) {
			lag := new(atomic.Int64)
			lags, config.Balance.SplitRows = append(lags, lag), 16
			config.Clock = func() time.Time { return time.Now().Add(-time.Duration(lag.Load())) }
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
		lags[3].Store(int64(time.Since(savedAt)))
		lags[slowVoterIndex].Store(lags[3].Load())
		time.Sleep(15 * time.Second)

		// isReadRecorded calls RecordRead for path while the estimate of reader is from the shard of lastPath.
		isReadRecorded := func(path, lastPath core.Path, isLagExpected bool) bool {
			file, err := reader.Volume.Stat(keepLastRead, path)
			require.NoError(t, err)
			require.Zero(t, file.LastRead)
			require.Greater(t, time.Since(file.Modified.Time()), 2*rule.GetReadResolution())
			cluster.WaitUntil(func() error { // The answer to a background task may replace the estimate.
				_, err := reader.Volume.Stat(keepLastRead, lastPath)
				require.NoError(t, err)
				synctest.Wait()
				age := reader.Volume.EstimateMaxAge(file.Modified)
				if (age < rule.GetReadResolution()) != isLagExpected {
					return fmt.Errorf("the estimated age is %s with isLagExpected = %t", age, isLagExpected)
				}
				return nil
			})
			require.NoError(t, reader.Volume.RecordRead(t.Context(), file))
			stored, err := reader.Volume.Stat(keepLastRead, path)
			require.NoError(t, err)
			return stored.LastRead != 0
		}
		require.True(t, isReadRecorded(ownPaths[0], ownPaths[0], false), "no record without the slow shard's answer")
		if !isReadRecorded(ownPaths[1], slowPaths[0], true) {
			violation = errors.New("a read 2 minutes after the save was not recorded under a resolution of 1 minute")
		}
	})
	knownbug.Expect(t, violation)
}
