package maintenance_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/background/fsck"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// startWithUnlistedFragments returns a suspended cluster whose index has lost the commands that replaced the replicas of
// contents by fragments of rs(3,2). Each content lacks absentCount fragments, whose indexes vary.
func startWithUnlistedFragments(t *testing.T, contents [][]byte, absentCount int) *nodetest.Cluster {
	cluster := nodetest.Start(t, 5, func(config *node.Config) { config.Blob.BlockSize = 4096 })
	member := cluster.Nodes[0]
	var targets []core.NodeID
	for _, holder := range cluster.Nodes {
		targets = append(targets, holder.ID())
	}
	for position, data := range contents {
		_, err := member.Volume.Put(t.Context(), volume.PutRequest{
			Target: volume.Target{Path: core.Path(fmt.Sprint(position))}, Body: bytes.NewReader(data), Size: int64(len(data)),
		})
		require.NoError(t, err)
	}
	time.Sleep(5 * time.Minute)
	require.NoError(t, member.Control.RecordLoss(t.Context(), nil))
	for position, data := range contents {
		stored, _, err := member.LocateContent(t.Context(), sha256.Sum256(data))
		require.NoError(t, err)
		encoding, _, err := member.Maintenance.GetContentService().Encode(t.Context(), stored,
			core.Scheme{DataCount: 3, ParityCount: 2}, targets)
		require.NoError(t, err)
		deleted := stored.ListLocations()
		for offset := range absentCount {
			deleted = append(deleted, encoding.Fragments[(position+offset)%len(targets)])
		}
		for _, holder := range cluster.Nodes {
			for _, location := range deleted {
				require.NoError(t, holder.Blobs.Delete([]blob.Key{{Fingerprint: stored.Fingerprint, ID: location.Blob}}))
			}
		}
	}
	return cluster
}

func checkCluster(t *testing.T, member *node.Node) *fsck.Report {
	report, err := member.Fsck.Run(t.Context(), true)
	require.NoError(t, err)
	return report
}

func TestResumeRestoresContentFromUnlistedFragments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The sizes give every padding, with one block and with several, and with one stripe and with several.
		var contents [][]byte
		for extra := range 3 {
			long := bytes.Join([][]byte{makeContent(extra), makeContent(extra + 3), makeContent(extra + 6)}, nil)
			contents = append(contents, long[:4000+extra], long[:29_000+extra])
		}
		cluster := startWithUnlistedFragments(t, contents, 2)
		member := cluster.Nodes[0]
		require.NotContains(t, checkCluster(t, member).Problems, string(fsck.LostEntries))

		require.NoError(t, member.ResumeReclamation(t.Context()))
		time.Sleep(2 * time.Minute)
		for position, expected := range contents {
			_, body, err := member.Volume.Get(t.Context(), core.Path(fmt.Sprint(position)), nil)
			require.NoError(t, err)
			data, err := io.ReadAll(body)
			require.NoError(t, err)
			require.NoError(t, body.Close())
			require.Equal(t, expected, data)
		}
		time.Sleep(3 * time.Minute)
		require.Empty(t, checkCluster(t, member).Problems)
	})
}

func TestTooFewUnlistedFragmentsStayUntilTheirPathIsDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithUnlistedFragments(t, [][]byte{makeContent(0)}, 3)
		member := cluster.Nodes[0]
		require.NoError(t, member.ResumeReclamation(t.Context()))
		time.Sleep(5 * time.Minute)
		report := checkCluster(t, member)
		require.Contains(t, report.Problems, string(fsck.LostEntries))
		require.EqualValues(t, 2, report.BlobCount)

		require.NoError(t, member.Volume.Delete(t.Context(), volume.DeleteRequest{Path: "0"}))
		waitForBlobCount(t, cluster, 0)
	})
}
