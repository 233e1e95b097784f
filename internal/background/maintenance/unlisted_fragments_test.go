package maintenance_test

import (
	"crypto/sha256"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/knownbug"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// A forced recovery has lost the command that replaced the replicas by fragments, after their deletion.
func TestResumeRestoresContentFromUnlistedFragments(t *testing.T) {
	var readErr error
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3, func(config *node.Config) { config.Blob.BlockSize = 4096 })
		member := cluster.Nodes[0]
		putFile(t, member, 0)
		waitForBlobCount(t, cluster, 2)
		require.NoError(t, member.Control.RecordLoss(t.Context(), nil))
		stored, _, err := member.LocateContent(t.Context(), sha256.Sum256(makeContent(0)))
		require.NoError(t, err)
		_, _, err = member.Maintenance.GetContentService().Encode(t.Context(), stored,
			core.Scheme{DataCount: 2, ParityCount: 1}, []core.NodeID{member.ID(), cluster.Nodes[1].ID(), cluster.Nodes[2].ID()})
		require.NoError(t, err)
		for _, holder := range cluster.Nodes {
			for _, replica := range stored.Replicas {
				require.NoError(t, holder.Blobs.Delete([]blob.Key{{Fingerprint: stored.Fingerprint, ID: replica.Blob}}))
			}
		}

		require.NoError(t, member.ResumeReclamation(t.Context()))
		time.Sleep(2 * time.Minute)
		_, body, err := member.Volume.Get(t.Context(), "0", nil)
		if readErr = err; err == nil {
			require.NoError(t, body.Close())
		}
	})
	knownbug.Expect(t, readErr)
}
