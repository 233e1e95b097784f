package content

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/probe"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

func TestProbeWaits(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.preferSecondNode()
		content := c.saveData(c.generateData(smallSize))
		requireProbe := func(requiredHostCount int, duration time.Duration, expected ...core.Presence) {
			t.Helper()
			start := time.Now()
			require.Equal(t, expected, c.nodes[2].Probe(t.Context(), content, requiredHostCount))
			require.Equal(t, duration, time.Since(start))
		}
		requireProbe(2, 0, core.Present, core.Present)
		c.network.SetBlocked(c.nodes[2].address, c.nodes[1].address, true)
		start := time.Now()
		require.Equal(t, []core.Presence{core.Present, core.Unknown}, c.nodes[2].Probe(t.Context(), content, 2))
		require.WithinRange(t, time.Now(), start.Add(100*time.Millisecond), start.Add(120*time.Millisecond))
		requireProbe(2, rpc.SuspicionDelay, core.Present, core.Unknown)
		requireProbe(1, 0, core.Present, core.Unknown)

		c.deleteContent(core.Content{Fingerprint: content.Fingerprint, Replicas: content.Replicas[:1]})
		time.AfterFunc(time.Minute-time.Millisecond, c.network.Heal)
		requireProbe(2, time.Minute, core.Missing, core.Present)

		c.network.Detach(c.nodes[1].address)
		requireProbe(2, 0, core.Missing, core.Unknown)
		c.UpdateMembers(func(_ int, member *core.Member) { member.Address = c.nodes[0].address })
		requireProbe(2, 0, core.Missing, core.Unknown)
	})
}

func TestProbeWaitsForAHostThatHasMissedOneProbe(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, c *testCluster) {
		content := c.saveData(c.generateData(smallSize))
		c.network.SetBlocked(c.nodes[0].address, c.nodes[1].address, true)
		time.AfterFunc(time.Millisecond, c.network.Heal)
		start := time.Now()
		require.Equal(t, []core.Presence{core.Present, core.Present}, c.nodes[0].Probe(t.Context(), content, 2))
		require.Equal(t, probe.ProbeRetryInterval, time.Since(start))
	})
}

func TestProbeDoesNotShareEarlierAnswer(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, c *testCluster) {
		content := c.saveData(c.generateData(smallSize))
		c.network.SetFaults(rpctest.Faults{MinDelay: 10 * time.Millisecond, MaxDelay: 10 * time.Millisecond})
		earlier := make(chan []core.Presence, 1)
		go func() { earlier <- c.nodes[0].Probe(t.Context(), content, 2) }()
		time.Sleep(15 * time.Millisecond) // the answer is in flight
		require.NoError(t, c.nodes[1].Store.Delete([]blob.Key{
			{Fingerprint: content.Fingerprint, ID: content.Replicas[1].Blob},
		}))
		require.Equal(t, []core.Presence{core.Present, core.Missing}, c.nodes[0].Probe(t.Context(), content, 2))
		require.Equal(t, []core.Presence{core.Present, core.Present}, <-earlier)
	})
}
