//go:build linux

package server

import (
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/background/fsck"
)

// After the power cut of a fixture, the replicas have applied different parts of their logs with the old release.
func TestReplicasOfUpgradedDataDirectoriesAgree(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			directory := extractFixture(t, path)
			synctest.Test(t, func(t *testing.T) {
				cluster := startFixture(t, loadDisks(t, directory))
				cluster.RaiseVersion()
				report, err := cluster.Nodes[0].Fsck.Run(t.Context(), false)
				require.NoError(t, err)
				for _, problem := range []fsck.Problem{fsck.DivergedReplicas, fsck.UncomparedReplicas, fsck.UnreachableNodes} {
					require.Empty(t, report.Problems[string(problem)], problem)
				}
			})
		})
	}
}
