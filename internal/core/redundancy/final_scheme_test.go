package redundancy

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestThreeReplicasAreFinalUnlessACodeCertainlyFits(t *testing.T) {
	buildTopology := func(freeBytes int64) *Topology {
		members := make([]core.Member, largeClusterHostCount)
		for index := range members {
			members[index] = core.Member{
				ID: core.NodeID(index + 1), Host: fmt.Sprint(index), CapacityBytes: 300 << 20, FreeBytes: freeBytes,
			}
		}
		return NewTopology(members, 1<<20)
	}
	// The fragments of rs(4,2) have 11.75 MiB, and those of the smallest content of the class 8 MiB.
	class := Class{Scheme: core.NewReplicaScheme(3), StoredSize: RoundSize(47 << 20)}
	require.True(t, buildTopology(10<<20).IsFinal(class))
	require.False(t, buildTopology(14<<20).IsFinal(class))
}
