package volume_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/service/index"
)

// maxFailoverDuration is in simulated time.
const maxFailoverDuration = 300 * time.Millisecond

func TestSmallSaveDoesNotWaitForTheClaimOfAPausedNode(t *testing.T) {
	runCluster(t, func(c testCluster) {
		data := generateData(100)
		time.Sleep(time.Minute)
		leader := c.waitForIndexLeader(data, -1)
		holder := (leader + 1) % len(c.Nodes)
		claim := index.Claim{Fingerprint: sha256.Sum256(data), Claimant: "a", HasBody: true, IsStaged: true}
		_, err := index.NewClient(c.Nodes[holder].Router).FindOrClaim(c.Context(), claim)
		require.NoError(c, err)
		c.Network.Pause(c.Addresses[holder])
		start := time.Now()
		c.putFile(leader, "b", data)
		require.Less(c, time.Since(start), maxFailoverDuration)
	})
}

func TestBrieflyPausedHostKeepsItsReplica(t *testing.T) {
	runCluster(t, func(c testCluster) {
		data := generateData(100)
		c.putFile(0, "a", data)
		time.Sleep(time.Minute)
		holders, others := c.splitByReplica(data)
		c.Network.Pause(c.Addresses[holders[0]])
		resumeAt := time.Now().Add(time.Second)
		_, err := c.getVolume(others[0]).Link(c.Context(), newLink("b", data))
		require.NoError(c, err)
		extended, _ := c.splitByReplicaOn(others[0], data)
		require.Len(c, extended, 3, "the link needs two hosts that answer")
		require.Positive(c, time.Until(resumeAt))
		time.Sleep(time.Until(resumeAt))
		c.Network.Resume(c.Addresses[holders[0]])
		c.waitForConvergence()
		converged, _ := c.splitByReplica(data)
		require.Equal(c, holders, converged)
	})
}
