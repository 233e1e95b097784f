package faults_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

var siteRoundTrip = flag.Duration("site-round-trip", 60*time.Millisecond, "round trip between the sites of BenchmarkSites")

// BenchmarkSites times the small requests of three data centers at once, each under a prefix of its own. The nodes know
// those as zones, as sites, or as sites with homes. Only calls and messages are delayed, which carry all of these requests.
func BenchmarkSites(b *testing.B) {
	for _, labels := range []string{"zones", "sites", "homes"} {
		b.Run(labels, func(b *testing.B) {
			config := testcluster.Config{
				NodeCount: 5 * siteCount, SiteCount: siteCount, SiteRoundTrip: *siteRoundTrip, HasDefaultIntervals: true,
				ServeFlags: []string{"--content-cache=0"}, Faults: &faultinject.Config{},
			}
			if labels == "zones" {
				config.SiteCount, config.ZoneCount = 0, siteCount
			}
			cluster, urls := testcluster.Start(b, config), map[string][]string{}
			for _, node := range cluster.Nodes {
				urls[node.Site+node.Zone] = append(urls[node.Site+node.Zone], node.URL)
			}
			for site := range urls {
				if labels == "homes" {
					_, err := cluster.RunCommand("home", "set", site+"/", site)
					require.NoError(b, err)
				}
			}
			time.Sleep(70 * time.Second) // The shards split, and their leaders move.
			var loads []*benchProcess
			for site, local := range urls {
				loads = append(loads, startBench(b, cluster, "--endpoints", strings.Join(local, ","), "--bucket", site,
					"--heap", "64MiB", "--seed", fmt.Sprint(len(loads)+1), "--rate", "30", "--duration", "20s", "peak"))
			}
			var requests requestLog
			for _, load := range loads {
				requests = append(requests, load.waitForExit()...)
			}
			for _, class := range []string{"save-new", "save-duplicate", "read", "delete"} {
				for _, percent := range []int{50, 99} {
					b.ReportMetric(requests.selectClass(class).computePercentile(percent), fmt.Sprintf("%s-p%d-ms", class, percent))
				}
			}
			slowCount := 0
			for _, node := range cluster.Nodes {
				slowCount += node.CountLogMatches("much slower than its peers")
			}
			b.ReportMetric(float64(slowCount), "slow-verdicts")
		})
	}
}

// BenchmarkRebuildBetweenSites kills one of 15 hosts, and divides all payload between the three data centers during its repair
// by the bytes that it stored. The nodes know those as zones or as sites.
func BenchmarkRebuildBetweenSites(b *testing.B) {
	for _, labels := range []string{"zones", "sites"} {
		b.Run(labels, func(b *testing.B) {
			config := testcluster.Config{
				NodeCount: 5 * siteCount, SiteCount: siteCount, Faults: &faultinject.Config{},
				ServeFlags: []string{"--content-cache=0", "--repair-delay=" + testcluster.DeadTimeout.String()},
			}
			if labels == "zones" {
				config.SiteCount, config.ZoneCount = 0, siteCount
			}
			cluster, files := testcluster.Start(b, config), fileSet{}
			for _, node := range cluster.Nodes {
				files[node.Name] = testcluster.GenerateContent(node.Name, 32<<20)
				require.NoError(b, node.PutFile(b.Context(), node.Name, files[node.Name]))
			}
			require.Equal(b, "rs(8,4)", cluster.WaitForTolerance(2).Scheme)
			victim := cluster.Nodes[len(cluster.Nodes)-1]
			lostBytes := victim.GetReport().Usage.ContentBytes
			victim.Kill()
			initialBytes := countBytesBetweenDomains(cluster.ListRunningNodes())
			for _, content := range files {
				testcluster.WaitUntil(b, func() error {
					isListed := slices.Contains(cluster.WaitForScheme(content, "rs(8,4)"), victim)
					return testcluster.Checkf(!isListed, "an entry still lists %s", victim.Name)
				})
			}
			sentBytes := countBytesBetweenDomains(cluster.ListRunningNodes()) - initialBytes
			b.ReportMetric(float64(lostBytes)/1e6, "rebuilt-MB")
			b.ReportMetric(float64(sentBytes)/float64(lostBytes), "bytes-between-sites/byte")
			files.verifyThrough(b, cluster.Nodes[0])
		})
	}
}

func countBytesBetweenDomains(nodes []*testcluster.Node) (byteCount int64) {
	for _, node := range nodes {
		byteCounts := node.GetReport().PeerByteCounts
		for _, peer := range nodes {
			if peer.Site != node.Site || peer.Zone != node.Zone {
				byteCount += byteCounts[peer.PeerAddress]
			}
		}
	}
	return byteCount
}
