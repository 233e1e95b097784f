package localtree

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

// describeDirectory maps each name to its mode, content or target, and time, without the code under test.
func describeDirectory(t *testing.T, directory string) map[string]string {
	described := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(name string, _ fs.DirEntry, err error) error {
		require.NoError(t, err)
		local := filepath.Join(directory, name)
		info, err := os.Lstat(local)
		require.NoError(t, err)
		target, _ := os.Readlink(local)
		var data []byte
		if info.Mode().IsRegular() {
			data, err = os.ReadFile(local)
		}
		described[name] = fmt.Sprintf("%s %x %q %s", info.Mode(), sha256.Sum256(data), target, info.ModTime())
		return err
	}))
	return described
}

func listDirectory(t *testing.T, directory string) (names []string) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func TestExtract(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	node, err := url.Parse(urls[0])
	require.NoError(t, err)
	var readCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == wire.TreeReadRoute || r.URL.RawQuery != "" {
			readCount.Add(1)
		}
		httputil.NewSingleHostReverseProxy(node).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	remote, err := client.New(client.Config{Endpoints: []string{proxy.URL}, Token: cluster.RootToken.FormatBearer()})
	require.NoError(t, err)
	defer remote.Close()

	// All directories are below parent, because t.TempDir cannot remove one without write permission.
	parent, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer parent.Close()
	t.Chdir(parent.Name())
	require.NoError(t, os.Mkdir("all", 0o700))
	defer func() { require.NoError(t, removeAll(parent, "all")) }()
	t.Chdir("all")
	outside := createDirectory(t, fstest.MapFS{"file": {Data: []byte("outside")}})
	require.NoError(t, os.CopyFS("source", fstest.MapFS{
		"bin/tool": {Data: []byte("#!")}, "frozen/file": {Data: []byte("frozen")}, "empty": {}, "nested/empty": {Mode: fs.ModeDir},
		"large": {Data: make([]byte, wire.MaxPackedFileSize+1)}, "name with \\ and é?%": {Data: []byte("odd")},
		"absolute": {Data: []byte(outside), Mode: fs.ModeSymlink}, "bin/dangling": {Data: []byte("../../x"), Mode: fs.ModeSymlink},
	}))
	for name, mode := range map[string]fs.FileMode{".": 0o750, "bin/tool": 0o777, "frozen/file": 0o400, "frozen": 0o555} {
		require.NoError(t, os.Chmod(filepath.Join("source", name), mode))
	}
	expected, outsideBefore := describeDirectory(t, "source"), describeDirectory(t, outside)
	_, err = remote.SaveTree(t.Context(), "tree", &scanDirectory(t, "source", &ScanOptions{KeepsTimes: true}).TreeSource, nil)
	require.NoError(t, err)
	extract := func(ctx context.Context, directory string, options *ExtractOptions) error {
		var treeOptions client.TreeOptions
		if options != nil && options.Cache != nil {
			treeOptions.Cache = options.Cache
		}
		opened, err := remote.OpenTree(ctx, "tree", &treeOptions)
		require.NoError(t, err)
		defer opened.Close()
		members, err := opened.ListPart(ctx, "")
		require.NoError(t, err)
		return Extract(ctx, opened, members, directory, options)
	}

	t.Run("an absent or empty directory equals the source", func(t *testing.T) {
		require.NoError(t, os.Mkdir("empty", 0o700))
		for _, directory := range []string{"absent/nested/", "empty"} {
			require.NoError(t, extract(t.Context(), directory, nil))
			require.Equal(t, expected, describeDirectory(t, directory))
		}
	})

	t.Run("existing links are replaced, and not followed", func(t *testing.T) {
		require.NoError(t, extract(t.Context(), "existing", nil))
		for name, target := range map[string]string{"bin": outside, "large": outside + "/file", "nested": "frozen"} {
			require.NoError(t, os.RemoveAll("existing/"+name))
			require.NoError(t, os.Symlink(target, "existing/"+name))
		}
		require.NoError(t, os.Remove("existing/empty"))
		require.NoError(t, os.Link(outside+"/file", "existing/empty"))
		require.NoError(t, os.WriteFile("existing/own", nil, 0o600))
		require.NoError(t, extract(t.Context(), "existing", nil))
		actual := describeDirectory(t, "existing")
		require.Contains(t, actual, "own")
		delete(actual, "own")
		actual["."] = expected["."]
		require.Equal(t, expected, actual)
		require.Equal(t, outsideBefore, describeDirectory(t, outside))
	})

	t.Run("only the entries that differ are replaced", func(t *testing.T) {
		require.NoError(t, extract(t.Context(), "updated", nil))
		statFile := func(name string) fs.FileInfo {
			info, err := os.Lstat("updated/" + name)
			require.NoError(t, err)
			return info
		}
		large, tool := statFile("large"), statFile("bin/tool")
		require.NoError(t, os.WriteFile("updated/bin/tool", []byte("ed"), 0))
		require.NoError(t, os.Chtimes("updated/bin/tool", tool.ModTime(), tool.ModTime()))
		require.NoError(t, os.Chtimes("updated/frozen/file", time.Now(), time.Unix(1, 0)))
		require.NoError(t, os.Chmod("updated/empty", 0o601))
		require.NoError(t, os.Chmod("updated/nested/empty", 0o701))
		require.NoError(t, extract(t.Context(), "updated", nil))
		actual := describeDirectory(t, "updated")
		actual["."] = expected["."]
		require.Equal(t, expected, actual)
		require.True(t, os.SameFile(large, statFile("large")))

		// The files behind a link are equal, but the link is replaced.
		require.NoError(t, os.Rename("updated/bin", "updated/moved"))
		require.NoError(t, os.Symlink("moved", "updated/bin"))
		require.NoError(t, extract(t.Context(), "updated", nil))
		require.Equal(t, expected["bin/tool"], describeDirectory(t, "updated")["bin/tool"])
	})

	t.Run("the modes of a tree without times ignore the umask", func(t *testing.T) {
		_, err = remote.SaveTree(t.Context(), "untimed", &scanDirectory(t, "source", nil).TreeSource, nil)
		require.NoError(t, err)
		opened, err := remote.OpenTree(t.Context(), "untimed", nil)
		require.NoError(t, err)
		defer opened.Close()
		members, err := opened.ListPart(t.Context(), "")
		require.NoError(t, err)
		defer syscall.Umask(syscall.Umask(0o027))
		for range 2 { // The target is first absent, and then has other modes.
			require.NoError(t, Extract(t.Context(), opened, members, "untimed", nil))
			require.Equal(t, scanDirectory(t, "source", nil).Entries, scanDirectory(t, "untimed", nil).Entries)
			require.NoError(t, errors.Join(os.Chmod("untimed/bin", 0o700), os.Chmod("untimed/frozen/file", 0o600)))
		}
	})

	t.Run("a failure leaves nothing", func(t *testing.T) {
		require.NoError(t, os.Mkdir("failed", 0o700))
		for _, directory := range []string{"failed", "failed/absent"} {
			ctx, cancel := context.WithCancel(t.Context())
			err := extract(ctx, directory, &ExtractOptions{OnFile: func(int64) {
				assert.NoFileExists(t, directory+"/large")
				cancel()
			}})
			require.ErrorIs(t, err, context.Canceled)
			require.Empty(t, listDirectory(t, "failed"))
		}
	})

	t.Run("an interrupted merge is marked until it is repeated", func(t *testing.T) {
		require.NoError(t, os.MkdirAll("conflict/large/own", 0o700))
		require.ErrorContains(t, extract(t.Context(), "conflict", nil), `replace "large"`)
		_, err := Scan(t.Context(), "conflict", nil)
		require.ErrorContains(t, err, "interrupted")
		require.NoError(t, os.Remove("conflict/large/own"))
		require.NoError(t, extract(t.Context(), "conflict", nil))
		require.Equal(t, listDirectory(t, "source"), listDirectory(t, "conflict"))
	})

	t.Run("the cache survives edits, and is verified", func(t *testing.T) {
		options := &ExtractOptions{Cache: openTestCache(t)}
		require.NoError(t, extract(t.Context(), "first", options))
		for _, name := range []string{"bin/tool", "large"} {
			require.NoError(t, os.WriteFile("first/"+name, []byte("ed"), 0))
		}
		readCount.Store(0)
		require.NoError(t, extract(t.Context(), "second", options))
		require.Equal(t, expected, describeDirectory(t, "second"))
		require.Zero(t, readCount.Load())

		for _, data := range [][]byte{[]byte("#!"), make([]byte, wire.MaxPackedFileSize+1)} {
			name := options.Cache.getName(sha256.Sum256(data))
			data[0]++
			require.NoError(t, os.WriteFile(name, data, 0))
		}
		for _, directory := range []string{"third", "fourth"} {
			readCount.Store(0)
			require.NoError(t, extract(t.Context(), directory, options))
			require.Equal(t, expected, describeDirectory(t, directory))
		}
		require.Zero(t, readCount.Load(), "the damaged contents were replaced")
	})

	t.Run("extracted files need no hashing", func(t *testing.T) {
		skipWithoutChangeTimes(t)
		cache := openTestCache(t)
		require.NoError(t, extract(t.Context(), "indexed", &ExtractOptions{Cache: cache, OnFile: func(int64) { waitForNextTick() }}))
		require.NoError(t, os.WriteFile("indexed/bin/tool", []byte("ed"), 0))
		require.Equal(t, 1, countHashed(t, "indexed", cache))
	})
}
