package client

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

// testFiles maps the names of a flat tree to their contents.
type testFiles map[string][]byte

// generateFiles returns files that are too short for a proof, that have one, and that need a request of their own.
func generateFiles(seed byte, count int) testFiles {
	files, random := testFiles{"empty": {}}, rand.NewChaCha8([32]byte{seed})
	for index := range count {
		files[fmt.Sprintf("file-%03d", index)] = make([]byte, []int{100, 2000}[index%2])
	}
	files["large"] = make([]byte, wire.MaxPackedFileSize+1)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		_, _ = random.Read(files[name])
	}
	return files
}

func (f testFiles) buildSource() *TreeSource {
	source := &TreeSource{Entries: []TreeEntry{{Type: TypeDirectory, Mode: 0o755}}}
	for _, name := range slices.SortedFunc(maps.Keys(f), tree.ComparePaths) {
		source.Entries = append(source.Entries, TreeEntry{
			Path: name, Type: TypeFile, Mode: 0o644, Size: int64(len(f[name])), Fingerprint: sha256.Sum256(f[name]),
		})
	}
	source.Open = func(_ context.Context, entry *TreeEntry) (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(f[entry.Path])), nil
	}
	return source
}

func saveFiles(t *testing.T, c *Client, path string, files testFiles, base string) TreeSaveResult {
	t.Helper()
	result, err := c.SaveTree(t.Context(), path, files.buildSource(), &TreeSaveOptions{Base: base})
	require.NoError(t, err)
	return result
}

func openTestTree(t *testing.T, c *Client, path string) (*Tree, []TreeMember) {
	opened, err := c.OpenTree(t.Context(), path, nil)
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	members, err := opened.ListPart(t.Context(), "")
	require.NoError(t, err)
	return opened, members
}

func readTar(input io.Reader) (testFiles, error) {
	files := testFiles{}
	for archive := tar.NewReader(input); ; {
		header, err := archive.Next()
		if err == nil && header.Typeflag == tar.TypeReg {
			files[strings.TrimPrefix(header.Name, "./")], err = io.ReadAll(archive)
		}
		if errors.Is(err, io.EOF) {
			return files, nil
		} else if err != nil {
			return nil, err
		}
	}
}

func requireFiles(t *testing.T, opened *Tree, members []TreeMember, expected testFiles) {
	t.Helper()
	var output bytes.Buffer
	require.NoError(t, opened.WriteTar(t.Context(), &output, members))
	actual, err := readTar(&output)
	require.NoError(t, err)
	require.True(t, maps.EqualFunc(expected, actual, bytes.Equal), "got %d files, expected %d", len(actual), len(expected))
}

func requireTree(t *testing.T, c *Client, path string, expected testFiles) {
	t.Helper()
	opened, members := openTestTree(t, c, path)
	requireFiles(t, opened, members, expected)
}

