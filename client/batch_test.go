package client

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

func newProxy(t *testing.T, target string) *httputil.ReverseProxy {
	parsed, err := url.Parse(target)
	require.NoError(t, err)
	return httputil.NewSingleHostReverseProxy(parsed)
}

func encodeResults(t *testing.T, results ...wire.PackedResult) (body []byte) {
	for _, result := range results {
		var err error
		body, err = result.MarshalMsg(body)
		assert.NoError(t, err)
	}
	return body
}

// readAll returns the results of GetBatch by index, with the content of large files in Data.
func readAll(t *testing.T, c *Client, requests ...ReadRequest) []ReadResult {
	results, count := make([]ReadResult, len(requests)), 0
	for index, result := range c.GetBatch(t.Context(), requests) {
		if result.Body != nil {
			result.Data, result.Err = io.ReadAll(result.Body)
		}
		results[index] = result
		count++
	}
	require.Equal(t, len(requests), count)
	return results
}

func TestBatches(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	token, ctx := cluster.RootToken.FormatBearer(), t.Context()
	var requestCount, sentBytes atomic.Int64
	counting := startMock(t, func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, wire.BatchRoute) {
			requestCount.Add(1)
			sentBytes.Add(r.ContentLength)
		}
		newProxy(t, urls[0]).ServeHTTP(w, r)
	})
	c := newTestClient(t, token, counting)
	const fileCount, fileSize = 30, 200 << 10
	pool := generateBytes(fileSize + 2*fileCount)
	saveFiles := func(c *Client, prefix string, firstOffset int) []BatchResult {
		requestCount.Store(0)
		sentBytes.Store(0)
		var batch Batch
		for index := range fileCount {
			batch.Put(fmt.Sprint(prefix, index), pool[firstOffset+index:][:fileSize],
				"a/b", map[string]string{"Name": "v"})
		}
		batch.Put(prefix+"empty", nil, "", nil)
		results, err := c.ApplyBatch(ctx, &batch)
		require.NoError(t, err)
		return results
	}

	t.Run("only missing bytes are sent", func(t *testing.T) {
		require.False(t, saveFiles(c, "new/", 0)[0].Deduplicated)
		require.Greater(t, sentBytes.Load(), int64(wire.MaxBatchBytes))
		results := saveFiles(c, "mixed/", 2)
		require.EqualValues(t, 2, requestCount.Load())
		require.InDelta(t, 2*fileSize, sentBytes.Load(), 10<<10)
		require.True(t, results[0].Deduplicated)
		for entry, err := range c.List(ctx, ListOptions{Prefix: "mixed/0"}) {
			require.NoError(t, err)
			require.Equal(t, entry.File, results[0].File)
		}
		requireContent(t, c, fmt.Sprint("mixed/", fileCount-1), nil, pool[fileCount+1:][:fileSize])
	})

	t.Run("no link grant", func(t *testing.T) {
		writer := cluster.CreateToken(auth.Write, "team/")
		limited := newTestClient(t, writer.FormatBearer(), counting)
		results := saveFiles(limited, "team/", 3)
		require.True(t, results[0].Deduplicated)
		require.False(t, results[fileCount-1].Deduplicated)
		require.InDelta(t, fileSize, sentBytes.Load(), 10<<10)
		requireContent(t, c, "team/3", nil, pool[6:][:fileSize])
	})

	t.Run("each write has its own outcome", func(t *testing.T) {
		var batch Batch
		batch.PutBytes("new/0", nil, &WriteOptions{IfNoneMatch: "*"})
		batch.PutBytes("declared", []byte("x"), &WriteOptions{SHA256: formatSHA256([]byte("y"))})
		batch.Link("linked", formatSHA256([]byte("absent")), nil)
		batch.Delete("absent")
		batch.Copy("missing", "copy")
		batch.Delete("missing")
		batch.Copy("new/1", "moved")
		batch.Delete("new/1")
		results, _ := c.ApplyBatch(ctx, &batch)
		for index, expected := range []error{
			ErrPrecondition, ErrHashMismatch, ErrContentMissing, ErrNotFound, ErrNotFound,
			ErrFailedDependency, nil, nil,
		} {
			require.ErrorIs(t, results[index].Err, expected, index)
		}
		require.Equal(t, map[string]string{"name": "v"}, results[6].Metadata)
	})

	t.Run("local file that changes", func(t *testing.T) {
		name := filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.WriteFile(name, []byte("first"), 0o600))
		var batch Batch
		require.NoError(t, batch.PutFile("local", name, nil))
		require.NoError(t, os.WriteFile(name, []byte("the second"), 0o600))
		_, err := c.ApplyBatch(ctx, &batch)
		require.NoError(t, err)
		requireContent(t, c, "local", nil, []byte("the second"))
		require.NoError(t, os.Truncate(name, maxLoadedSize+1))
		require.ErrorContains(t, batch.PutFile("local", name, nil), "too large")
	})

	t.Run("local files that vanish or grow do not fail the others", func(t *testing.T) {
		directory, grown := t.TempDir(), generateBytes(MaxBatchFileSize)
		var batch Batch
		for index := range 6 {
			name := filepath.Join(directory, fmt.Sprint(index))
			require.NoError(t, os.WriteFile(name, nil, 0o600))
			require.NoError(t, batch.PutFile(fmt.Sprint("grown/", index), name, nil))
			require.NoError(t, os.WriteFile(name, grown, 0o600))
		}
		require.NoError(t, os.Remove(filepath.Join(directory, "1")))
		results, err := c.ApplyBatch(ctx, &batch)
		require.ErrorIs(t, err, os.ErrNotExist)
		for index, result := range results {
			require.Equal(t, index == 1, result.Err != nil, "write %d: %v", index, result.Err)
		}
		requireContent(t, c, "grown/5", nil, grown)
	})

	t.Run("lost response", func(t *testing.T) {
		lossy := startMock(t, func(_ http.ResponseWriter, r *http.Request) {
			newProxy(t, urls[0]).ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		})
		var batch Batch
		batch.PutBytes("once", pool[:fileSize], &WriteOptions{IfNoneMatch: "*"})
		batch.Delete("new/2")
		_, err := newTestClient(t, token, lossy, urls[1]).ApplyBatch(ctx, &batch)
		require.NoError(t, err)
	})

	t.Run("read", func(t *testing.T) {
		large, text := generateBytes(MaxBatchFileSize+1), bytes.Repeat([]byte("compressible"), 50_000)
		for path, data := range map[string][]byte{"team/large": large, "team/text": text} {
			_, err := c.Put(ctx, path, bytes.NewReader(data), nil)
			require.NoError(t, err)
		}
		reader := cluster.CreateToken(auth.Read, "team/")
		results := readAll(t, newTestClient(t, reader.FormatBearer(), urls...),
			ReadRequest{Path: "new/0"}, ReadRequest{Path: "team/large"}, ReadRequest{Path: "team/absent"},
			ReadRequest{Path: "team/text", IfNoneMatch: formatSHA256(large)}, ReadRequest{Path: "team/empty"},
			ReadRequest{Path: "team/large", IfNoneMatch: formatSHA256(large)}, ReadRequest{Path: "team/0"},
			ReadRequest{Path: "x"})
		for index, expected := range []error{ErrForbidden, nil, ErrNotFound, nil, nil, nil, nil, ErrForbidden} {
			require.ErrorIs(t, results[index].Err, expected, index)
			require.Equal(t, index == 5, results[index].IsUnchanged)
		}
		for index, expected := range map[int][]byte{1: large, 3: text, 4: nil, 5: nil, 6: pool[3:][:fileSize]} {
			require.True(t, bytes.Equal(expected, results[index].Data), index)
		}
		require.Equal(t, "a/b", results[6].ContentType)
	})

	t.Run("read resumes after a broken response", func(t *testing.T) {
		cutting := newProxy(t, urls[0])
		cutting.ModifyResponse = func(response *http.Response) error {
			prefix, err := io.ReadAll(io.LimitReader(response.Body, 5*fileSize/2))
			response.Body.Close()
			response.Body = io.NopCloser(bytes.NewReader(prefix))
			return err
		}
		requests := make([]ReadRequest, MaxBatchLength+1)
		for index := range requests {
			requests[index].Path = "mixed/empty"
		}
		for index := range 7 {
			requests[index].Path = fmt.Sprint("mixed/", index)
		}
		for index, result := range readAll(t, newTestClient(t, token, startMock(t, cutting.ServeHTTP)), requests...) {
			require.NoError(t, result.Err)
			require.True(t, index >= 7 || bytes.Equal(pool[index+2:][:fileSize], result.Data))
		}
	})
}

