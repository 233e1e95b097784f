package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

// runLine runs a command line with "input" as standard input, and returns standard output.
func runLine(t *testing.T, line string) (string, error) {
	var output bytes.Buffer
	root := newRootCommand()
	root.Reader, root.Writer, root.ErrWriter = strings.NewReader("input"), &output, t.Output()
	err := root.Run(t.Context(), strings.Split("dedupvol "+line, " "))
	return output.String(), err
}

func requireSuccess(t *testing.T, line string) string {
	t.Helper()
	output, err := runLine(t, line)
	require.NoError(t, err, line)
	return output
}

func requireFailure(t *testing.T, line, message string) {
	t.Helper()
	_, err := runLine(t, line)
	require.ErrorContains(t, err, message, line)
}

func requireEntryCount(t *testing.T, directory string, expected int) {
	t.Helper()
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, expected)
}

func TestFileCommands(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("token", []byte(cluster.RootToken.FormatBearer()+"\r\n"), 0o600))
	t.Setenv("DEDUPVOL_TOKEN_FILE", "token")
	t.Setenv("DEDUPVOL_ENDPOINTS", strings.Join(urls, ", "))

	t.Run("tree", func(t *testing.T) {
		tree := fstest.MapFS{
			"empty": {}, "bin/tool": {Data: []byte("#!"), Mode: 0o755}, "large": {Data: make([]byte, 2<<20)},
			"link": {Data: []byte("bin/tool"), Mode: os.ModeSymlink},
		}
		require.NoError(t, os.CopyFS("source", tree))
		for _, line := range []string{
			"put -r source a", "put - ab", "put - a", "cp -r a b", "rm -r a", "get -r b target",
		} {
			requireSuccess(t, line)
		}
		describeFile := func(name string) string {
			info, err := os.Lstat(name)
			require.NoError(t, err)
			data, err := os.ReadFile(name)
			require.NoError(t, err)
			return info.Mode().String() + string(data)
		}
		for name := range tree {
			require.Equal(t, describeFile("source/"+name), describeFile("target/"+name))
		}
		require.Regexp(t, `^\S+ +5  ab\n$`, requireSuccess(t, "ls -r a"))
		require.Equal(t, "input", requireSuccess(t, "get ab -"))
		requireFailure(t, "put --if-absent - ab", "precondition")
		requireFailure(t, "cp -r b b/c", "inside the source")
		requireFailure(t, "rm b", "use -r")
		requireFailure(t, "rm -r a", "not found")
		requireFailure(t, "rm -r ", "PATH")
	})

	t.Run("content type", func(t *testing.T) {
		tree := fstest.MapFS{"small.json": {Data: []byte("{}")}, "large.png": {Data: make([]byte, 1<<20)}, "plain": {}}
		require.NoError(t, os.CopyFS("typed", tree))
		for _, line := range []string{
			"put -r typed t", "put - t/piped.pdf", "put typed/small.json t/renamed",
			"put --content-type a/b - t/explicit.pdf",
		} {
			requireSuccess(t, line)
		}
		for name, expected := range map[string]string{
			"small.json": "application/json", "large.png": "image/png", "plain": "application/octet-stream",
			"piped.pdf": "application/pdf", "renamed": "application/json", "explicit.pdf": "a/b",
		} {
			require.Contains(t, requireSuccess(t, "stat t/"+name), expected, name)
		}
	})

	t.Run("file and directory of one name", func(t *testing.T) {
		for _, path := range []string{"a", "a.txt", "a/f"} {
			requireSuccess(t, "put - mixed/"+path)
		}
		requireFailure(t, "get -r mixed mixed", `both "mixed/a" and "mixed/a/f" are stored`)
		require.NoError(t, os.MkdirAll("occupied/a", 0o777))
		requireFailure(t, "get mixed/a occupied", "a local directory has this name")
	})

	t.Run("control characters", func(t *testing.T) {
		requireSuccess(t, "put - c\x1b[2J")
		require.Contains(t, requireSuccess(t, "ls c"), `"c\x1b[2J"`)
		require.NotContains(t, requireSuccess(t, "stat c\x1b[2J"), "\x1b")
	})

	t.Run("confinement", func(t *testing.T) {
		require.NoError(t, os.CopyFS(".", fstest.MapFS{
			"outside": {Mode: os.ModeDir}, "inside/link": {Data: []byte("../outside"), Mode: os.ModeSymlink},
		}))
		requireSuccess(t, "put - dots/../outside/file")
		requireSuccess(t, "put - linked/link/file")
		requireFailure(t, "get -r dots inside", "not a valid name")
		requireFailure(t, "get -r linked inside", "link")
		requireEntryCount(t, "outside", 0)
	})
}

