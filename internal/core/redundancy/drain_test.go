package redundancy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestDiskDrainLeavesAZoneWithoutAnotherHost(t *testing.T) {
	probed := NewProbeResult(core.Content{Replicas: listLocations(1, 3)}, confirmAll)
	plan := NewTopology(listMembers(2, 1), blockSize).PlanStep(probed, core.NewReplicaScheme(2), 3)
	require.Equal(t, "copy keep=[1] excluded=[3]", formatPlan(plan))
}