func TestBatchRepeatsOnlyUnfinishedWrites(t *testing.T) {
	c := newTestClient(t, "", startMock(t, func(w http.ResponseWriter, r *http.Request) {
		results := []wire.PackedResult{
			{Status: 204}, {Status: 503, Code: "unavailable"}, {Status: 404, Code: "not_found"},
		}
		body, _ := io.ReadAll(r.Body)
		if bytes.Contains(body, []byte("data")) && !bytes.Contains(body, []byte("delete")) {
			results = []wire.PackedResult{{Status: 201, Size: 4}}
		}
		_, _ = w.Write(encodeResults(t, results...))
	}))
	var batch Batch
	batch.Delete("a")
	batch.Put("b", []byte("data"), "", nil)
	batch.Delete("c")
	results, err := c.ApplyBatch(t.Context(), &batch)
	require.ErrorIs(t, err, ErrNotFound)
	require.EqualValues(t, 4, results[1].Size)
	require.Equal(t, []BatchResult{{}, {SaveResult: results[1].SaveResult}, {Err: err}}, results)
}

func TestBatchReadVerifiesAndRetriesEachFile(t *testing.T) {
	intact := wire.PackedResult{Status: 200, Size: 4, SHA256: formatSHA256([]byte("data")), Data: []byte("data")}
	corrupt := intact
	corrupt.Data = []byte("DATA")
	failing := startMock(t, respondWith(200, string(encodeResults(t, wire.PackedResult{Status: 503}, corrupt))))
	c := newTestClient(t, "", failing, startMock(t, respondWith(200, string(encodeResults(t, intact)))))
	results := readAll(t, c, ReadRequest{Path: "a"}, ReadRequest{Path: "b"})
	require.Equal(t, "data", string(results[0].Data))
	require.ErrorIs(t, results[1].Err, ErrHashMismatch)
	require.Nil(t, results[1].Data)
}

func TestMissingBatchRouteIsNotAnAbsentFile(t *testing.T) {
	var batch Batch
	batch.Delete("a")
	_, err := newTestClient(t, "", startMock(t, respondWith(404, `{"code":"not_found"}`))).ApplyBatch(t.Context(),
		&batch)
	require.ErrorContains(t, err, "upgrade the cluster")
	require.NotErrorIs(t, err, ErrNotFound)
}
