package quota_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func saveBytes(t *testing.T, through *node.Node, path string, size int) error {
	request := volume.PutRequest{Body: strings.NewReader(strings.Repeat("x", size)), Size: core.UnknownSize}
	request.Path = core.Path(path)
	_, err := through.Volume.Put(t.Context(), request)
	return err
}

func setQuota(t *testing.T, through *node.Node, prefix core.Path, byteCount int64) {
	require.NoError(t, through.Control.UpdatePolicy(t.Context(), control.QuotaPart, core.Policy{
		Prefix: prefix, QuotaBytes: byteCount,
	}))
}

func TestOneNodeEnforcesNestedQuotasExactly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := nodetest.Start(t, 3).Nodes
		require.NoError(t, saveBytes(t, nodes[1], "team/old", 60))
		setQuota(t, nodes[0], "team/", 100)
		setQuota(t, nodes[0], "team/logs/", 10)
		require.ErrorIs(t, saveBytes(t, nodes[0], "team/new", 41), core.ErrQuotaExceeded)
		require.ErrorIs(t, saveBytes(t, nodes[0], "team/logs/a", 11), core.ErrQuotaExceeded)
		require.NoError(t, saveBytes(t, nodes[0], "team/new", 40))
		require.ErrorContains(t, saveBytes(t, nodes[0], "team/logs/a", 1),
			`prefix "team/" holds 100 of at most 100 bytes`)

		require.NoError(t, saveBytes(t, nodes[0], "other", 500))
		require.NoError(t, saveBytes(t, nodes[0], "team/new", 30))
		require.NoError(t, saveBytes(t, nodes[0], "team/new", 40))
		require.NoError(t, nodes[2].Volume.Delete(t.Context(), volume.DeleteRequest{Path: "team/old"}))

		var acceptedCount atomic.Int64
		var saves sync.WaitGroup
		for index := range 20 {
			saves.Go(func() {
				if saveBytes(t, nodes[0], fmt.Sprint("team/", index), 10) == nil {
					acceptedCount.Add(1)
				}
			})
		}
		saves.Wait()
		require.EqualValues(t, 6, acceptedCount.Load())

		setQuota(t, nodes[0], "team/", 0)
		require.NoError(t, saveBytes(t, nodes[0], "team/large", 500))
	})
}

func TestOvershootIsWithinTwoSecondsOfOtherNodesSaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quotaBytes, savesPerSecond = 100, 10
		nodes := nodetest.Start(t, 3).Nodes
		setQuota(t, nodes[0], "team/", quotaBytes)
		var savedBytes atomic.Int64
		var writers sync.WaitGroup
		for _, through := range nodes {
			writers.Go(func() {
				for index := 0; index < quotaBytes && core.Sleep(t.Context(), time.Second/savesPerSecond); index++ {
					err := saveBytes(t, through, fmt.Sprint("team/", through.ID(), "/", index), 1)
					if errors.Is(err, core.ErrQuotaExceeded) || !assert.NoError(t, err) {
						return
					}
					savedBytes.Add(1)
				}
			})
		}
		writers.Wait()
		require.GreaterOrEqual(t, int(savedBytes.Load()), quotaBytes)
		require.LessOrEqual(t, int(savedBytes.Load()), quotaBytes+2*savesPerSecond*(len(nodes)-1))
	})
}
