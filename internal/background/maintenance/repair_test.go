package maintenance_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// shareContent raises the refs of a saved file to 100, at which it gets a third replica.
func shareContent(t *testing.T, n *node.Node, fingerprint core.Fingerprint) {
	for number := range 99 {
		target := volume.Target{Path: core.Path(fmt.Sprintf("link/%s/%d", fingerprint, number))}
		_, err := n.Volume.Link(t.Context(),
			volume.LinkRequest{Target: target, Fingerprint: fingerprint, Size: fileSize})
		require.NoError(t, err)
	}
}

// putFilesInFirstShard saves count files whose entries share one index shard.
func putFilesInFirstShard(t *testing.T, n *node.Node, count int) (fingerprints []core.Fingerprint) {
	for number := 0; len(fingerprints) < count; number++ {
		body := fmt.Sprintf("%-*d", fileSize, number)
		if fingerprint := sha256.Sum256([]byte(body)); fingerprint[0] < 16 {
			target := volume.Target{Path: core.Path(fmt.Sprint("first-shard/", number))}
			_, err := n.Volume.Put(t.Context(), volume.PutRequest{
				Target: target, Body: strings.NewReader(body), Size: fileSize,
			})
			require.NoError(t, err)
			fingerprints = append(fingerprints, fingerprint)
		}
	}
	return fingerprints
}

// countReplicasOnNode returns how many of the entries of fingerprints, as read through n, list a replica on holder.
func countReplicasOnNode(t *testing.T, n *node.Node, holder core.NodeID, fingerprints ...core.Fingerprint) (count int) {
	for _, fingerprint := range fingerprints {
		entry, err := index.NewClient(n.Router).Lookup(t.Context(), fingerprint)
		require.NoError(t, err)
		if slices.ContainsFunc(entry.Replicas, func(location core.Location) bool { return location.Node == holder }) {
			count++
		}
	}
	return count
}

func TestReplicasTrimmedDuringAZoneOutageSpreadAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		zones := map[string]string{"host-0": "a", "host-1": "a", "host-2": "b"}
		cluster := nodetest.Start(t, 3, func(config *node.Config) {
			config.Zone, config.DeadTimeout = zones[config.Host], 10*time.Second
		})
		first, returning, fingerprint := cluster.Nodes[0], cluster.Nodes[2].ID(), computeFingerprint(1)
		time.Sleep(30 * time.Second)
		putFile(t, first, 1)
		shareContent(t, first, fingerprint)
		waitForBlobCount(t, cluster, 3)
		time.Sleep(time.Minute) // A pending blob would have its placement checked.

		cluster.StopNode(2)
		time.Sleep(30 * time.Second)
		require.NoError(t, first.Volume.Delete(t.Context(), volume.DeleteRequest{Path: "1"}))
		time.Sleep(30 * time.Second)
		require.Zero(t, countReplicasOnNode(t, first, returning, fingerprint))

		require.NoError(t, cluster.StartNode(2))
		time.Sleep(time.Minute)
		require.Equal(t, 1, countReplicasOnNode(t, first, returning, fingerprint))
	})
}

func TestRepairStartsWithTheLeastRedundantEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const repairConcurrency = 16
		cluster := nodetest.Start(t, 4, delayReads("files-", time.Second), func(config *node.Config) {
			config.DeadTimeout = 15 * time.Second
		})
		dying, survivor := cluster.Nodes[0], cluster.Nodes[1]
		fingerprints := putFilesInFirstShard(t, dying, 2*repairConcurrency)
		withThreeReplicas, withTwoReplicas := fingerprints[:repairConcurrency], fingerprints[repairConcurrency:]
		for _, fingerprint := range withThreeReplicas {
			shareContent(t, dying, fingerprint)
		}
		waitForBlobCount(t, cluster, (3+2)*repairConcurrency)
		countUnrepaired := func(selected []core.Fingerprint) int {
			return countReplicasOnNode(t, survivor, dying.ID(), selected...)
		}
		require.Equal(t, len(fingerprints), countUnrepaired(fingerprints))

		cluster.StopNode(0)
		require.Eventually(t, func() bool { return countUnrepaired(withTwoReplicas) == 0 }, time.Minute,
			200*time.Millisecond)
		require.Equal(t, repairConcurrency, countUnrepaired(withThreeReplicas))
	})
}
