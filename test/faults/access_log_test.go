package faults_test

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

// The saves are concurrent, so most of them share their call to the paused leader.
func TestSlowSavesNameTheStepAndThePausedPeer(t *testing.T) {
	t.Parallel()
	const saveCount = 16
	accessLog := t.TempDir() + "/access.log"
	cluster := startCluster(t, 3, "--access-log", accessLog, "--slow-request=200ms")
	cluster.WaitForStatus(hasVoterCount(3))
	var leader, coordinator *testcluster.Node
	var job string
	// The balancer of a new cluster may move the leader before the pause. The saves then wait for another peer.
	testcluster.WaitUntil(t, func() error {
		var term uint64
		leader, term = findLeaderAndTerm(t, cluster, shard.Namespace, "slow/")
		others := cluster.ListRunningNodes(leader)
		coordinator, job = others[0], fmt.Sprint("job", term)
		require.NoError(t, coordinator.PutFile(t.Context(), "slow/first", nil))
		// Two paused hosts leave no quorum, so that no failover can end a save before they resume.
		leader.Pause()
		others[1].Pause()
		result := runInBackground(func() error {
			return testcluster.RunParallel(saveCount, saveCount, func(index int) error {
				requestID := fmt.Sprint(job, "-", index)
				return coordinator.PutFile(t.Context(), fmt.Sprint("slow/", index), nil, "X-Request-Id", requestID)
			})
		})
		time.Sleep(2 * time.Second)
		isSameTerm := slices.ContainsFunc(coordinator.GetReport().Shards, func(status multiraft.Status) bool {
			return status.Descriptor.Kind == shard.Namespace && status.Descriptor.Contains("slow/") &&
				status.Term == term
		})
		leader.Resume()
		others[1].Resume()
		require.NoError(t, <-result)
		return testcluster.Checkf(isSameTerm, "term %d ended before the pause", term)
	})
	cluster.StopNodes()

	lines, err := os.ReadFile(accessLog)
	require.NoError(t, err)
	for index := range saveCount {
		const format = `"request_id":"%s-%d".*"token":"\w+".*"path":"/v1/files/slow/%[2]d","status":201.*"saved_count":1.*` +
			`\{"step":"link","duration_us":\d{6,}\}.*\{"step":"link","host":"%s","method":"[\w.]+","duration_us":\d{6,}`
		require.Regexp(t, fmt.Sprintf(format, job, index, regexp.QuoteMeta(leader.Host)), string(lines))
		require.Equal(t, 1, coordinator.CountLogMatches(fmt.Sprintf(`"slow request" request_id=%s-%d `, job, index)))
	}
	t.Log(regexp.MustCompile(`.*"` + job + `-0".*`).FindString(string(lines)))
}
