//go:build linux

package server

import (
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestExpiredCertificateFailsReadinessAndStatusUntilItsRenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig(t)
		config.CertificateFile, config.KeyFile = t.TempDir()+"/certificate", t.TempDir()+"/key"
		writeCertificate(t, &config, 1)
		_, err := newTLSConfig(&config)
		require.NoError(t, err)
		cluster := nodetest.Start(t, 2)
		cluster.AddNode(func(c *node.Config) { c.CheckCertificate = config.Node.CheckCertificate })
		cluster.WaitUntilReady()
		other := newCaller(t, cluster.Nodes[0], cluster.RootToken, slog.DiscardHandler)
		expiring := newCaller(t, cluster.Nodes[2], cluster.RootToken, slog.DiscardHandler)

		time.Sleep(certificateLifetime + time.Second)
		expiring.requireRefusal(http.StatusServiceUnavailable, "certificate expired at 2000-01-01", "GET /-/ready", "")
		require.Contains(t, other.requireSuccess("GET /v1/status", ""), "clients refuse host host-2")

		writeCertificate(t, &config, 2)
		time.Sleep(certificateReloadInterval)
		expiring.requireSuccess("GET /-/ready", "")
		require.NotContains(t, other.requireSuccess("GET /v1/status", ""), "certificate_invalid")
	})
}

func TestOnlyAForcedRecoveryExportsASuspension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 2)
		cluster.StopNode(0)
		cluster.StopNode(1)
		require.NoError(t, cluster.StartNode(0))
		c := newCaller(t, cluster.Nodes[0], cluster.RootToken, slog.DiscardHandler)
		require.True(t, cluster.Nodes[0].Control.IsReclaimSuspended(), "it has not synced yet")
		require.Contains(t, c.requireSuccess("GET /-/metrics", ""), "\ndedupvol_node_reclamation_suspended 0\n")

		require.NoError(t, cluster.StartNode(1))
		cluster.WaitUntilReady()
		require.NoError(t, cluster.Nodes[0].Control.RecordLoss(t.Context(), nil))
		require.Contains(t, c.requireSuccess("GET /-/metrics", ""), "\ndedupvol_node_reclamation_suspended 1\n")
	})
}
