package volume_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// saveDuplicate saves data at the path "new" within 5 s, by its hash unless hasBody.
func (c testCluster) saveDuplicate(data []byte, hasBody bool) {
	c.Helper()
	link, start := newLink("new", data), time.Now()
	link.Claimant = "new"
	if hasBody {
		c.putFile(0, "new", data)
	} else {
		_, err := c.getVolume(0).Link(c.Context(), link)
		require.NoError(c, err)
	}
	require.Less(c, time.Since(start), 5*time.Second)
}

// With one of three zones down, exactly the k fragments of a read remain. A rebuilt fragment would take the position of an
// absent one, and the content would then depend on the zone of its host.
func TestDuplicateAddsOneReplicaWhileAZoneIsDown(t *testing.T) {
	const hostCount, zoneCount = 9, 3
	for _, test := range []struct {
		downTime time.Duration // of hosts that are recorded as alive, or as suspect
		hasBody  bool
	}{{time.Second, false}, {2 * time.Minute, false}, {time.Second, true}} {
		synctest.Test(t, func(t *testing.T) {
			c := testCluster{t, nodetest.Start(t, hostCount, assignThreeZones, func(config *node.Config) {
				config.DeadTimeout = 20 * time.Second
			})}
			data := generateData(2 << 20)
			c.putFile(0, "old", data)
			time.Sleep(2 * time.Minute)
			c.waitForConvergence()
			original := c.lookUpEntry(data).Encoding.Fragments
			for position := zoneCount - 1; position < hostCount; position += zoneCount {
				c.Network.Pause(c.Addresses[position])
			}
			time.Sleep(test.downTime)

			c.saveDuplicate(data, test.hasBody)
			c.putFile(0, "uncoded", generateData(1<<20))
			time.Sleep(time.Minute)
			repaired := c.lookUpEntry(data)
			require.Len(t, repaired.Replicas, 1)
			require.Equal(t, original, repaired.Encoding.Fragments)
			for position, n := range c.Nodes {
				isPaused := position%zoneCount == zoneCount-1
				require.True(t, isPaused || !n.Repairer.HasFailingRepairs(), "node %d", position)
			}

			for position := zoneCount - 1; position < hostCount; position += zoneCount {
				c.Network.Resume(c.Addresses[position])
			}
			c.waitForConvergence()
			require.Empty(t, c.lookUpEntry(data).Replicas)
			c.requireContent(1, "new", data)
		})
	}
}

func TestDuplicateRebuildsOneFragmentWhileTwoHostsAreDown(t *testing.T) {
	for _, hasBody := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := testCluster{t, nodetest.Start(t, 9)}
			data := generateData(2 << 20)
			c.putFile(0, "old", data)
			time.Sleep(2 * time.Minute)
			c.waitForConvergence()
			original := c.lookUpEntry(data).Encoding.Fragments
			var paused []string
			for position := 1; len(paused) < 2; position++ {
				if slices.Contains(core.ListNodes(original), c.Nodes[position].Endpoint.Self()) {
					c.Network.Pause(c.Addresses[position])
					paused = append(paused, c.Addresses[position])
				}
			}
			time.Sleep(time.Second)

			c.saveDuplicate(data, hasBody)
			repaired := c.lookUpEntry(data)
			require.Empty(t, repaired.Replicas)
			require.NotEmpty(t, core.SubtractLocations(repaired.Encoding.Fragments, original))

			for _, address := range paused {
				c.Network.Resume(address)
			}
			c.waitForConvergence()
			c.requireContent(1, "new", data)
		})
	}
}
