package cli

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

// describeTree maps each name below directory to its mode and content, and to its time unless it is a symbolic link.
func describeTree(t *testing.T, directory string) map[string]string {
	described := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(name string, _ fs.DirEntry, err error) error {
		require.NoError(t, err)
		info := statEntry(t, filepath.Join(directory, name))
		data, _ := os.ReadFile(filepath.Join(directory, name))
		if described[name] = fmt.Sprintf("%s %.20q %d", info.Mode(), data, len(data)); info.Mode()&fs.ModeSymlink == 0 {
			described[name] += " " + info.ModTime().String()
		}
		return nil
	}))
	delete(described, ".")
	return described
}

func statEntry(t *testing.T, name string) fs.FileInfo {
	info, err := os.Lstat(name)
	require.NoError(t, err)
	return info
}

func listNames(t *testing.T, directory string) string {
	var names []string
	for name := range describeTree(t, directory) {
		names = append(names, name)
	}
	slices.Sort(names)
	return strings.Join(names, " ")
}

func TestRecursiveTransfers(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	t.Chdir(t.TempDir())
	t.Setenv("DEDUPVOL_ENDPOINTS", strings.Join(urls, ","))
	t.Setenv(tokenVariable, cluster.RootToken.FormatBearer())
	large := make([]byte, client.MaxBatchFileSize+1)
	require.NoError(t, os.CopyFS("source", fstest.MapFS{
		"src/main.c": {Data: []byte("main")}, "src/main.o": {Data: []byte("object")}, "large": {Data: large},
		"private/key": {Data: []byte("key")}, "frozen/tool": {Data: []byte("tool")}, "nested/empty": {Mode: fs.ModeDir},
		"link": {Data: []byte("src/main.c"), Mode: fs.ModeSymlink},
	}))
	for name, mode := range map[string]fs.FileMode{
		"src/main.o": 0o666, "large": 0o640, "private/key": 0o400, "private": 0o700,
		"frozen/tool": 0o555, "frozen": 0o555,
	} {
		require.NoError(t, os.Chmod("source/"+name, mode))
	}
	// A directory without a marker gets the time of its newest entry.
	for index, names := range [][]string{
		{"src/main.c"}, {"src/main.o", "src"}, {"nested/empty", "nested"}, {"private"}, {"private/key"}, {"large"},
	} {
		for _, name := range names {
			require.NoError(t, os.Chtimes("source/"+name, time.Time{}, time.Unix(1e9+int64(index), 123456789)))
		}
	}
	t.Cleanup(func() {
		frozen, _ := filepath.Glob("*/frozen")
		for _, name := range frozen {
			require.NoError(t, os.Chmod(name, 0o700))
		}
	})
	requireSuccess(t, "put -r source saved")

	t.Run("round trip", func(t *testing.T) {
		requireSuccess(t, "cp -r saved copied")
		requireSuccess(t, "get -r copied target")
		require.Equal(t, describeTree(t, "source"), describeTree(t, "target"))
		require.NotContains(t, requireSuccess(t, "ls -r saved/"), "saved/src/\n")
		requireSuccess(t, "put -r source/nested/empty empty")
		requireSuccess(t, "get -r empty empty")
		require.DirExists(t, "empty")
		requireFailure(t, "get -r absent absent", "not found")
		require.NoDirExists(t, "absent")
	})

	t.Run("second get keeps the files that match", func(t *testing.T) {
		requireSuccess(t, "get -r saved again")
		changed := statEntry(t, "again/src/main.c")
		require.NoError(t, os.WriteFile("again/src/main.c", []byte("MAIN"), 0o600))
		require.NoError(t, os.Chtimes("again/src/main.c", time.Time{}, changed.ModTime()))
		require.NoError(t, os.Chmod("again/src/main.o", 0o600))
		require.NoError(t, os.Chtimes("again/large", time.Time{}, time.Now()))
		kept := map[string]fs.FileInfo{}
		for _, name := range []string{"large", "src/main.o", "frozen/tool", "link"} {
			kept[name] = statEntry(t, "again/"+name)
		}
		requireSuccess(t, "get -r saved again")
		for name, before := range kept {
			require.True(t, os.SameFile(before, statEntry(t, "again/"+name)), name)
		}
		expected, actual := describeTree(t, "source"), describeTree(t, "again")
		expected["src"] = actual["src"] // It existed, and one of its files was replaced.
		require.Equal(t, expected, actual)
	})

	t.Run("exclude", func(t *testing.T) {
		const flags = "--exclude *.{o,a} --exclude private/ --exclude /tool --exclude large/ --exclude ./nested/** " +
			"--exclude frozen"
		const expected = "large link nested src src/main.c"
		requireSuccess(t, "get -r "+flags+" saved partial")
		require.Equal(t, expected, listNames(t, "partial"))
		requireSuccess(t, "put -r "+flags+" source filtered")
		requireSuccess(t, "get -r filtered filtered")
		require.Equal(t, expected, listNames(t, "filtered"))
		requireFailure(t, "put -r --exclude [ source filtered", "not a valid pattern")
		requireFailure(t, "get --exclude a saved/large file", "needs -r")
	})

	t.Run("a second put updates a marker that is no longer needed", func(t *testing.T) {
		require.NoError(t, os.CopyFS("shared", fstest.MapFS{"first/file": {}, "second/file": {}}))
		require.NoError(t, os.Chmod("shared/first", 0o700))
		requireSuccess(t, "put -r shared shared")
		expected := statEntry(t, "shared/second").Mode()
		require.NoError(t, os.Chmod("shared/first", expected))
		requireSuccess(t, "put -r shared shared")
		requireSuccess(t, "get -r shared shared-target")
		require.Equal(t, expected, statEntry(t, "shared-target/first").Mode())
		require.NotContains(t, requireSuccess(t, "ls -r shared/"), "second/\n")
	})

	t.Run("a local link is replaced, unless it leaves the target", func(t *testing.T) {
		requireSuccess(t, "put - linked/a/b/c/file")
		require.NoError(t, os.CopyFS("linked", fstest.MapFS{
			"a/b": {Data: []byte("../real"), Mode: fs.ModeSymlink}, "real": {Mode: fs.ModeDir},
		}))
		requireFailure(t, "get -r linked/a linked/a", "escapes")
		requireSuccess(t, "get -r linked linked")
		require.Equal(t, "a a/b a/b/c a/b/c/file real", listNames(t, "linked"))
	})

	t.Run("a marker with an empty element is refused", func(t *testing.T) {
		requireSuccess(t, "put -r source/nested/empty doubled//")
		requireFailure(t, "get -r doubled doubled", "not a valid name")
	})

	t.Run("a time beyond 2262 stays in the future", func(t *testing.T) {
		requireSuccess(t, "put --metadata file-mtime=2400-01-01T00:00:00Z - future/file")
		requireSuccess(t, "get -r future future")
		require.True(t, statEntry(t, "future/file").ModTime().After(time.Now()))
	})

	t.Run("special bits are not restored", func(t *testing.T) {
		requireSuccess(t, "put --metadata file-mode=6755 --metadata file-mtime=never - special/file")
		requireSuccess(t, "get -r special special")
		require.Equal(t, fs.FileMode(0o755), statEntry(t, "special/file").Mode())
	})

	t.Run("a new time is no conflict and no version", func(t *testing.T) {
		require.NoError(t, os.CopyFS("built", fstest.MapFS{"tool": {Data: []byte("1")}}))
		require.NoError(t, syscall.Mkfifo("built/pipe", 0o600))
		requireSuccess(t, "protect set release/ --immutable")
		requireSuccess(t, "protect set draft/ --trash 1h")
		requireSuccess(t, "put built/tool release/single/tool")
		for round := range 2 {
			require.NoError(t, os.Chtimes("built/tool", time.Time{}, time.Unix(int64(round+1), 0)))
			for _, target := range []string{"release/1", "release/single", "draft"} {
				requireSuccess(t, "put -r built "+target)
			}
		}
		require.Empty(t, requireSuccess(t, "trash ls draft/"))
		require.NoError(t, os.Chmod("built/tool", 0o600))
		requireFailure(t, "put -r built release/1", "file-mode")
	})
}
