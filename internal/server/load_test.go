//go:build linux

package server

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestStatusNamesTheHostThatSlowSavesWaitFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pause = 80 * time.Millisecond
		cluster := nodetest.Start(t, 4, nodetest.WithVersion(core.Version4))
		time.Sleep(time.Minute)
		client := newCaller(t, cluster.Nodes[0], cluster.RootToken, slog.DiscardHandler)
		fetchStatus := func() (status schema.Status) {
			require.NoError(t, json.Unmarshal([]byte(client.requireSuccess("GET /v1/status", "")), &status))
			return status
		}
		require.Nil(t, fetchStatus().Load)
		cluster.RaiseVersion()
		time.Sleep(time.Minute) // The shards get their fourth voters.
		entry := cluster.Nodes[0].Mirror.GetDirectoryEntry(shard.Namespace, "")
		hotIndex := slices.IndexFunc(cluster.Nodes, func(member *node.Node) bool { return member.ID() == entry.Leader })
		client = newCaller(t, cluster.Nodes[(hotIndex+1)%4], cluster.RootToken, slog.DiscardHandler)

		for index := range 100 { // An empty file needs only the namespace.
			cluster.Network.Pause(cluster.Addresses[hotIndex])
			time.AfterFunc(pause, func() { cluster.Network.Resume(cluster.Addresses[hotIndex]) })
			client.requireSuccess(fmt.Sprint("PUT /v1/files/", index), "")
			time.Sleep(250*time.Millisecond - pause)
		}
		status := fetchStatus()
		require.InEpsilon(t, 4, status.Load.SlowWrites.PerSecond, 0.1)
		require.Equal(t, "link", status.Load.SlowWrites.Steps[0].Name)
		require.InEpsilon(t, pause.Seconds(), status.Load.SlowWrites.Steps[0].MeanSeconds, 0.1)
		require.Equal(t, entry.Leader.String(), status.Load.HottestNodes[0])
		require.InEpsilon(t, 1, status.Nodes[hotIndex].Load.AwaitedFraction, 0.01)
		require.InEpsilon(t, 4, status.Nodes[(hotIndex+1)%4].Load.Requests.PerSecond, 0.1)
		require.Equal(t, []string{entry.Descriptor.ID.String()}, status.Load.HottestShards)
		require.InEpsilon(t, 4, status.Shards[1].Load.Writes.PerSecond, 0.1)
		require.InEpsilon(t, 4, status.Shards[1].Load.Queueing.PerSecond, 0.1)

		for _, member := range cluster.Nodes {
			if survey := member.Control.GetHeartbeatSurvey(); survey != nil {
				require.Nil(t, survey.Reports[0].Load, "a heartbeat has no load")
			}
		}
		time.Sleep(20 * time.Second)
		require.Empty(t, fetchStatus().Load.HottestNodes)
	})
}
