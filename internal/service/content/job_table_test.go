package content

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

func TestSecondCallerTakesOverAnEncoding(t *testing.T) {
	for _, event := range []string{"kill", "pause"} {
		runWithCluster(t, 10, func(t *testing.T, c *testCluster) {
			c.preferSecondNode()
			content, targets := c.saveData(c.generateData(largeSize)), listTargets(testScheme)
			c.getEncoder(content).Pacers.Encodings.Policy = newFixedPolicy(largeSize / 3)
			c.network.SetFaults(rpctest.Faults{MinDelay: 300 * time.Millisecond, MaxDelay: 301 * time.Millisecond})
			go func() { _, _, _ = c.nodes[8].Encode(t.Context(), content, testScheme, targets) }()
			time.Sleep(2 * time.Second)
			hostFaults[event](c, c.nodes[8])
			time.Sleep(3 * time.Second)

			otherTargets := append([]core.NodeID{10}, targets[1:]...)
			encoding, _, err := c.nodes[9].Encode(t.Context(), content, testScheme, otherTargets)
			require.NoError(t, err)
			require.Equal(t, targets[0], encoding.Fragments[0].Node)
			c.network.SetFaults(rpctest.Faults{})
			content.Replicas, content.Encoding = nil, &encoding
			require.NoError(t, c.nodes[9].verifyRead(content))
			time.Sleep(blobrpc.IdleTimeout)
		})
	}
}
