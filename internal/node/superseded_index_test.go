package node_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/watermark"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestCheckIgnoresTheCachedEntriesOfAnAbandonedRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 6)
		time.Sleep(5 * time.Minute)
		voters := listVoterIndexes(t, cluster, shard.Index)
		survivor := cluster.Nodes[slices.IndexFunc([]int{0, 1, 2, 3, 4, 5}, func(position int) bool {
			return !slices.Contains(voters, position)
		})]
		keys, _ := survivor.Router.Map().Lookup(shard.Index, "")
		text := "a"
		for !keys.Contains(index.EncodeKey(sha256.Sum256([]byte(text)))) {
			text += "a"
		}
		saved, err := survivor.Volume.Put(t.Context(), volume.PutRequest{
			Target: volume.Target{Path: "a"}, Body: strings.NewReader(text), Size: int64(len(text)),
		})
		require.NoError(t, err)
		time.Sleep(time.Minute)

		_, _, err = survivor.AbandonLostRanges(t.Context(), stopNodes(cluster, voters...))
		require.NoError(t, err)
		require.ErrorIs(t, survivor.Volume.CheckContent(t.Context(), saved.File.Fingerprint), core.ErrContentMissing)
	})
}

// The log of a deposed leader may lack the ref that its successor has added, and a forced recovery commits that log.
func TestDeposedLeaderLogsNoReclaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fingerprint := core.Fingerprint(sha256.Sum256([]byte("a")))
		var current atomic.Pointer[multiraft.Leader]
		cluster := nodetest.Start(t, 3, func(config *node.Config) {
			config.Maintenance.ReclaimDelay = time.Hour
			config.Shard.Tasks = []multiraft.Task{func(_ context.Context, leader *multiraft.Leader) {
				if keys := leader.GetStatus().Descriptor; keys.Kind == shard.Index && keys.Contains(index.EncodeKey(fingerprint)) {
					current.Store(leader)
				}
			}}
		})
		_, err := cluster.Nodes[0].Volume.Put(t.Context(),
			volume.PutRequest{Target: volume.Target{Path: "a"}, Body: strings.NewReader("a"), Size: 1})
		require.NoError(t, err)
		require.NoError(t, cluster.Nodes[0].Volume.Delete(t.Context(), volume.DeleteRequest{Path: "a"}))
		time.Sleep(5 * time.Minute)
		leader := current.Load()
		position := findNodeIndex(cluster, leader.GetStatus().Leader)
		survivor, tracker := cluster.Nodes[position], watermark.NewTracker(leader.Router(), 1)
		require.NoError(t, tracker.WaitUntilAbove(t.Context(), survivor.Endpoint.Epochs().Now()))

		// The others stop just as the task finds the entry due.
		lost := make(chan []core.NodeID, 1)
		stopOthers := sync.OnceFunc(func() { lost <- stopNodes(cluster, (position+1)%3, (position+2)%3) })
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		index.NewReclaimTask(tracker, nil, func() core.Epoch {
			stopOthers()
			return math.MaxUint64
		})(ctx, leader)
		_, err = survivor.ForceRecovery(t.Context(), <-lost)
		require.NoError(t, err)
		_, err = index.NewClient(survivor.Router).Lookup(t.Context(), fingerprint)
		require.NoError(t, err)
	})
}

// Nodes 3 to 5 take node 0 for dead, and replace its blobs. The test sends the deletion of their index leader.
func TestLostSideDeletesNoBlobOfASurvivor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		saveFiles(t, cluster.Nodes[0], "a")
		time.Sleep(time.Minute)
		for range 3 {
			cluster.AddDisk(vfs.NewCrashableMem())
		}
		partitionCluster(cluster, 1)
		require.NoError(t, errors.Join(cluster.StartNode(3), cluster.StartNode(4), cluster.StartNode(5)))
		time.Sleep(5 * time.Minute)
		survivor, lost := cluster.Nodes[0], []core.NodeID{cluster.Nodes[1].ID(), cluster.Nodes[2].ID()}
		_, err := survivor.ForceRecovery(t.Context(), lost)
		require.NoError(t, err)

		fingerprint := core.Fingerprint(sha256.Sum256([]byte("a/0")))
		forked, _ := cluster.Nodes[3].Router.Map().Lookup(shard.Index, index.EncodeKey(fingerprint))
		blobs, err := survivor.Blobs.Scan(blob.Key{Fingerprint: fingerprint}, 1)
		require.NoError(t, err)
		cluster.Network.SetBlocked(cluster.Addresses[3], cluster.Addresses[0], false)
		cluster.Network.SetBlocked(cluster.Addresses[0], cluster.Addresses[3], false)
		sender := &blobrpc.Host{Endpoint: cluster.Nodes[3].Endpoint}
		err = sender.DeleteUnlisted(t.Context(), survivor.ID(), []blob.Key{blobs[0].Key}, forked.Generation)
		require.ErrorIs(t, err, core.ErrPrecondition)
		require.EqualValues(t, filesPerPrefix, survivor.Blobs.GetUsage().BlobCount)
	})
}

// The test sends the release that a delete on the other side would queue, as a task of its namespace leader.
func TestLostSideReleasesNoRefOfTheSurvivors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tasks := make(chan multiraft.Task)
		cluster := nodetest.Start(t, 3)
		saved, err := cluster.Nodes[0].Volume.Put(t.Context(),
			volume.PutRequest{Target: volume.Target{Path: "a"}, Body: strings.NewReader("a"), Size: 1})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		for range 4 {
			cluster.AddDisk(vfs.NewCrashableMem())
		}
		for _, inside := range []string{cluster.Addresses[0], cluster.Addresses[6]} {
			for _, outside := range cluster.Addresses[1:6] {
				cluster.Network.SetBlocked(inside, outside, true)
				cluster.Network.SetBlocked(outside, inside, true)
			}
		}
		for position := 3; position < 6; position++ {
			require.NoError(t, cluster.StartNode(position, func(config *node.Config) {
				config.Shard.Tasks = []multiraft.Task{func(ctx context.Context, leader *multiraft.Leader) {
					if leader.GetStatus().Descriptor.Kind == shard.Namespace {
						select {
						case run := <-tasks:
							run(ctx, leader)
						case <-ctx.Done():
						}
					}
				}}
			}))
		}
		time.Sleep(5 * time.Minute)
		for _, member := range cluster.Nodes[1:3] {
			require.NoError(t, member.DrainMember(t.Context(), member.ID()))
		}
		time.Sleep(2 * time.Minute)
		survivor := cluster.Nodes[0]
		_, err = survivor.ForceRecovery(t.Context(), stopNodes(cluster, 1, 2))
		require.NoError(t, err)
		require.NoError(t, cluster.StartNode(6))
		time.Sleep(time.Minute)

		ref := index.Ref{Fingerprint: saved.File.Fingerprint, ID: saved.File.Ref}
		// The survivor's router stands for one that has learned of the new index shard, and of nothing else.
		tasks <- func(ctx context.Context, _ *multiraft.Leader) {
			index.NewClient(survivor.Router).ReleaseRefs(ctx, []index.Ref{ref})
		}
		time.Sleep(time.Minute)
		entry, err := index.NewClient(survivor.Router).Lookup(t.Context(), ref.Fingerprint)
		require.NoError(t, err)
		require.EqualValues(t, 1, entry.RefCount)
	})
}
