package faults_test

import (
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

// The saves are concurrent, so most of them share their call to the paused leader.
func TestSlowSavesNameTheStepAndThePausedPeer(t *testing.T) {
	t.Parallel()
	const saveCount = 16
	accessLog := t.TempDir() + "/access.log"
	cluster := startCluster(t, 3, "--access-log", accessLog, "--slow-request=200ms")
	// Two paused hosts leave no quorum, so that no failover can end a save before they resume.
	leader := findLeader(t, cluster, shard.Namespace, "slow/")
	others := cluster.ListRunningNodes(leader)
	coordinator, follower := others[0], others[1]
	require.NoError(t, coordinator.PutFile(t.Context(), "slow/first", nil))
	leader.Pause()
	follower.Pause()
	results := make(chan error)
	go func() {
		results <- testcluster.RunParallel(saveCount, saveCount, func(index int) error {
			return coordinator.PutFile(t.Context(), fmt.Sprint("slow/", index), nil, "X-Request-Id", fmt.Sprint("job-", index))
		})
	}()
	time.Sleep(2 * time.Second)
	leader.Resume()
	follower.Resume()
	require.NoError(t, <-results)
	cluster.StopNodes()

	lines, err := os.ReadFile(accessLog)
	require.NoError(t, err)
	for index := range saveCount {
		const format = `"request_id":"job-%d".*"token":"\w+".*"path":"/v1/files/slow/%[1]d","status":201.*"saved_count":1.*` +
			`\{"step":"link","duration_us":\d{6,}\}.*\{"step":"link","host":"%s","method":"[\w.]+","duration_us":\d{6,}`
		require.Regexp(t, fmt.Sprintf(format, index, regexp.QuoteMeta(leader.Host)), string(lines))
		require.Equal(t, 1, coordinator.CountLogMatches(fmt.Sprintf(`"slow request" request_id=job-%d `, index)))
	}
	t.Log(regexp.MustCompile(`.*"job-0".*`).FindString(string(lines)))
}
