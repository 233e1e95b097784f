package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Both surveys of one status request can miss the leader of a shard that splits twice.
func TestSecondSurveyKeepsTheResultsOfEarlierProbes(t *testing.T) {
	probes := leaderProbes{1: true, 2: false}
	hasNewLeader := (&Handler{}).probeLeaders(t.Context(), []shard.Descriptor{{ID: 1}, {ID: 2}}, probes)
	require.False(t, hasNewLeader)
	require.Equal(t, leaderProbes{1: true, 2: false}, probes)
}
