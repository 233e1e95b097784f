package admin_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

func (f *fixture) checkStop(ids ...core.NodeID) schema.StopCheck {
	f.t.Helper()
	query := url.Values{}
	for _, id := range ids {
		query.Add("node", id.String())
	}
	return fetchJSON[schema.StopCheck](f, "GET /v1/nodes/ok-to-stop?"+query.Encode())
}

func (f *fixture) listNodeIDs() (ids []core.NodeID) {
	for _, running := range f.Nodes {
		ids = append(ids, running.ID())
	}
	return ids
}

func (f *fixture) locateContent(content string) core.Content {
	stored, _, err := f.Nodes[0].LocateContent(f.t.Context(), sha256.Sum256([]byte(content)))
	require.NoError(f.t, err)
	return stored
}

func TestStopCheckCountsVotersThatAreDown(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		f.saveSamples()
		f.waitForConvergence()
		ids := f.listNodeIDs()
		require.True(t, f.checkStop(ids[1]).IsOK)
		require.NotEmpty(t, f.checkStop(ids[1], ids[2]).UnavailableShards)

		f.StopNode(2)
		refused := f.checkStop(ids[1])
		require.False(t, refused.IsOK)
		require.NotEmpty(t, refused.UnavailableShards)
		require.Len(t, refused.ImpairedHosts, 1)
		require.True(t, f.checkStop(ids[2]).IsOK, "a host that is down can stop")

		f.requireCode(http.StatusBadRequest, "GET /v1/nodes/ok-to-stop")
		f.requireCode(http.StatusNotFound, "GET /v1/nodes/ok-to-stop?node="+core.NodeID(1).String())
	}, shortenTimeouts)
}

func TestStopCheckWaitsForTheFinalScheme(t *testing.T) {
	runWithSamples(t, func(t *testing.T, f *fixture) {
		f.WaitForBalancedLeaders()
		f.saveFile("new", "new")
		time.Sleep(1500 * time.Millisecond)
		// This leaves the state of a save whose third host has failed.
		change := index.Relisting{Expected: f.locateContent("new"), IsFinal: true, Epoch: f.Nodes[0].Endpoint.Epochs().Now()}
		replicas := change.Expected.Replicas[:2]
		change.Content.Replicas = replicas
		require.NoError(t, index.NewClient(f.Nodes[0].Router).Relist(t.Context(), change))
		require.True(t, f.checkStop(replicas[0].Node).IsOK)
		refused := f.checkStop(replicas[0].Node, replicas[1].Node)
		require.False(t, refused.IsOK)
		require.Equal(t, []string{fmt.Sprintf("%x", sha256.Sum256([]byte("new")))}, refused.UnreadableContent)
		f.waitForConvergence()
		require.True(t, f.checkStop(replicas[0].Node, replicas[1].Node).IsOK)
	})
}

// The test compares the answer for sets of up to three nodes with the locations of every content.
func TestOutagesMatchTheLocationsOfAllContent(t *testing.T) {
	runWithSamples(t, func(t *testing.T, f *fixture) {
		const smallCount = 12
		var stored []core.Content
		for number := range smallCount {
			f.saveFile(fmt.Sprint(number), fmt.Sprint(number))
		}
		f.waitForConvergence()
		for number := range smallCount {
			stored = append(stored, f.locateContent(fmt.Sprint(number)))
		}
		for _, content := range sampleFiles {
			stored = append(stored, f.locateContent(content))
		}
		ids, client, safeCount := f.listNodeIDs(), index.NewClient(f.Nodes[0].Router), 0
		for mask := 1; mask < 1<<len(ids); mask++ {
			var lost []core.NodeID
			for position, id := range ids {
				if mask>>position&1 == 1 {
					lost = append(lost, id)
				}
			}
			if len(lost) > 3 {
				continue
			}
			isUnreadable := func(content core.Content) bool {
				remaining := slices.DeleteFunc(slices.Clone(content.ListLocations()),
					func(location core.Location) bool {
						return slices.Contains(lost, location.Node)
					})
				return len(remaining) < content.GetScheme().DataCount
			}
			effect, err := client.EvaluateOutage(t.Context(), index.Outage{Stopping: lost[:1], Unavailable: lost[1:]})
			require.NoError(t, err)
			require.Equal(t, slices.ContainsFunc(stored, isUnreadable), len(effect.Unreadable) > 0, "nodes %v", lost)
			if len(effect.Unreadable) == 0 {
				safeCount++
			}
		}
		require.Greater(t, safeCount, 8+28, "no set of three nodes is safe")
		require.Less(t, safeCount, 8+28+56, "every set of three nodes is safe")
	})
}
