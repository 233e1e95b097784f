package faults_test

import (
	"flag"
	"fmt"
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
