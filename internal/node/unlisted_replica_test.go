package node_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/background/fsck"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// linkWithoutEntry creates a link that the index does not learn of, as after a rollback of the index.
func linkWithoutEntry(t *testing.T, through *node.Node, path string, data []byte) {
	header := fsm.Header{Key: shard.Key(path), ID: core.NewID[core.CommandID](), Epoch: through.Endpoint.Epochs().Now()}
	file := core.File{Fingerprint: sha256.Sum256(data), Size: int64(len(data)), Ref: core.NewID[core.RefID]()}
	_, err := namespace.NewClient(through.Router).Link(t.Context(), header, file, namespace.Evidence{}, core.Precondition{})
	require.NoError(t, err)
}

func countProblem(t *testing.T, through *node.Node, problem fsck.Problem) int64 {
	report, err := through.Fsck.Run(t.Context(), false)
	require.NoError(t, err)
	return report.Problems[string(problem)].Count
}

// The index has no entry, or one from before a move. One node has the only replica, which no entry lists.
func TestResumeKeepsTheUnlistedReplicaOfALink(t *testing.T) {
	for _, hasStaleEntry := range []bool{false, true} {
		t.Run(fmt.Sprint("stale entry ", hasStaleEntry), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, _ := startSuspended(t)
				coordinator, holder := cluster.Nodes[0], cluster.Nodes[1]
				time.Sleep(5 * time.Minute) // past the audits that follow a start
				for fileIndex := range filesPerPrefix {
					path := fmt.Sprintf("a/%d", fileIndex)
					key := blob.Key{Fingerprint: sha256.Sum256([]byte(path)), ID: core.NewID[core.BlobID]()}
					_, err := holder.Blobs.PutBlock(key, blob.NewRawBlock([]byte(path)))
					require.NoError(t, err)
					if fileIndex%2 == 0 {
						require.NoError(t, holder.Blobs.Confirm([]blob.Key{key}))
					}
					if hasStaleEntry {
						moved := core.Location{Node: cluster.Nodes[2].ID(), Blob: core.NewID[core.BlobID]()}
						stale := core.Content{Fingerprint: key.Fingerprint, Size: int64(len(path)), Replicas: []core.Location{moved}}
						require.Equal(t, index.Listed, commitNow(t, coordinator, stale))
					}
					linkWithoutEntry(t, coordinator, path, []byte(path))
				}
				time.Sleep(time.Minute)
				require.Zero(t, countProblem(t, coordinator, fsck.LostEntries), "before the resume")

				require.NoError(t, coordinator.ResumeReclamation(t.Context()))
				require.Zero(t, countProblem(t, coordinator, fsck.LostEntries), "after the resume")
				time.Sleep(2 * time.Minute)
				requireFiles(t, coordinator, "a")
				waitForConvergence(t, cluster, coordinator)
			})
		})
	}
}

func TestResumeOnTheOnlySurvivorAsksForASecondHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		time.Sleep(time.Minute)
		survivor := cluster.Nodes[0]
		_, err := survivor.ForceRecovery(t.Context(), stopNodes(cluster, 1, 2))
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err = survivor.ResumeReclamation(ctx)
		require.ErrorIs(t, err, core.ErrPrecondition)
		require.ErrorContains(t, err, "second host")

		cluster.AddNode()
		cluster.WaitUntilReady()
		require.NoError(t, survivor.ResumeReclamation(t.Context()))
	})
}
