package volume_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func delayBlobReads(config *node.Config, delay time.Duration, isSlow func() bool) {
	config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isSlow() && op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/blobs/") {
			time.Sleep(delay)
		}
		return nil
	}))
}

// runWithSlowReplicas stores data, and calls test while each read of a blob takes readDelay. coordinator has no replica.
func runWithSlowReplicas(
	t *testing.T, data []byte, isCorrupt bool, readDelay time.Duration, test func(c testCluster, coordinator int),
	options ...nodetest.Option,
) {
	var isSlow atomic.Bool
	runCluster(t, func(c testCluster) {
		c.putFile(0, "old", data)
		holders, others := c.splitByReplica(data)
		if isCorrupt {
			c.corruptReplicas(data, holders)
		}
		isSlow.Store(true)
		defer isSlow.Store(false)
		test(c, others[0])
	}, append(options, disableScrubber, func(config *node.Config) { delayBlobReads(config, readDelay, isSlow.Load) })...)
}

func TestUnfinishedVerificationConfirmsNothing(t *testing.T) {
	data := generateData(4<<20 + 1000)
	linkContent := func(c testCluster, coordinator int, claimant string) error {
		link := newLink("new", data)
		link.CanUpload, link.Claimant = true, claimant
		_, err := c.getVolume(coordinator).Link(c.Context(), link)
		return err
	}
	for name, check := range map[string]func(c testCluster, coordinator int){
		"link": func(c testCluster, coordinator int) {
			require.ErrorIs(c, linkContent(c, coordinator, ""), volume.ErrUnconfirmed)
		},
		"link with a claimant": func(c testCluster, coordinator int) {
			require.ErrorIs(c, linkContent(c, coordinator, "new"), volume.ErrUnconfirmed)
		},
		"VerifyContent": func(c testCluster, coordinator int) {
			require.ErrorIs(c, c.getVolume(coordinator).VerifyContent(c.Context(), sha256.Sum256(data)), core.ErrUnavailable)
		},
	} {
		t.Run(name, func(t *testing.T) { runWithSlowReplicas(t, data, true, 5*time.Second, check) })
	}
}

func TestOneVerifiedReplicaConfirmsContentBesideASlowOne(t *testing.T) {
	var slowHost atomic.Value
	runCluster(t, func(c testCluster) {
		data := generateData(4<<20 + 1000)
		c.putFile(0, "old", data)
		holders, others := c.splitByReplica(data)
		slowHost.Store(fmt.Sprint("host-", holders[0]))
		defer slowHost.Store("")
		require.NoError(c, c.getVolume(others[0]).VerifyContent(c.Context(), sha256.Sum256(data)))
	}, disableScrubber, func(config *node.Config) {
		delayBlobReads(config, 5*time.Second, func() bool { return slowHost.Load() == config.Host })
	})
}

func TestLinkWaitsForAVerificationUpToItsLimit(t *testing.T) {
	data := generateData(24 << 20) // takes 24 s
	for limit, expected := range map[time.Duration]error{20 * time.Second: volume.ErrUnconfirmed, 30 * time.Second: nil} {
		runWithSlowReplicas(t, data, false, 500*time.Millisecond, func(c testCluster, coordinator int) {
			link := newLink("new", data)
			link.CanUpload, link.MaxVerificationWait = true, limit
			_, err := c.getVolume(coordinator).Link(c.Context(), link)
			require.ErrorIs(c, err, expected)
		})
	}
}

func TestSaveByHashWaitsForALongVerification(t *testing.T) {
	data := generateData(24 << 20)
	runWithSlowReplicas(t, data, false, 500*time.Millisecond, func(c testCluster, coordinator int) {
		link := newLink("new", data)
		link.Claimant = "new"
		start := time.Now()
		result, err := c.getVolume(coordinator).Link(c.Context(), link)
		require.NoError(c, err)
		require.True(c, result.Deduplicated)
		require.Greater(c, time.Since(start), 20*time.Second, "the link must follow the verification")
		require.Less(c, time.Since(start), 40*time.Second, "the link must need only one verification")
	})
}
