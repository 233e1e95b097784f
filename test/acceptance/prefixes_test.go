package acceptance_test

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

func TestPrefixCommands(t *testing.T) {
	t.Parallel()
	// More than one page of directories, and of the trash.
	const fileCount = 1100
	cluster, source, tree := testcluster.Start(t, testcluster.Config{NodeCount: 3}), t.TempDir(), fstest.MapFS{}
	for index := range fileCount {
		tree[fmt.Sprint(index, "/log")] = &fstest.MapFile{Data: fmt.Append(nil, index%10)}
	}
	require.NoError(t, os.CopyFS(source, tree))
	runLine := newLineRunner(t, cluster)
	requireFailure := func(line, message string) {
		_, err := cluster.RunCommand(strings.Fields(line)...)
		require.ErrorContains(t, err, message)
	}
	requireUsage := func(expectedCount, expectedBytes int) {
		var report schema.UsageReport
		require.NoError(t, json.Unmarshal([]byte(runLine("du --json team/")), &report))
		var childFileCount int64
		for _, child := range report.Children {
			childFileCount += child.FileCount
		}
		require.Len(t, report.Children, fileCount, "a directory is listed while it has files or trash")
		require.EqualValues(t, expectedCount, childFileCount)
		require.EqualValues(t, expectedCount, report.FileCount)
		require.EqualValues(t, expectedBytes, report.LogicalBytes)
	}

	runLine("protect set team/ --trash 1d")
	runLine("put -r " + source + " team")
	require.Equal(t, fileCount, strings.Count(runLine("rm -r --dry-run team"), "\n"))
	requireUsage(fileCount, fileCount)
	runLine("rm -r team")
	requireUsage(0, 0)

	cluster.KillNodes()
	cluster.StartNodes()
	require.Equal(t, fileCount, strings.Count(runLine("trash ls team/"), "\n"))
	runLine("put - team/7/log")
	runLine("trash restore -r team")
	requireUsage(fileCount, fileCount-1)
	runLine("trash restore team/7/log")
	require.Equal(t, "7", runLine("get team/7/log -"))
	runLine("trash purge -r team")
	requireFailure("trash restore -r team", "nothing to restore")

	runLine("quota set team/ 1.1kB")
	runLine("protect set team/ --immutable")
	require.Regexp(t, `"team/" +true +1d`, runLine("protect ls"))
	require.Contains(t, runLine("quota ls"), "100% of 1.1 KiB")
	requireFailure("cp team/7/log team/copy", "quota exceeded")
	requireFailure("put - team/7/log", "immutable")
	requireFailure("rm -r team", "immutable")
	requireUsage(fileCount, fileCount)
}

func TestSizeRuleFromTheCommandLine(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
	runLine := newLineRunner(t, cluster)
	for _, path := range []string{"cache/old", "cache/new"} {
		require.NoError(t, cluster.Nodes[0].PutFile(t.Context(), path, make([]byte, 1024)))
	}
	for message, arguments := range map[string][]string{
		"needs an AGE or --max-size": {}, "AGE is empty": {"", "--max-size", "1KiB"}, "is not a size": {"--max-size", ""},
		"less than 1 byte": {"1d", "--max-size", "0"}, "--keep-reported is empty": {"1d", "--keep-reported", ""},
	} {
		_, err := cluster.RunCommand(append([]string{"retention", "set", "cache/"}, arguments...)...)
		require.ErrorContains(t, err, message)
	}
	require.Contains(t, runLine("retention set cache/ --max-size 1KiB --dry-run"), "1 file of 1.0 KiB")
	runLine("retention set cache/ --max-size 2KiB --keep-reported 1h")
	require.Regexp(t, `"cache/" +- +--max-size 2KiB --keep-reported 1h +active, 2.0 KiB used`, runLine("retention ls"))
}

func TestRetentionKeepsReadAndNewestFiles(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 3})
	runLine := newLineRunner(t, cluster)
	for _, path := range []string{"builds/1/log", "builds/2/log", "builds/3/log", "cache/read", "cache/unread"} {
		runLine("put - " + path)
	}
	runLine("retention set builds/ 1s --keep-last 2")
	runLine("retention set cache/ 10s --since-read")
	deadline := time.Now().Add(testcluster.WaitTimeout)
	for strings.Contains(runLine("ls -r cache/"), "unread") || strings.Contains(runLine("ls -r builds/"), "builds/1/") {
		require.True(t, time.Now().Before(deadline), "retention deleted too little")
		runLine("get cache/read -")
		time.Sleep(500 * time.Millisecond)
	}
	for _, path := range []string{"builds/2/log", "builds/3/log", "cache/read"} {
		runLine("stat " + path)
	}
}

func TestRestorePausesRetentionUntilItIsResumed(t *testing.T) {
	t.Parallel()
	cluster, target := testcluster.Start(t, testcluster.Config{NodeCount: 3}), t.TempDir()
	runLine := newLineRunner(t, cluster)
	runLine("put - builds/1/log")
	runLine("retention set builds/ 1s --keep-last 1")
	runLine("backup create " + target)
	require.Contains(t, runLine("backup restore --json "+target), `"paused_rules":["builds/"]`)
	runLine("put - builds/2/log")
	time.Sleep(time.Second) // the age of the rule
	require.Regexp(t, `"builds/" +1s +--keep-last 1 +paused`, runLine("retention ls"))
	require.Contains(t, runLine("retention resume --dry-run builds/"), `"builds/1/log"`)
	require.Regexp(t, `Retention +1 rule PAUSED .*retention resume`, runLine("status"))
	runLine("stat builds/1/log")

	require.Contains(t, runLine("retention resume builds/"), "active")
	for deadline := time.Now().Add(testcluster.WaitTimeout); strings.Contains(runLine("ls -r builds/"), "builds/1/"); {
		require.True(t, time.Now().Before(deadline), "the resumed rule deleted nothing")
		time.Sleep(500 * time.Millisecond)
	}
	require.NotContains(t, runLine("status"), "PAUSED")
	require.Contains(t, runLine("retention pause builds/2/"), "paused")
}

// newLineRunner returns a function that runs a command line, requires its success and returns its output.
func newLineRunner(t *testing.T, cluster *testcluster.Cluster) func(line string) string {
	return func(line string) string {
		output, err := cluster.RunCommand(strings.Fields(line)...)
		require.NoError(t, err)
		return string(output)
	}
}
