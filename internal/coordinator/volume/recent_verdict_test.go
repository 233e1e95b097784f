package volume_test

import (
	"context"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

const headTimeout = 15 * time.Second

// registryChecks are the calls for the HEAD of a blob that is in its repository, and of one that is new to it.
var registryChecks = map[string]func(c testCluster, coordinator int, data []byte) error{
	"VerifyContent": func(c testCluster, coordinator int, data []byte) error {
		ctx, cancel := context.WithTimeout(c.Context(), headTimeout)
		defer cancel()
		return c.getVolume(coordinator).VerifyContent(ctx, sha256.Sum256(data))
	},
	"Link": func(c testCluster, coordinator int, data []byte) error {
		link := newLink("new", data)
		link.CanUpload, link.MaxVerificationWait = true, headTimeout
		_, err := c.getVolume(coordinator).Link(c.Context(), link)
		return err
	},
}

// runAfterSlowVerification calls test 10 s after the end of a verification of about 35 s, whose caller has timed out.
func runAfterSlowVerification(t *testing.T, data []byte, test func(c testCluster, coordinator int)) {
	runWithSlowReplicas(t, data, false, 500*time.Millisecond, func(c testCluster, coordinator int) {
		require.Error(c, registryChecks["VerifyContent"](c, coordinator, data))
		time.Sleep(30 * time.Second)
		test(c, coordinator)
	}, useSmallBlocks)
}

func TestSlowVerificationConfirmsLaterRegistryChecks(t *testing.T) {
	data := generateData(2<<20 + 1000)
	for name, check := range registryChecks {
		t.Run(name, func(t *testing.T) {
			runAfterSlowVerification(t, data, func(c testCluster, coordinator int) {
				for range 4 {
					require.NoError(c, check(c, coordinator, data))
					time.Sleep(25 * time.Second)
				}
				time.Sleep(time.Minute)
				require.Error(c, check(c, coordinator, data), "the verdict must expire")
			})
		})
	}
}

func TestUseOfARecentVerdictRepeatsTheVerification(t *testing.T) {
	data := generateData(2<<20 + 1000)
	runAfterSlowVerification(t, data, func(c testCluster, coordinator int) {
		holders, _ := c.splitByReplica(data)
		c.corruptReplicas(data, holders)
		_ = registryChecks["VerifyContent"](c, coordinator, data) // ends before the damaged block is read
		time.Sleep(25 * time.Second)
		require.ErrorIs(c, registryChecks["VerifyContent"](c, coordinator, data), core.ErrContentMissing)
	})
}

func TestRecentVerdictConfirmsNoOtherSave(t *testing.T) {
	data := generateData(2<<20 + 1000)
	runAfterSlowVerification(t, data, func(c testCluster, coordinator int) {
		link := newLink("new", data)
		link.CanUpload = true
		_, err := c.getVolume(coordinator).Link(c.Context(), link)
		require.ErrorIs(c, err, volume.ErrUnconfirmed)
	})
	runAfterSlowVerification(t, data, func(c testCluster, coordinator int) {
		require.False(c, c.putFile(coordinator, "new", data).Deduplicated)
	})
}
