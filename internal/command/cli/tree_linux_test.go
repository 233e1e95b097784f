package cli

import (
	"archive/tar"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

// listPaths returns the last column of the output of ls.
func listPaths(t *testing.T, line string) string {
	return strings.TrimSpace(regexp.MustCompile(`(?m)^\S+ +\S+  (.*)\n`).ReplaceAllString(requireSuccess(t, line), "$1 "))
}

func TestTreeCommands(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	t.Chdir(t.TempDir())
	t.Setenv("DEDUPVOL_ENDPOINTS", strings.Join(urls, ","))
	t.Setenv(tokenVariable, cluster.RootToken.FormatBearer())
	require.NoError(t, os.CopyFS("source", fstest.MapFS{
		"src/main.c": {Data: []byte("main")}, "src/lib/util.c": {Data: []byte("util")}, "src/main.o": {Data: []byte("object")},
		"tool": {Data: []byte("#!"), Mode: 0o755}, "link": {Data: []byte("tool"), Mode: fs.ModeSymlink},
		"large": {Data: make([]byte, client.MaxBatchFileSize+1)},
	}))
	requireSuccess(t, "put --tree --times source ci/tree")

	t.Run("get", func(t *testing.T) {
		for line, expected := range map[string]string{
			"ci/tree whole": "source", "ci/tree/ slash": "source", "ci/tree/src part": "source/src",
		} {
			requireSuccess(t, "get -r "+line)
			require.Equal(t, describeTree(t, expected), describeTree(t, strings.Fields(line)[1]), line)
		}
		requireSuccess(t, "get -r --exclude *.o --exclude lib/ ci/tree/src filtered")
		require.Equal(t, "main.c", listNames(t, "filtered"))
		requireSuccess(t, "get -r --exclude /tree/src ci parent")
		require.Equal(t, "tree tree/large tree/link tree/tool", listNames(t, "parent"))

		require.Equal(t, "main", requireSuccess(t, "get ci/tree/src/main.c -"))
		requireSuccess(t, "get ci/tree/tool .")
		require.Equal(t, statEntry(t, "source/tool").Mode(), statEntry(t, "tool").Mode())
		header, err := tar.NewReader(strings.NewReader(requireSuccess(t, "get -r ci/tree/src -"))).Next()
		require.NoError(t, err)
		require.Equal(t, "./", header.Name)
		requireFailure(t, "get ci/tree local", "use -r")
		requireFailure(t, "get ci/tree/link -", `symbolic link to "tool"`)
		requireFailure(t, "get -r ci/tree/absent local", `no member "absent"`)
		require.NoFileExists(t, "local")
	})

	t.Run("ls, stat and du", func(t *testing.T) {
		require.Equal(t, "ci/tree  (tree of 5 files)", listPaths(t, "ls ci/"))
		require.Equal(t, "ci/tree/large ci/tree/link -> tool ci/tree/src/ ci/tree/tool", listPaths(t, "ls ci/tree/"))
		require.Equal(t, "ci/tree/src/main.c ci/tree/src/main.o", listPaths(t, "ls ci/tree/src/m"))
		require.Equal(t, "ci/tree/src/lib/ ci/tree/src/lib/util.c", listPaths(t, "ls -r ci/tree/src/l"))
		require.Contains(t, listPaths(t, "ls -r ci/tree"), "ci/tree/src/lib/util.c")
		require.Contains(t, requireSuccess(t, "stat ci/tree"), "5 files, 9 entries")
		require.Contains(t, requireSuccess(t, "stat --json ci/tree/src/main.o"), `"size": 6`)
		requireFailure(t, "stat ci/tree/absent", "not found")
		require.Regexp(t, `4 B +1 .* "ci/tree/src/lib/"\n14 B +3 .* "ci/tree/src/"\n$`, requireSuccess(t, "du ci/tree/src/"))
	})

	t.Run("cp and rm", func(t *testing.T) {
		for line, target := range map[string]string{
			"cp ci/tree copies/": "copies/tree", "cp -r ci/tree second/": "second", "cp -r ci third": "third/tree",
		} {
			requireSuccess(t, line)
			requireSuccess(t, "get -r "+target+" "+target)
			require.Equal(t, describeTree(t, "source"), describeTree(t, target), line)
		}
		requireSuccess(t, "cp -r ci/tree/src sources")
		requireSuccess(t, "get -r sources sources")
		require.Equal(t, describeTree(t, "source/src"), describeTree(t, "sources"))
		requireSuccess(t, "cp ci/tree/src/main.c files/")
		require.Equal(t, "main", requireSuccess(t, "get files/main.c -"))

		requireFailure(t, "rm -r second/src", "deleted or replaced whole")
		requireSuccess(t, "rm second")
		requireSuccess(t, "rm -r sources")
		require.Empty(t, requireSuccess(t, "ls s"))
	})

	t.Run("a tree and ordinary paths do not share a name", func(t *testing.T) {
		requireSuccess(t, "put --tree source pair/tree")
		requireSuccess(t, "put -r source pair/files")
		for _, line := range []string{"put -r source pair/tree", "put -r source pair/tree/", "cp -r pair/files pair/tree"} {
			requireFailure(t, line, `"pair/tree" is a tree`)
		}
		for _, line := range []string{"put --tree source pair/files", "cp -r pair/tree pair/files", "cp pair/tree/src pair/files"} {
			requireFailure(t, line, `ordinary files under "pair/files/"`)
		}
		requireSuccess(t, "put - pair/tree/tool")
		requireFailure(t, "get -r pair/tree ambiguous", `ordinary files under "pair/tree/"`)
		requireSuccess(t, "rm -r pair/tree/")
		requireSuccess(t, "get -r pair/tree ambiguous")
	})

	t.Run("put", func(t *testing.T) {
		getHash := func() string { return regexp.MustCompile(`sha256.*`).FindString(requireSuccess(t, "stat untimed")) }
		requireSuccess(t, "put --tree source untimed")
		before := getHash()
		require.NoError(t, os.Chtimes("source/tool", time.Time{}, time.Unix(1, 0)))
		requireSuccess(t, "put --tree --cache-dir source/.cache source untimed")
		require.Equal(t, before, getHash(), "neither a time nor the cache is part of the tree")
		requireSuccess(t, "put --tree --exclude src --exclude .cache source untimed")
		require.NotContains(t, listPaths(t, "ls untimed/"), "src")

		requireFailure(t, "put --tree --if-absent source untimed", "precondition")
		requireFailure(t, "put --tree source/tool x", "not a directory")
		requireFailure(t, "put --tree source x/", "needs a name")
		requireFailure(t, "put -r --times source x", "need --tree")
	})
}
