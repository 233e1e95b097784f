package volume_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/testsupport/knownbug"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestSlowCoordinatorClockShortensNoLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slowClock, nodeCount := func() time.Time { return time.Now().Add(-25 * time.Hour) }, 0
		slow := nodetest.Start(t, 3, func(config *node.Config) {
			if nodeCount++; nodeCount == 3 {
				config.Clock = slowClock
			}
		}).Nodes[2]
		request := volume.PutRequest{Body: strings.NewReader("")}
		request.Path, request.Lifetime = core.HiddenPrefix+"lease", time.Hour
		saved, err := slow.Volume.Put(t.Context(), request)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().Add(time.Hour), saved.File.Attributes.Expires.Time(), time.Minute)
		time.Sleep(10 * time.Second)
		stored, err := slow.Volume.Stat(t.Context(), request.Path)
		require.NoError(t, err)
		require.Equal(t, saved.File.Attributes.Expires, stored.Attributes.Expires)
	})
}

func TestSlowCoordinatorRefusesAnExpiredKey(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		nodeCount := 0
		slow := nodetest.Start(t, 3, func(config *node.Config) {
			if nodeCount++; nodeCount == 3 {
				config.Clock = func() time.Time { return time.Now().Add(-10 * time.Minute) }
			}
		}).Nodes[2]
		request := volume.PutRequest{Body: strings.NewReader("")}
		request.Path = "file"
		request.Idempotency = volume.Idempotency{Key: "first", Expires: core.NewTimestamp(time.Now().Add(time.Minute))}
		_, err := slow.Volume.Put(t.Context(), request)
		require.NoError(t, err)
		request.Idempotency = volume.Idempotency{Key: "second", Expires: core.NewTimestamp(time.Now().Add(-time.Second))}
		if _, err = slow.Volume.Put(t.Context(), request); err == nil {
			violation = errors.New("a key that expired a second ago was accepted")
		} else {
			require.ErrorIs(t, err, core.ErrKeyExpired)
		}
	})
	knownbug.Expect(t, violation)
}

func TestSlowCoordinatorRecordsEveryNeededRead(t *testing.T) {
	const clockLag = 50 * time.Minute
	synctest.Test(t, func(t *testing.T) {
		var isSlow atomic.Bool
		nodeCount := 0
		slow := nodetest.Start(t, 3, func(config *node.Config) {
			if nodeCount++; nodeCount == 3 {
				config.Clock = func() time.Time {
					if isSlow.Load() {
						return time.Now().Add(-clockLag)
					}
					return time.Now()
				}
			}
		}).Nodes[2]
		rule := core.Policy{Prefix: "cache/", MaxAge: time.Hour, IsSinceRead: true}
		require.NoError(t, slow.Control.UpdatePolicy(t.Context(), control.RetentionPart, rule))
		request := volume.PutRequest{Body: strings.NewReader("")}
		request.Path = "cache/file"
		saved, err := slow.Volume.Put(t.Context(), request)
		require.NoError(t, err)
		time.Sleep(15 * time.Second) // The node learns of the rule.
		isSlow.Store(true)
		saved.File.Modified = core.NewTimestamp(time.Now().Add(-clockLag))
		require.NoError(t, slow.Volume.RecordRead(t.Context(), saved.File))
		time.Sleep(5 * time.Second)
		stored, err := slow.Volume.Stat(volume.KeepLastRead(t.Context()), request.Path)
		require.NoError(t, err)
		require.NotZero(t, stored.LastRead, "the read of a file in the second half of its life was not recorded")
	})
}
