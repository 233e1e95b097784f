package repair_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"slices"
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

const (
	testDeadTimeout = 10 * time.Second
	testRepairDelay = 100 * time.Second
	// With blocks of 4 KiB, content of smallSize gets three replicas, and that of codedSize the widest code. Both are too
	// large for an offer, so a replica goes to the coordinator.
	smallSize, codedSize = 300, 8 << 10
)

// filledCluster has converged files of both sizes. Its first node keeps running.
type filledCluster struct {
	*nodetest.Cluster
	t            *testing.T
	ids          []core.NodeID
	small, coded []core.Fingerprint
	bodies       [][]byte
}

func startFilledCluster(t *testing.T, nodeCount, smallCount, codedCount int, options ...nodetest.Option) *filledCluster {
	c := &filledCluster{t: t, Cluster: nodetest.Start(t, nodeCount, append(options, func(config *node.Config) {
		config.DeadTimeout, config.RepairDelay, config.Blob.BlockSize = testDeadTimeout, testRepairDelay, 4<<10
		config.EpochInterval = 2 * time.Second
	})...)}
	for _, running := range c.Nodes {
		c.ids = append(c.ids, running.ID())
	}
	for number := range smallCount + codedCount {
		body, fingerprints := make([]byte, smallSize), &c.small
		if number >= smallCount {
			body, fingerprints = make([]byte, codedSize), &c.coded
		}
		rand.Read(body)
		saved := c.saveFile(c.Nodes[number%nodeCount], fmt.Sprint(number), body)
		*fingerprints, c.bodies = append(*fingerprints, saved.File.Fingerprint), append(c.bodies, body)
	}
	time.Sleep(30 * time.Second)
	return c
}

func (c *filledCluster) saveFile(coordinator *node.Node, path string, body []byte) volume.SaveResult {
	saved, err := coordinator.Volume.Put(c.t.Context(), volume.PutRequest{
		Target: volume.Target{Path: core.Path(path)}, Body: bytes.NewReader(body), Size: int64(len(body)),
	})
	require.NoError(c.t, err)
	return saved
}

// countListing returns how many of fingerprints have a blob on each of the nodes at indexes.
func (c *filledCluster) countListing(fingerprints []core.Fingerprint, indexes ...int) (count int) {
	for _, answer := range index.NewClient(c.Nodes[0].Router).LookupEach(c.t.Context(), fingerprints) {
		require.NoError(c.t, answer.Err)
		holders := core.ListNodes(answer.Entry.ListLocations())
		if !slices.ContainsFunc(indexes, func(index int) bool { return !slices.Contains(holders, c.ids[index]) }) {
			count++
		}
	}
	return count
}

func (c *filledCluster) countDeferred() (count int) {
	for _, running := range c.Nodes {
		if running != nil {
			count += int(running.Repairer.Progress.DeferredCount.Load())
		}
	}
	return count
}

func (c *filledCluster) hasVoterOn(index int) bool {
	for _, entry := range c.Nodes[0].Mirror.ListDirectory() {
		if _, exists := entry.Descriptor.FindReplica(c.ids[index]); exists {
			return true
		}
	}
	return false
}

func (c *filledCluster) announceMaintenance(duration time.Duration, indexes ...int) {
	var nodes []core.NodeID
	for _, index := range indexes {
		nodes = append(nodes, c.ids[index])
	}
	require.NoError(c.t, c.Nodes[0].Control.SetMaintenance(c.t.Context(), nodes, core.NewTimestamp(time.Now().Add(duration))))
}

