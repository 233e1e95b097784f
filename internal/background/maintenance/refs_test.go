package maintenance_test

import (
	"crypto/sha256"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestOrphanedRefDoesNotOutlastAResumptionAndRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		member := cluster.Nodes[0]
		putFile(t, member, 0)
		require.NoError(t, member.Control.RecordLoss(t.Context(), nil))
		orphan := index.Ref{Fingerprint: sha256.Sum256(makeContent(0)), ID: core.NewID[core.RefID](), Path: "lost"}
		require.NoError(t, index.NewClient(member.Router).RestoreRefs(t.Context(), []index.Ref{orphan}, nil))
		time.Sleep(time.Minute)

		require.NoError(t, member.ResumeReclamation(t.Context()))
		for position := range cluster.Nodes {
			cluster.StopNode(position)
		}
		for position := range cluster.Nodes {
			require.NoError(t, cluster.StartNode(position))
		}
		waitForBlobCount(t, cluster, 2)
	})
}

func TestNodeThatMissedASuspensionAuditsItsBlobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		time.Sleep(10 * time.Minute) // past the audits that follow a start
		member, isolated := cluster.Nodes[0], cluster.Nodes[2]
		unlisted := blob.Key{Fingerprint: sha256.Sum256(makeContent(0)), ID: core.NewID[core.BlobID]()}
		_, err := isolated.Blobs.PutBlock(unlisted, blob.NewRawBlock(makeContent(0)))
		require.NoError(t, err)
		require.NoError(t, isolated.Blobs.Confirm([]blob.Key{unlisted}))

		for _, address := range cluster.Addresses[:2] {
			cluster.Network.SetBlocked(address, cluster.Addresses[2], true)
			cluster.Network.SetBlocked(cluster.Addresses[2], address, true)
		}
		time.Sleep(time.Minute)
		require.NoError(t, member.Control.RecordLoss(t.Context(), nil))
		require.NoError(t, member.ResumeReclamation(t.Context()))
		cluster.Network.Heal()
		waitForBlobCount(t, cluster, 0)
	})
}
