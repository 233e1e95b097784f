package faults_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

const waiterCount = 40

// heldClaim is new content whose claim holder has sent its first bytes.
type heldClaim struct {
	t                        testing.TB
	cluster                  *testcluster.Cluster
	name                     string
	content                  []byte
	indexKey                 string
	holder                   *upload
	coordinator, indexLeader *testcluster.Node
	// waitersResult has a value once all waiters have finished.
	waitersResult <-chan error
}

func takeClaim(t testing.TB, cluster *testcluster.Cluster, name string, size int) *heldClaim {
	c := &heldClaim{t: t, cluster: cluster, name: name, content: testcluster.GenerateContent(name, size)}
	fingerprint := testcluster.HashContent(c.content)
	c.indexKey = string(fingerprint[:])
	c.indexLeader = c.findIndexLeader()
	c.coordinator = cluster.ListRunningNodes(c.indexLeader)[0]
	// The node asks for the body only once it has the claim.
	c.holder = startUpload(t, c.coordinator, name+"/holder", c.content, testcluster.ChecksumHeader,
		fingerprint.String(), "Expect", "100-continue")
	require.NoError(t, c.holder.sendBytes(1<<20))
	return c
}

func (c *heldClaim) findIndexLeader() *testcluster.Node {
	return findLeader(c.t, c.cluster, shard.Index, c.indexKey)
}

// startWaiters saves the content digest-first through the nodes that no test fails.
func (c *heldClaim) startWaiters() (wait func() (uploadCount int64)) {
	nodes, fingerprint := c.cluster.ListRunningNodes(c.coordinator, c.indexLeader), testcluster.HashContent(c.content)
	var uploadCount atomic.Int64
	c.waitersResult = runInBackground(func() error {
		return testcluster.RunParallel(waiterCount, waiterCount, func(index int) error {
			isUploaded, err := nodes[index%len(nodes)].PutDigestFirst(c.t.Context(), fmt.Sprint(c.name, "/", index),
				fingerprint, c.content)
			if isUploaded {
				uploadCount.Add(1)
			}
			return err
		})
	})
	return func() int64 {
		require.NoError(c.t, <-c.waitersResult, c.name)
		return uploadCount.Load()
	}
}

func (c *heldClaim) areAllWaiting() bool {
	var count int64
	for _, node := range c.cluster.ListRunningNodes() {
		count += node.GetReport().ClaimWaiterCount
	}
	return count == waiterCount
}

// waitUntilAllWait returns false if the claim has expired before that.
func (c *heldClaim) waitUntilAllWait() (areAllWaiting bool) {
	testcluster.WaitUntil(c.t, func() error {
		areAllWaiting = c.areAllWaiting()
		return testcluster.Checkf(areAllWaiting || len(c.waitersResult) > 0, "%s: not all saves wait", c.name)
	})
	return areAllWaiting
}

func TestWaitersReplaceFailedClaimHolder(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4)
	var contents [][]byte
	for _, failure := range []struct {
		name       string
		failHolder func(*heldClaim)
	}{
		{"wrong-hash", func(c *heldClaim) {
			c.holder.remaining.Reset(make([]byte, c.holder.remaining.Len()))
			require.ErrorContains(t, c.holder.finishBody(), "hash_mismatch")
		}},
		{"dead-agent", func(c *heldClaim) { c.holder.closeConnection() }},
		{"trickling", func(c *heldClaim) {
			go func() {
				for c.holder.sendBytes(4<<10) == nil {
					core.Sleep(t.Context(), 200*time.Millisecond)
				}
			}()
		}},
		{"stalled", func(*heldClaim) {}},
		// This is last, because leaders move after a restart, which ends a claim early.
		{"dead-coordinator", func(c *heldClaim) { c.coordinator.Kill() }},
	} {
		testcluster.WaitUntil(t, func() error {
			name := fmt.Sprint(failure.name, "-", len(contents))
			claim := takeClaim(t, cluster, name, 4<<20)
			start, wait := time.Now(), claim.startWaiters()
			wereAllWaiting := claim.waitUntilAllWait()
			failure.failHolder(claim)
			uploadCount, duration := wait(), time.Since(start)
			t.Logf("%s: %d of %d waiters uploaded, and all finished in %s", name, uploadCount, waiterCount, duration)
			require.Positive(t, uploadCount, name)
			require.Less(t, uploadCount, int64(waiterCount/4), name)
			require.Less(t, duration, longestPeerTimeout, "the waiters must not depend on the timeout of the upload")
			claim.holder.closeConnection()
			cluster.StartNodes()
			cluster.WaitUntilHealthy()
			contents = append(contents, claim.content)
			return testcluster.Checkf(wereAllWaiting, "%s: the claim expired before all saves waited", name)
		})
	}
	require.EqualValues(t, len(contents)*waiterCount, cluster.RequireContents(contents...).LinkCount)
}

// This test is not parallel, because a claim holder that gets no CPU time is rightly replaced.
func TestClaimSurvivesIndexFailover(t *testing.T) {
	cluster := startCluster(t, 4)
	var contents [][]byte
	// The balancer of a new cluster may move the index leader before the saves wait, which ends the claim.
	testcluster.WaitUntil(t, func() error {
		claim := takeClaim(t, cluster, fmt.Sprint("failover-", len(contents)), 32<<20)
		wait := claim.startWaiters()
		contents = append(contents, claim.content)
		for index := 0; index < 30 && (!claim.indexLeader.IsRunning() || len(claim.waitersResult) == 0); index++ {
			isKillDue := index >= 5 && index < 15 && claim.indexLeader.IsRunning() && claim.areAllWaiting()
			if isKillDue && claim.findIndexLeader() == claim.indexLeader {
				claim.indexLeader.Kill()
			}
			require.NoError(t, claim.holder.sendBytes(1<<20))
			time.Sleep(200 * time.Millisecond)
		}
		require.NoError(t, claim.holder.finishBody())
		uploadCount := wait()
		t.Logf("%d of %d waiters uploaded", uploadCount, waiterCount)
		require.LessOrEqual(t, uploadCount, int64(1),
			"only a waiter that reaches the new leader before the holder may upload")
		return testcluster.Checkf(!claim.indexLeader.IsRunning(), "the saves never waited all at once for one leader")
	})
	cluster.StartNodes()
	require.EqualValues(t, len(contents)*(waiterCount+1), cluster.RequireContents(contents...).LinkCount)
}
