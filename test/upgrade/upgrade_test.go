// Package upgrade_test upgrades loaded clusters of earlier releases to this source tree.
package upgrade_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/testsupport/history"
	"github.com/wutong-build/dedupvol/test/testcluster"
	"github.com/wutong-build/dedupvol/test/workload"
)

var releasedBinaries = flag.String("released", "", "absolute `paths` of released binaries, separated by spaces")

// runForEachRelease runs test in parallel for all releases. The directory of a binary names its release.
func runForEachRelease(t *testing.T, test func(t *testing.T, binary string)) {
	if *releasedBinaries == "" {
		t.Skip("run `make test-upgrade`")
	}
	for binary := range strings.FieldsSeq(*releasedBinaries) {
		t.Run(filepath.Base(filepath.Dir(binary)), func(t *testing.T) {
			t.Parallel()
			test(t, binary)
		})
	}
}

// variant is a way to go from the released binary to the current one.
type variant struct {
	endNodes        func(*testcluster.Cluster)
	killsFirstStart bool
}

func TestUpgradeAfterStop(t *testing.T) {
	runForEachRelease(t, variant{(*testcluster.Cluster).StopNodes, false}.runUpgrade)
}

func TestInterruptedUpgradeAfterStop(t *testing.T) {
	runForEachRelease(t, variant{(*testcluster.Cluster).StopNodes, true}.runUpgrade)
}

func TestInterruptedUpgradeAfterCrash(t *testing.T) {
	runForEachRelease(t, variant{(*testcluster.Cluster).KillNodes, true}.runUpgrade)
}

func (v variant) runUpgrade(t *testing.T, binary string) {
	cluster := testcluster.Start(t, testcluster.Config{Binary: binary, ServeFlags: []string{"--split-rows=400"}})
	load := workload.Start(t, workload.Config{
		Endpoints: cluster.ListEndpoints(), Seed: 1, Delay: 20 * time.Millisecond, LogDirectory: cluster.Directory,
	})
	completeUploads := load.OpenUploads()
	load.WaitForWrites(1000)
	cluster.WaitForStatus(func(status schema.Status) bool { return len(status.Shards) > 3 })
	load.WaitForImages(3)

	cluster.InstallCurrentBinary()
	start := time.Now()
	v.endNodes(cluster)
	stopDuration := time.Since(start)
	if v.killsFirstStart {
		killDuringMigration(t, cluster)
	}
	cluster.StartNodes()
	waitForSave(t, cluster, load)
	t.Logf("downtime: %.2f s from the signal to the first save, of which %.2f s until the last exit",
		time.Since(start).Seconds(), stopDuration.Seconds())

	cluster.WaitUntilHealthy()
	load.WaitForWrites(100)
	cluster.RetryCommand("upgrade", "finalize")
	completeUploads()
	load.WaitForWrites(300)
	load.Verify()
	cluster.WaitForBlobBytes(0)
	status := cluster.WaitUntilHealthy()
	require.Zero(t, status.FileCount)
	require.Zero(t, status.LogicalBytes)
	require.Zero(t, status.DistinctBytes)
}

// killDuringMigration kills each node alone, at another delay after its directory has a supported
// format. It then kills all of them while they replay their logs and elect leaders.
func killDuringMigration(t *testing.T, cluster *testcluster.Cluster) {
	for index, node := range cluster.Nodes {
		path := filepath.Join(node.DataDirectory, "FORMAT")
		node.Start()
		require.Eventually(t, func() bool {
			current, err := os.ReadFile(path)
			return err == nil && string(current) == fmt.Sprintf("dedupvol data format %d\n", core.MinVersion)
		}, time.Minute, time.Millisecond, "%s keeps its format", node.Name)
		time.Sleep(time.Duration(index*index) * 10 * time.Millisecond)
		node.Kill()
	}
	cluster.StartNodes()
	time.Sleep(time.Second)
	cluster.KillNodes()
}

func waitForSave(t *testing.T, cluster *testcluster.Cluster, load *workload.Workload) {
	driver := workload.NewHTTPDriver(cluster.ListEndpoints()...)
	save := workload.NewPut(workload.Prefix+"first", workload.Content{Seed: 4, Size: 5000})
	testcluster.WaitUntil(t, func() error {
		outcome := load.ExecuteOperation(driver, save)
		return testcluster.Checkf(outcome == history.Succeeded, "the first save is %s", outcome)
	})
}
