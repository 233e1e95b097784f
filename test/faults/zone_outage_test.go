package faults_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

// outageCluster has three sites or zones of four hosts, named by what happens to them.
type outageCluster struct {
	*testcluster.Cluster
	t                            *testing.T
	files                        fileSet
	surviving, absent, destroyed []*testcluster.Node
}

// startOutageCluster returns once its first files survive the loss of any site or zone.
func startOutageCluster(t *testing.T, config testcluster.Config) *outageCluster {
	config.NodeCount, config.Faults = 4*siteCount, &faultinject.Config{}
	config.ServeFlags = []string{"--content-cache=0", "--dead-timeout=2s", "--repair-delay=2s", fmt.Sprint("--reserve=", reserveBytes)}
	c := &outageCluster{Cluster: testcluster.Start(t, config), t: t, files: fileSet{}}
	for group := range slices.Chunk(c.Nodes, siteCount) {
		c.surviving, c.absent, c.destroyed = append(c.surviving, group[0]), append(c.absent, group[1]), append(c.destroyed, group[2])
	}
	c.saveContents("before", "before")
	c.saveContents("original", "duplicated")
	c.WaitForTolerance(2)
	c.WaitForStatus(func(status schema.Status) bool {
		return status.ToleratedSiteFailures == 1 || status.ToleratedZoneFailures == 1
	})
	return c
}

func (c *outageCluster) saveContents(directory, seed string) {
	for _, size := range []int{16 << 10, 300 << 10, 1 << 20, 5 << 20} {
		path, content := fmt.Sprint(directory, "/", size), testcluster.GenerateContent(fmt.Sprint(seed, size), size)
		testcluster.WaitUntil(c.t, func() error { return c.surviving[0].PutFile(c.t.Context(), path, content) })
		c.files[path] = content
	}
}

// waitForRepair waits until no file lists an absent host.
func (c *outageCluster) waitForRepair() {
	isAbsent := func(host string) bool {
		return slices.ContainsFunc(c.absent, func(node *testcluster.Node) bool { return node.Host == host })
	}
	for path, content := range c.files {
		testcluster.WaitUntil(c.t, func() error {
			var storage schema.Storage
			err := c.surviving[0].GetJSON(c.t.Context(), "/v1/storage/"+testcluster.HashContent(content).String(), &storage)
			isRepaired := err == nil && len(storage.Hosts) > 2 && !slices.ContainsFunc(storage.Hosts, isAbsent)
			return testcluster.Checkf(isRepaired, "%s is %+v (%v), expected no absent host", path, storage, err)
		})
	}
}

// requireFilesAfterSecondLoss destroys the second site before the first one starts, so no repair can use the returned hosts
// in time.
func (c *outageCluster) requireFilesAfterSecondLoss() {
	arguments := []string{"recover", "declare-lost"}
	for _, node := range c.destroyed {
		arguments = append(arguments, node.GetReport().Node.String())
	}
	for _, node := range c.destroyed {
		c.DiscardHost(node)
	}
	for _, node := range c.absent {
		node.Start()
	}
	c.RetryCommand(arguments...) // The destroyed site had up to half of the voters.
	c.RetryCommand("recover", "resume")
	for _, node := range c.absent {
		node.WaitUntilReady()
	}
	for path, content := range c.files {
		testcluster.WaitUntil(c.t, func() error {
			err := c.absent[0].VerifyFile(c.t.Context(), path, content)
			if err != nil {
				require.ErrorContains(c.t, err, "status 503", path)
			}
			return err
		})
	}
}

func TestFilesSurviveTheLossOfASecondSiteWhenTheFirstReturns(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]testcluster.Config{"sites": {SiteCount: siteCount}, "zones": {ZoneCount: siteCount}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startOutageCluster(t, config)
			for _, node := range c.absent {
				node.Kill()
			}
			c.saveContents("duplicate", "duplicated")
			c.saveContents("during", "during")
			c.waitForRepair()
			c.requireFilesAfterSecondLoss()
		})
	}
	// Only the site that will be destroyed has space for new blobs.
	t.Run("full site", func(t *testing.T) {
		t.Parallel()
		c := startOutageCluster(t, testcluster.Config{SiteCount: siteCount})
		for _, node := range c.surviving {
			limitDisk(node, 0)
		}
		for _, node := range c.absent {
			node.Kill()
		}
		c.WaitForStatus(hasProblem("repair_failing"))
		c.requireFilesAfterSecondLoss()
	})
}
