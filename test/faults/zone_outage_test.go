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

// The second site is destroyed before the first one starts, so no repair can use the returned hosts in time.
func TestFilesSurviveTheLossOfASecondSiteWhenTheFirstReturns(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]testcluster.Config{"sites": {SiteCount: siteCount}, "zones": {ZoneCount: siteCount}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config.NodeCount, config.Faults = 4*siteCount, &faultinject.Config{}
			config.ServeFlags = []string{"--content-cache=0", "--dead-timeout=2s", "--repair-delay=2s"}
			cluster, files := testcluster.Start(t, config), map[string][]byte{}
			var groups [siteCount][]*testcluster.Node
			for index, node := range cluster.Nodes {
				groups[index%siteCount] = append(groups[index%siteCount], node)
			}
			surviving, absent, destroyed := groups[0], groups[1], groups[2]
			saveContents := func(directory, seed string) {
				for _, size := range []int{16 << 10, 300 << 10, 1 << 20, 5 << 20} {
					path, content := fmt.Sprint(directory, "/", size), testcluster.GenerateContent(fmt.Sprint(seed, size), size)
					testcluster.WaitUntil(t, func() error { return surviving[0].PutFile(t.Context(), path, content) })
					files[path] = content
				}
			}
			saveContents("before", "before")
			saveContents("original", "duplicated")
			cluster.WaitForTolerance(2)
			cluster.WaitForStatus(func(status schema.Status) bool {
				return status.ToleratedSiteFailures == 1 || status.ToleratedZoneFailures == 1
			})

			for _, node := range absent {
				node.Kill()
			}
			saveContents("duplicate", "duplicated")
			saveContents("during", "during")
			isAbsent := func(host string) bool {
				return slices.ContainsFunc(absent, func(node *testcluster.Node) bool { return node.Host == host })
			}
			for path, content := range files {
				testcluster.WaitUntil(t, func() error {
					var storage schema.Storage
					err := surviving[0].GetJSON(t.Context(), "/v1/storage/"+testcluster.HashContent(content).String(), &storage)
					isRepaired := err == nil && len(storage.Hosts) > 2 && !slices.ContainsFunc(storage.Hosts, isAbsent)
					return testcluster.Checkf(isRepaired, "%s is %+v (%v), expected no absent host", path, storage, err)
				})
			}

			arguments := []string{"recover", "declare-lost"}
			for _, node := range destroyed {
				arguments = append(arguments, node.GetReport().Node.String())
			}
			for _, node := range destroyed {
				cluster.DiscardHost(node)
			}
			for _, node := range absent {
				node.Start()
			}
			cluster.RetryCommand(arguments...) // The two sites had half of the voters each.
			cluster.RetryCommand("recover", "resume")
			for path, content := range files {
				testcluster.WaitUntil(t, func() error {
					err := absent[0].VerifyFile(t.Context(), path, content)
					if err != nil {
						require.ErrorContains(t, err, "status 503", path)
					}
					return err
				})
			}
		})
	}
}
