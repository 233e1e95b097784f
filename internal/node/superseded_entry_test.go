package node_test

import (
	"errors"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// A host that has joined the lost side rejoins the survivors between the lookup of a save and its link.
func TestEntryOfTheLostSideIsNotLinked(t *testing.T) {
	const content = "stored on the lost side"
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3, func(config *node.Config) {
			config.Maintenance.ReclaimDelay = time.Hour // so that no floor fences the link
		})
		for range 3 {
			cluster.AddDisk(vfs.NewCrashableMem())
		}
		partitionCluster(cluster, 1)
		require.NoError(t, errors.Join(cluster.StartNode(3), cluster.StartNode(4), cluster.StartNode(5)))
		time.Sleep(5 * time.Minute)
		for _, member := range cluster.Nodes[1:3] {
			require.NoError(t, member.DrainMember(t.Context(), member.ID()))
		}
		time.Sleep(2 * time.Minute)
		survivor, joined := cluster.Nodes[0], cluster.Nodes[3]
		_, err := survivor.ForceRecovery(t.Context(), stopNodes(cluster, 1, 2))
		require.NoError(t, err)

		newRequest := func(path core.Path) volume.PutRequest {
			return volume.PutRequest{
				Target: volume.Target{Path: path}, Body: strings.NewReader(content), Size: int64(len(content)),
			}
		}
		_, err = joined.Volume.Put(t.Context(), newRequest("lost"))
		require.NoError(t, err)
		request := newRequest("real")
		request.GetMD5 = sync.OnceValue(func() core.MD5 {
			cluster.Network.Heal()
			assert.Eventually(t, func() bool {
				_, err := joined.Volume.Stat(t.Context(), "lost")
				return errors.Is(err, core.ErrNotFound)
			}, time.Minute, time.Second, "the node rejoins the survivors")
			return core.MD5{1}
		})
		_, err = joined.Volume.Put(t.Context(), request)
		require.NoError(t, err)

		_, body, err := survivor.Volume.Get(t.Context(), "real", func(file core.File) (volume.Range, error) {
			return volume.Range{Length: file.Size}, nil
		})
		require.NoError(t, err)
		defer body.Close()
		actual, err := io.ReadAll(body)
		require.NoError(t, err)
		require.Equal(t, content, string(actual))
	})
}