func TestOnlyContentThatToleratesTwoFailuresWaitsForADeadHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startFilledCluster(t, 11, 22, 22) // rs(6,3)
		codedCount, start := c.countListing(c.coded, 1), time.Now()
		require.Positive(t, codedCount*c.countListing(c.small, 1))

		c.StopNode(1)
		time.Sleep(4 * testDeadTimeout)
		require.Zero(t, c.countListing(c.small, 1))
		require.False(t, c.hasVoterOn(1))
		for number, body := range c.bodies {
			require.True(t, c.saveFile(c.Nodes[0], fmt.Sprint("duplicate/", number), body).Deduplicated)
		}
		time.Sleep(time.Until(start.Add(testRepairDelay - 5*time.Second)))
		require.Equal(t, codedCount, c.countListing(c.coded, 1))
		require.Equal(t, codedCount, c.countDeferred())

		time.Sleep(20 * time.Second)
		require.Zero(t, c.countListing(c.coded, 1))
		require.Zero(t, c.countDeferred())
	})
}

func TestSecondFailureAndRemovalEndTheDeferral(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startFilledCluster(t, 11, 0, 40)
		endangeredCount := c.countListing(c.coded, 1, 2)
		waitingCount := c.countListing(c.coded, 1) - endangeredCount
		require.Positive(t, endangeredCount)
		c.StopNode(1)
		time.Sleep(2 * testDeadTimeout)
		c.StopNode(2)
		time.Sleep(2 * testDeadTimeout)
		require.Zero(t, c.countListing(c.coded, 1, 2))
		require.Equal(t, waitingCount, c.countListing(c.coded, 1))

		start := time.Now()
		c.WaitUntil(func() error { return c.Nodes[0].RemoveMember(t.Context(), c.ids[1]) })
		require.Less(t, time.Since(start), testRepairDelay/2)
	})
}

func TestMaintenanceDefersAllButEndangeredContentUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 2 * testRepairDelay
		c := startFilledCluster(t, 8, 32, 16) // rs(4,2)
		all, start := slices.Concat(c.small, c.coded), time.Now()
		endangeredCount := c.countListing(all, 1, 2)
		waitingCount := c.countListing(all, 1) - endangeredCount
		require.Positive(t, endangeredCount*waitingCount)
		c.announceMaintenance(duration, 1, 2)

		c.StopNode(1)
		c.Addresses[1] = "moved:1" // which needs a new registration
		require.NoError(t, c.StartNode(1))
		c.WaitUntilReady()
		c.StopNode(1)
		c.StopNode(2)
		time.Sleep(time.Until(start.Add(duration - 5*time.Second)))
		require.Zero(t, c.countListing(all, 1, 2))
		require.Equal(t, waitingCount, c.countListing(all, 1))
		require.False(t, c.hasVoterOn(1))

		time.Sleep(20 * time.Second)
		require.Zero(t, c.countListing(all, 1)+c.countListing(all, 2))
	})
}

func TestCodeIsKeptWhileItsHostsAreAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startFilledCluster(t, 12, 0, 30) // rs(6,3), for which 8 hosts are too few
		c.announceMaintenance(time.Hour, 1, 2, 3)
		c.StopNode(1)
		c.StopNode(2)
		time.Sleep(4 * testDeadTimeout)
		c.StopNode(3)
		time.Sleep(4 * testDeadTimeout)
		c.announceMaintenance(time.Hour, 4)
		waitingCount := 0
		for _, fingerprint := range c.coded {
			single := []core.Fingerprint{fingerprint}
			absentCount := c.countListing(single, 1) + c.countListing(single, 2) + c.countListing(single, 3) + c.countListing(single, 4)
			if absentCount == 1 || absentCount == 2 {
				waitingCount++
			}
		}
		require.Positive(t, waitingCount)
		c.StopNode(4)
		time.Sleep(6 * testDeadTimeout)
		require.Equal(t, waitingCount, c.countDeferred())
	})
}

func TestNothingIsDeferredBeforeTheFinalization(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startFilledCluster(t, 11, 0, 11, nodetest.WithVersion(core.MinVersion))
		require.ErrorIs(t, c.Nodes[0].Control.SetMaintenance(t.Context(), c.ids[1:2], 1), core.ErrVersionInactive)
		require.Positive(t, c.countListing(c.coded, 1))
		c.StopNode(1)
		time.Sleep(3 * testDeadTimeout)
		require.Zero(t, c.countListing(c.coded, 1))
	})
}
