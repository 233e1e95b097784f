package content

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

// runWithThreeReplicas stores a replica on each node, in their order. Node 0 probes, and shares a zone with node 1.
func runWithThreeReplicas(t *testing.T, test func(*testing.T, *testCluster, core.Content, probeAssertion)) {
	t.Helper()
	runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
		content := c.saveData(c.generateData(smallSize))
		third, _, err := c.nodes[0].Replicate(t.Context(), content, content.Replicas)
		require.NoError(t, err)
		content.Replicas = append(content.Replicas, third)
		slices.SortFunc(content.Replicas, func(a, b core.Location) int { return int(a.Node) - int(b.Node) })
		c.updateMembers(func(index int, member *core.Member) { member.Zone = []string{"a", "a", "b"}[index] })
		test(t, c, content, func(duration time.Duration, expected ...core.Presence) {
			t.Helper()
			start := time.Now()
			require.Equal(t, expected, c.nodes[0].ProbeNearest(t.Context(), content))
			require.Equal(t, duration, time.Since(start))
		})
	})
}

// probeAssertion checks the answers of ProbeNearest and its duration on the simulated clock.
type probeAssertion func(duration time.Duration, expected ...core.Presence)

func TestProbeNearestAsksThirdHostOnlyAfterAFailure(t *testing.T) {
	runWithThreeReplicas(t, func(t *testing.T, c *testCluster, content core.Content, requireProbe probeAssertion) {
		c.network.Pause(c.nodes[2].address)
		requireProbe(0, core.Present, core.Present, core.Unknown)
		synctest.Wait()
		require.Empty(t, c.nodes[0].prober.queues, "a probe of the paused host would keep its sender running")
		c.network.Resume(c.nodes[2].address)

		c.deleteContent(core.Content{Fingerprint: content.Fingerprint, Replicas: content.Replicas[1:2]})
		presence := c.nodes[0].ProbeNearest(t.Context(), content)
		require.Equal(t, []core.Presence{core.Present, core.Present}, slices.Delete(presence, 1, 2))
	})
}

func TestProbeNearestWaitsOnceForAPausedHost(t *testing.T) {
	runWithThreeReplicas(t, func(t *testing.T, c *testCluster, _ core.Content, requireProbe probeAssertion) {
		c.network.Pause(c.nodes[1].address)
		requireProbe(minProbeHedgeDelay, core.Present, core.Unknown, core.Present)
		requireProbe(0, core.Present, core.Unknown, core.Present)
	})
}
