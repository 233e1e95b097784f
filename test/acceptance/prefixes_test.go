package acceptance_test

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/fstest"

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
	runLine := func(line string) string {
		output, err := cluster.RunCommand(strings.Fields(line)...)
		require.NoError(t, err)
		return string(output)
	}
	requireFailure := func(line, message string) {
		_, err := cluster.RunCommand(strings.Fields(line)...)
		require.ErrorContains(t, err, message)
	}
	requireUsage := func(expectedCount, expectedBytes int) {
		var report schema.UsageReport
		require.NoError(t, json.Unmarshal([]byte(runLine("du --json team/")), &report))
		require.Len(t, report.Children, expectedCount)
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
