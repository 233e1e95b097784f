package volume_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func readFastClock() time.Time { return time.Now().Add(25 * time.Hour) }

// startFastNode returns two nodes of a cluster, once the second has learned the time of the majority.
func startFastNode(t *testing.T) (correct, fast *node.Node) {
	nodeCount := 0
	nodes := nodetest.Start(t, 3, func(config *node.Config) {
		if nodeCount++; nodeCount == 3 {
			config.Clock = readFastClock
		}
	}).Nodes
	time.Sleep(15 * time.Second)
	return nodes[0], nodes[2]
}

func TestFastCoordinatorAcceptsAnUnexpiredKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		correct, fast := startFastNode(t)
		request := volume.PutRequest{Body: strings.NewReader("")}
		request.Path = "file"
		request.Idempotency = volume.Idempotency{Key: "key", Expires: core.NewTimestamp(time.Now().Add(time.Minute))}
		first, err := correct.Volume.Put(t.Context(), request)
		require.NoError(t, err)
		repeated, err := fast.Volume.Put(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, first.File.Ref, repeated.File.Ref)
		time.Sleep(2 * time.Minute)
		_, err = fast.Volume.Put(t.Context(), request)
		require.ErrorIs(t, err, core.ErrKeyExpired)
	})
}

func TestFastCoordinatorClockExtendsNoLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, fast := startFastNode(t)
		request := volume.PutRequest{Body: strings.NewReader("")}
		request.Path, request.Lifetime = core.HiddenPrefix+"lease", time.Hour
		saved, err := fast.Volume.Put(t.Context(), request)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().Add(time.Hour), saved.File.Attributes.Expires.Time(), time.Second)

		request.Path, request.Lifetime, request.Attributes = core.HiddenPrefix+"part", 0, saved.File.Attributes
		inheriting, err := fast.Volume.Put(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, saved.File.Attributes.Expires, inheriting.File.Attributes.Expires)
	})
}
