package upgrade_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/background/fsck"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

// Each shard has replicas under both binaries, which write different bytes for the same commands.
func TestRollingUpgradeLeavesEqualChecksums(t *testing.T) {
	t.Parallel()
	c := startMixedCluster(t, 3)
	c.restartNode(c.Nodes[0], true)
	c.load.WaitForWrites(600)
	c.switchNodes(c.Nodes, true)
	_, err := c.RunCommand("upgrade", "finalize")
	require.NoError(t, err)
	testcluster.WaitUntil(t, func() error {
		var report fsck.Report
		response, err := c.Nodes[0].Call(t.Context(), http.MethodGet, "/v1/fsck", nil)
		if err != nil {
			return err
		}
		require.NoError(t, json.Unmarshal(response.Body, &report))
		require.Empty(t, report.Problems[string(fsck.DivergedReplicas)])
		omitted := slices.Concat(report.Problems[string(fsck.UncomparedReplicas)].Examples,
			report.Problems[string(fsck.UnreachableNodes)].Examples)
		return testcluster.Checkf(len(omitted) == 0, "the comparison is incomplete: %v", omitted)
	})
	c.load.Verify()
}