func TestTrees(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	root, ctx := newTestClient(t, cluster.RootToken.FormatBearer(), urls...), t.Context()
	token, err := root.DeriveToken(ctx, "", time.Hour, "read,write:job/")
	require.NoError(t, err)
	// newJob returns a client without the link grant, whose requests pass through intercept unless that answers them.
	newJob := func(t *testing.T, intercept func(http.ResponseWriter, *http.Request) bool) *Client {
		var endpoints []string
		for _, target := range urls {
			endpoints = append(endpoints, startMock(t, func(w http.ResponseWriter, r *http.Request) {
				if !intercept(w, r) {
					newProxy(t, target).ServeHTTP(w, r)
				}
			}))
		}
		return newTestClient(t, token.Bearer, endpoints...)
	}
	job, files := newTestClient(t, token.Bearer, urls...), generateFiles(1, 100)
	endLease := func(id string) { (&lease{client: job, id: id, background: ctx, stopRenewal: func() {}}).close() }
	first := saveFiles(t, job, "job/first", files, "")
	require.EqualValues(t, len(files)-1, first.SentFileCount)
	require.Equal(t, &TreeCounts{EntryCount: int64(len(files)) + 1, FileCount: int64(len(files))}, first.Tree)

	t.Run("a tree is not a file", func(t *testing.T) {
		stated, err := job.Stat(ctx, "job/first")
		require.NoError(t, err)
		require.Equal(t, first.File, stated)
		_, err = job.Get(ctx, "job/first", nil)
		require.ErrorIs(t, err, ErrIsTree)
		_, err = job.Put(ctx, "job/file", strings.NewReader("x"), nil)
		require.NoError(t, err)
		_, err = job.OpenTree(ctx, "job/file", nil)
		require.ErrorIs(t, err, ErrNotTree)
		_, err = job.StatTree(ctx, "job/file")
		require.ErrorIs(t, err, ErrNotTree)
	})

	t.Run("an unchanged tree takes one request", func(t *testing.T) {
		var keys sync.Map // A hedge repeats the route.
		counting := newJob(t, func(_ http.ResponseWriter, r *http.Request) bool {
			keys.Store(r.URL.Path, nil)
			return false
		})
		saveFiles(t, counting, "job/unchanged", files, "job/first")
		for route := range keys.Range {
			require.NotContains(t, route, wire.LeaseRoute)
		}
		requireTree(t, job, "job/unchanged", files)
	})

	t.Run("only new contents are read and sent", func(t *testing.T) {
		changed := maps.Clone(files)
		changed["file-010"], changed["moved-short"], changed["moved-large"] = []byte("edited"), files["file-020"], files["large"]
		delete(changed, "file-020")
		delete(changed, "large")
		source := changed.buildSource()
		open := source.Open
		source.Open = func(ctx context.Context, entry *TreeEntry) (io.ReadCloser, error) {
			assert.Equal(t, "file-010", entry.Path)
			return open(ctx, entry)
		}
		result, err := job.SaveTree(ctx, "job/changed", source, &TreeSaveOptions{Base: "job/first"})
		require.NoError(t, err)
		require.EqualValues(t, len("edited"), result.SentBytes)
		requireTree(t, job, "job/changed", changed)
	})

	t.Run("without a base, proofs replace the files of 1 KiB", func(t *testing.T) {
		require.EqualValues(t, 50*100, saveFiles(t, job, "job/proven", files, "other/forbidden").SentBytes)
		require.Zero(t, saveFiles(t, root, "linked", files, "").SentBytes)
	})

	t.Run("the files of a leaf may exceed a request", func(t *testing.T) {
		wide := testFiles{}
		for index := range wire.MaxTreeBodyBytes/wire.MaxPackedFileSize + 1 {
			wide[fmt.Sprint(index)] = generateFiles(byte(100+index), 0)["large"][1:]
		}
		saveFiles(t, job, "job/wide", wide, "")
		requireTree(t, job, "job/wide", wide)
		require.Zero(t, saveFiles(t, job, "job/wide-again", wide, "").SentBytes)
	})

	t.Run("a large file is sent compressed", func(t *testing.T) {
		var sentBytes atomic.Int64
		counting := newJob(t, func(_ http.ResponseWriter, r *http.Request) bool {
			if body, _ := io.ReadAll(r.Body); len(body) > 0 {
				r.Body = io.NopCloser(bytes.NewReader(body))
				sentBytes.Add(int64(len(body)))
			}
			return false
		})
		zeros := testFiles{"zeros": make([]byte, wire.MaxTreeReadFileSize+1)}
		saveFiles(t, counting, "job/zeros", zeros, "")
		require.Less(t, sentBytes.Load(), int64(1<<20))
		requireTree(t, job, "job/zeros", zeros)
	})

	t.Run("a file that changes after its hash fails the save", func(t *testing.T) {
		for index, name := range []string{"file-000", "file-001", "large"} {
			changing := generateFiles(byte(20+index), 2)
			source := changing.buildSource()
			changing[name] = append([]byte{changing[name][0] + 1}, changing[name][1:]...)
			_, err := root.SaveTree(ctx, "job/changing", source, nil)
			require.ErrorIs(t, err, ErrHashMismatch)
			require.ErrorContains(t, err, name)
		}
		_, err := job.Stat(ctx, "job/changing")
		require.ErrorIs(t, err, ErrNotFound)
	})

	t.Run("each request fails on its first node", func(t *testing.T) {
		var isFailed sync.Map
		failing := newJob(t, func(_ http.ResponseWriter, r *http.Request) bool {
			if _, isRepeated := isFailed.LoadOrStore(r.Method+r.URL.String(), nil); isRepeated || r.Method == http.MethodGet {
				return false
			}
			newProxy(t, urls[0]).ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		})
		other := generateFiles(3, 40)
		_, err := failing.SaveTree(ctx, "job/failing", other.buildSource(), &TreeSaveOptions{WriteOptions: WriteOptions{IfNoneMatch: "*"}})
		require.NoError(t, err)
		requireTree(t, failing, "job/failing", other)
	})

	t.Run("a lost response to the link applies once", func(t *testing.T) {
		var isLost atomic.Bool
		losing := newJob(t, func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Header.Get(wire.DeployHeader) == "" || r.Header.Get(wire.LeaseHeader) == "" || isLost.Swap(true) {
				return false
			}
			newProxy(t, urls[0]).ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		})
		options := &TreeSaveOptions{WriteOptions: WriteOptions{IfNoneMatch: "*"}}
		_, err := losing.SaveTree(ctx, "job/lost", testFiles{"a": []byte("lost")}.buildSource(), options)
		require.NoError(t, err)
		require.True(t, isLost.Load())
	})

	t.Run("the key of an unanswered first request outlasts the upload", func(t *testing.T) {
		var firstHeader atomic.Pointer[http.Header]
		losing := newJob(t, func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Header.Get(wire.DeployHeader) == "" {
				return false
			}
			if firstHeader.CompareAndSwap(nil, &r.Header) {
				panic(http.ErrAbortHandler)
			}
			assert.Equal(t, firstHeader.Load().Get(wire.KeyHeader), r.Header.Get(wire.KeyHeader))
			return false
		})
		start := time.Now()
		saved := saveFiles(t, losing, "job/slow", generateFiles(7, 0), "")
		expires, err := strconv.ParseInt(firstHeader.Load().Get(wire.KeyExpiresHeader), 10, 64)
		require.NoError(t, err)
		require.GreaterOrEqual(t, expires, start.Add(minKeyLifetime).Unix()+saved.Size/minUploadRate)
	})

	t.Run("an ended lease is replaced", func(t *testing.T) {
		var isEnded sync.Map
		ending := newJob(t, func(_ http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == wire.StageRoute || r.URL.Path == wire.TreeReadRoute {
				if _, isRepeated := isEnded.LoadOrStore(r.URL.Path, nil); !isRepeated {
					endLease(r.Header.Get(wire.LeaseHeader))
				}
			}
			return false
		})
		other := generateFiles(4, 40)
		saveFiles(t, ending, "job/ending", other, "")
		requireTree(t, ending, "job/ending", other)
	})

	t.Run("an open tree outlives its path", func(t *testing.T) {
		other := generateFiles(5, 40)
		saveFiles(t, job, "job/overwritten", other, "")
		opened, members := openTestTree(t, job, "job/overwritten")
		saveFiles(t, job, "job/overwritten", files, "")
		requireFiles(t, opened, members, other)
	})

	t.Run("wrong bytes fail the read, and the tar stream", func(t *testing.T) {
		saveFiles(t, job, "job/short", testFiles{"a": []byte("right")}, "")
		response := "wrong"
		wrong := newJob(t, func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == wire.TreeReadRoute {
				encoder, _ := getEncoder()
				_, _ = w.Write(encoder.EncodeAll([]byte(response), nil))
			}
			return r.URL.Path == wire.TreeReadRoute
		})
		opened, members := openTestTree(t, wrong, "job/short")
		var output bytes.Buffer
		require.ErrorIs(t, opened.WriteTar(ctx, &output, members), ErrHashMismatch)
		_, err := readTar(&output)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		digest := sha256.Sum256([]byte("ig"))
		response = "ro" + string(digest[:])
		_, err = opened.ReadRange(ctx, members[1], 1, 2)
		require.ErrorIs(t, err, ErrHashMismatch)
	})

	t.Run("a save replaces damaged files", func(t *testing.T) {
		other := generateFiles(6, 40)
		saveFiles(t, job, "job/damaged", other, "")
		for _, name := range []string{"file-001", "large"} {
			require.NotZero(t, cluster.CorruptAllBlobs(other[name]))
		}
		result, err := job.SaveTree(VerifyDuplicates(ctx), "job/damaged", other.buildSource(), nil)
		require.NoError(t, err)
		require.EqualValues(t, 2, result.SentFileCount)
		requireTree(t, job, "job/damaged", other)
	})
}

func TestInsertedMemberChangesFewBlocks(t *testing.T) {
	members := make([]TreeMember, 20_000)
	for index := range members {
		members[index].Path = fmt.Sprintf("directory/%05d", index)
	}
	isKnown := map[string]bool{}
	countNewBlocks := func(members []TreeMember) (count int) {
		for _, block := range divideMembers(members) {
			if key := block[0].Path + block[len(block)-1].Path; !isKnown[key] {
				isKnown[key], count = true, count+1
			}
		}
		return count
	}
	require.Greater(t, countNewBlocks(members[1:]), 20)
	require.LessOrEqual(t, countNewBlocks(members), 3)
}
