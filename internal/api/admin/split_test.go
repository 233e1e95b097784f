package admin_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/rpctest"
)

func TestSplittingShardsAreNotReportedAsUnavailable(t *testing.T) {
	splitOften := func(config *node.Config) {
		config.Balance.SplitRows, config.Balance.CheckInterval = 4, 20*time.Millisecond
	}
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		f.Network.SetFaults(rpctest.Faults{MinDelay: time.Millisecond, MaxDelay: 15 * time.Millisecond})
		saved := make(chan struct{})
		go func() {
			defer close(saved)
			for index := range 100 {
				f.saveFile(fmt.Sprint(index), fmt.Sprint(index))
			}
		}()
		defer func() { <-saved }()
		for start := time.Now(); time.Since(start) < 3*time.Second; time.Sleep(20 * time.Millisecond) {
			problems := f.fetchProblems()
			require.Equal(t, 1, f.fetchRedundancy().ToleratedHostFailures)
			for _, running := range f.Nodes {
				if status := f.newHandler(running).GetHeartbeatStatus(); status != nil {
					require.Equal(t, 1, status.ToleratedHostFailures)
					for _, problem := range status.Problems {
						problems[problem.Code] = problem
					}
				}
			}
			require.NotContains(t, problems, "shards_unavailable")
			require.NotContains(t, problems, "reclamation_stalled")
		}
		require.Greater(t, len(f.Nodes[0].Router.Map().List(shard.Namespace)), 10)
	}, splitOften)
}
