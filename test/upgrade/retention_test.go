package upgrade_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

// The previous release has restored build 3 with its rank as the newest, which would delete builds 1 and 2.
func TestRollingUpgradeOnlyKeepsMoreUnderKeepLast(t *testing.T) {
	t.Parallel()
	config := testcluster.Config{NodeCount: 3, Binary: requirePreviousBinary(t), Faults: &faultinject.Config{}}
	cluster, target := testcluster.Start(t, config), t.TempDir()
	runLines := func(lines ...string) (output []byte) {
		for _, line := range lines {
			var err error
			output, err = cluster.RunCommand(strings.Fields(line)...)
			require.NoError(t, err)
		}
		return output
	}
	waitForDelete := func(path string) {
		for start := time.Now(); strings.Contains(string(runLines("ls -r")), path); time.Sleep(200 * time.Millisecond) {
			require.Less(t, time.Since(start), testcluster.WaitTimeout, "%s was not deleted", path)
		}
	}
	runLines("put - builds/1/app", "put - builds/2/app", "put - builds/3/app",
		"backup create --prefix builds/3/ "+target, "rm builds/3/app", "backup restore "+target)

	for _, node := range cluster.Nodes {
		node.Binary = *previousBinary
	}
	cluster.InstallCurrentBinary()
	for _, node := range cluster.Nodes {
		node.Stop()
		node.Binary = ""
		node.Start()
		cluster.WaitUntilHealthy()
	}
	runLines("retention set builds/ 1s --keep-last 1", "retention set logs/ 2s", "put - logs/1")
	waitForDelete("logs/1") // The same scan has passed over the builds.
	require.Regexp(t, `(?s)builds/1/app.*builds/2/app.*builds/3/app`, string(runLines("ls -r builds/")))
	require.Regexp(t, `Retention +1 rule with --keep-last STOPPED .*upgrade finalize`, string(runLines("status")))
	_, err := cluster.RunCommand("backup", "restore", target)
	require.ErrorContains(t, err, "dedupvol upgrade finalize")

	runLines("upgrade finalize")
	waitForDelete("builds/1/app")
	require.Regexp(t, `(?s)builds/2/app.*builds/3/app`, string(runLines("ls -r builds/")))
}
