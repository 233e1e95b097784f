package volume_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// With one of three zones down, exactly the k fragments of a read remain.
func TestDuplicateRebuildsOneFragmentWhileAZoneIsDown(t *testing.T) {
	const hostCount, zoneCount = 9, 3
	for _, downTime := range []time.Duration{time.Second, 2 * time.Minute} { // silent hosts, and dead ones
		synctest.Test(t, func(t *testing.T) {
			c := testCluster{t, nodetest.Start(t, hostCount, func(config *node.Config) {
				var number int
				_, _ = fmt.Sscan(strings.TrimPrefix(config.Host, "host-"), &number)
				config.Zone, config.DeadTimeout = fmt.Sprint("zone-", number%zoneCount), 20*time.Second
			})}
			data := generateData(2 << 20)
			lookUpEntry := func() index.Entry {
				entry, err := index.NewClient(c.Nodes[0].Router).Lookup(t.Context(), sha256.Sum256(data))
				require.NoError(t, err)
				return entry
			}
			c.putFile(0, "old", data)
			time.Sleep(2 * time.Minute)
			c.waitForConvergence()
			original := lookUpEntry().Encoding.Fragments
			for position := zoneCount - 1; position < hostCount; position += zoneCount {
				c.Network.Pause(c.Addresses[position])
			}
			time.Sleep(downTime)

			link, start := newLink("new", data), time.Now()
			link.Claimant = "new"
			_, err := c.getVolume(0).Link(t.Context(), link)
			require.NoError(t, err)
			require.Less(t, time.Since(start), 5*time.Second)
			repaired := lookUpEntry()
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