func TestGetLimitsConcurrentRequests(t *testing.T) {
	t.Setenv(tokenVariable, "test")
	for _, test := range []struct {
		flags                   []string
		fileSize, expectedCount int64
	}{{nil, 1 << 20, 16}, {nil, 1<<20 + 1, 16}, {[]string{"-j", "3"}, 1 << 20, 3}} {
		var files []string
		for index := range 500 {
			files = append(files, fmt.Sprintf(`{"path": "tree/%03d", "size": %d}`, index, test.fileSize))
		}
		var distinctRequests sync.Map // A hedge repeats the path and the body.
		var requestCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodHead {
				http.NotFound(w, r)
				return
			}
			if r.Method == http.MethodPost || strings.Contains(r.URL.Path, "/tree/") {
				body, _ := io.ReadAll(r.Body)
				if _, isRepeated := distinctRequests.LoadOrStore(r.URL.Path+string(body), nil); !isRepeated {
					requestCount.Add(1)
				}
				<-r.Context().Done()
			}
			fmt.Fprintf(w, `{"files": [%s]}`, strings.Join(files, ","))
		}))
		t.Cleanup(server.Close)
		ctx, cancel := context.WithCancel(t.Context())
		arguments := append([]string{"dedupvol", "--endpoints", server.URL, "get", "-r"}, test.flags...)
		result := make(chan error, 1)
		go func() { result <- newRootCommand().Run(ctx, append(arguments, "tree", t.TempDir())) }()
		isAtLimit := func() bool { return requestCount.Load() >= test.expectedCount }
		require.Eventually(t, isAtLimit, time.Minute, 50*time.Millisecond)
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
		require.Equal(t, test.expectedCount, requestCount.Load())
	}
}

func TestFailedGetKeepsExistingFile(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("X-Checksum-Sha256", strings.Repeat("1", 64))
		_, _ = w.Write([]byte("corrupt"))
	}))
	defer server.Close()
	t.Chdir(t.TempDir())
	t.Setenv(tokenVariable, "test")
	require.NoError(t, os.WriteFile("file", []byte("old"), 0o600))
	requireFailure(t, "--endpoints "+server.URL+" get file .", "hash mismatch")
	data, err := os.ReadFile("file")
	require.NoError(t, err)
	require.Equal(t, "old", string(data))
	requireEntryCount(t, ".", 1)
}

func TestPutNamesFileThatChanges(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	t.Chdir(t.TempDir())
	t.Setenv(tokenVariable, cluster.RootToken.FormatBearer())
	node, err := url.Parse(urls[0])
	require.NoError(t, err)
	const size = 2 << 20
	for _, replacement := range [][]byte{bytes.Repeat([]byte("x"), size), []byte("truncated"), make([]byte, size+1)} {
		require.NoError(t, os.WriteFile("log", make([]byte, size), 0o600))
		// The first request follows the hashing, and precedes the upload.
		replaceFile := sync.OnceValue(func() error { return os.WriteFile("log", replacement, 0o600) })
		proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
			_ = replaceFile()
			request.SetURL(node)
		}})
		t.Cleanup(proxy.Close)
		requireFailure(t, "--endpoints "+proxy.URL+" put log log", `"log" changed while it was being saved`)
		require.NoError(t, replaceFile())
	}
}
