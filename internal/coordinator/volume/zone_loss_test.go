package volume_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// With one of three zones down, exactly the k fragments of a read remain.
func TestDuplicateRebuildsOneFragmentWhileAZoneIsDown(t *testing.T) {
	const hostCount, zoneCount = 9, 3
	for _, test := range []struct {
		downTime time.Duration // of silent hosts, or of dead ones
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

			link, start := newLink("new", data), time.Now()
			link.Claimant = "new"
			if test.hasBody {
				c.putFile(0, "new", data)
			} else {
				_, err := c.getVolume(0).Link(t.Context(), link)
				require.NoError(t, err)
			}
			require.Less(t, time.Since(start), 5*time.Second)
			repaired := c.lookUpEntry(data)
			require.Empty(t, repaired.Replicas)
			require.NotEmpty(t, core.SubtractLocations(repaired.Encoding.Fragments, original))

			for position := zoneCount - 1; position < hostCount; position += zoneCount {
				c.Network.Resume(c.Addresses[position])
			}
			c.waitForConvergence()
			c.requireContent(1, "new", data)
		})
	}
}
