package maintenance_test

import (
	"crypto/sha256"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestNewLeaderAuditsRefsAfterAResumption(t *testing.T) {
	for drainedIndex := range 3 { // one of them leads the shard of the ref
		synctest.Test(t, func(t *testing.T) {
			cluster := nodetest.Start(t, 3)
			member := cluster.Nodes[0]
			putFile(t, member, 0)
			require.NoError(t, member.Control.RecordLoss(t.Context(), nil))
			orphan := index.Ref{Fingerprint: sha256.Sum256(makeContent(0)), ID: core.NewID[core.RefID](), Path: "lost"}
			require.NoError(t, index.NewClient(member.Router).RestoreRefs(t.Context(), []index.Ref{orphan}))
			time.Sleep(time.Minute + core.ComputeTickDelay(time.Second) + time.Millisecond)

			require.NoError(t, member.Control.ResumeReclamation(t.Context()))
			cluster.Nodes[drainedIndex].Shards.Drain(t.Context())
			waitForBlobCount(t, cluster, 2)
		})
	}
}
