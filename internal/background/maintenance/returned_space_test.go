package maintenance_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
)

func TestConfinedContentMovesOnceItFitsAnotherZone(t *testing.T) {
	assignZone := func(config *node.Config) {
		if config.Zone = "a"; config.Host == "host-2" {
			config.Zone = "b"
		}
	}
	runWithSpace(t, 3, nil, func(t *testing.T, c *spaceCluster) {
		c.setFreeBytes(22<<20, 2) // over 2%, so the node stays a destination
		fingerprint := c.saveRandomFiles(1, 23<<20)[0]
		time.Sleep(30 * time.Second)
		twoReplicas := core.NewReplicaScheme(2)
		require.ElementsMatch(t, []int{0, 1}, c.waitForScheme(twoReplicas, fingerprint))
		c.setFreeBytes(30<<20, 2)
		c.WaitUntil(func() error {
			if !slices.Contains(c.waitForScheme(twoReplicas, fingerprint), 2) {
				return errors.New("zone b has no replica")
			}
			return nil
		})
	}, assignZone)
}

func TestEncodingFallsBackToACodeThatFitsTheExactSize(t *testing.T) {
	runWithSpace(t, 8, nil, func(_ *testing.T, c *spaceCluster) {
		// The class is 4 MiB, for which six hosts have the space of rs(4,2). The fragments need 1,475 KiB.
		c.setFreeBytes(2100<<10, 2, 3, 4)
		c.setFreeBytes(1200<<10, 5, 6, 7)
		c.waitForScheme(core.Scheme{DataCount: 3, ParityCount: 2}, c.saveRandomFiles(1, 5900<<10)...)
	})
}
