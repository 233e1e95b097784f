package faults_test

import (
	"crypto/rand"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/platform/transport"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

func hasSecretCount(count int) func(schema.Status) bool {
	return func(status schema.Status) bool {
		return !slices.ContainsFunc(status.Nodes, func(node schema.Node) bool {
			return len(node.SecretIDs) != count || !slices.Equal(node.SecretIDs, status.Nodes[0].SecretIDs)
		})
	}
}

// The test follows the procedures in docs/operations/hosts.md, one node at a time.
func TestSecretRotationUnderLoad(t *testing.T) {
	t.Parallel()
	h := startConfiguredHarness(t, *firstSeed, testcluster.Config{NodeCount: 3, HasSecretFiles: true})
	original := h.WaitForStatus(hasSecretCount(1)).Nodes[0]
	require.NotEmpty(t, original.Version)
	derived, err := h.RunCommand("token", "derive", "--ttl", "1h", "--allow", "read")
	require.NoError(t, err)

	newSecret := rand.Text() + rand.Text()
	for _, node := range h.Nodes {
		require.NoError(t, os.WriteFile(node.GetSecretPath()+transport.NextSecretSuffix, []byte(newSecret+"\n"), 0o600))
		time.Sleep(1500 * time.Millisecond)
	}
	h.WaitForStatus(hasSecretCount(2))
	for _, node := range h.Nodes {
		require.NoError(t, os.Rename(node.GetSecretPath()+transport.NextSecretSuffix, node.GetSecretPath()))
		time.Sleep(1500 * time.Millisecond)
	}
	require.NotEqual(t, original.SecretIDs, h.WaitForStatus(hasSecretCount(1)).Nodes[0].SecretIDs)
	time.Sleep(transport.RevocationDelay)
	h.load.WaitForWrites(10)
	t.Logf("events during the rotation: %v", h.load.GetCounts())
	require.Zero(t, h.load.CountClientFailures())

	// RunCommand has the old secret in its environment.
	_, err = h.RunCommand("token", "recover", "--peer", h.Nodes[0].PeerAddress)
	require.ErrorContains(t, err, "different cluster secret")
	_, err = h.RunCommand("token", "recover", "--peer", h.Nodes[0].PeerAddress,
		"--secret-file", h.Nodes[1].GetSecretPath())
	require.NoError(t, err)

	h.runFaults(fault{"restart with the new secret", func(h *harness) {
		restarted := h.Nodes[2]
		testcluster.WaitUntil(t, func() error {
			_, err := h.RunCommand("node", "ok-to-stop", restarted.Host)
			return err
		})
		restarted.Stop()
		_, err := h.RunCommand("node", "ok-to-stop", h.Nodes[1].Host)
		require.ErrorContains(t, err, "no quorum")
		restarted.Start()
		restarted.WaitUntilReady()
		job := testcluster.Endpoint{URL: restarted.URL, Token: strings.TrimSpace(string(derived))}
		require.NoError(t, job.GetJSON(t.Context(), "/v1/token", new(schema.Token)))
	}})
}
