package admin_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

func TestContentWithARequestAndADrainingHolderIsQueuedOnce(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, f *fixture) {
		f.saveFile("lost", "content")
		deletePendingBlobs(f)
		requested := []core.Fingerprint{sha256.Sum256([]byte("content"))}
		require.NoError(t, index.NewClient(f.Nodes[0].Router).RequestRepairs(t.Context(), requested))
		require.NoError(t, f.Nodes[0].DrainMember(t.Context(), f.Nodes[1].ID()))
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, fetchJSON[schema.Status](f, "GET /v1/status").RepairQueuedCount)
	})
}
