package client

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

// newTestClient returns a client whose first request goes to the first of endpoints.
func newTestClient(t testing.TB, token string, endpoints ...string) *Client {
	c, err := New(Config{Endpoints: endpoints, Token: token})
	require.NoError(t, err)
	c.rotation.Store(uint64(len(endpoints) - 1))
	t.Cleanup(c.Close)
	return c
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func readFile(t *testing.T, c *Client, path string, options *ReadOptions) ([]byte, error) {
	reader, err := c.Get(t.Context(), path, options)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

func requireContent(t *testing.T, c *Client, path string, options *ReadOptions, expected []byte) {
	t.Helper()
	actual, err := readFile(t, c, path, options)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "read %d bytes, expected %d", len(actual), len(expected))
}

func TestCluster(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	token, ctx := cluster.RootToken.FormatBearer(), t.Context()
	c := newTestClient(t, token, urls...)

	t.Run("sizes and sources", func(t *testing.T) {
		for _, size := range []int{0, 10, maxSingleRequestSize + 1, maxBufferedSize, maxBufferedSize + 1} {
			data, path := generateBytes(size), "s//../ +%?#é"
			_, err := c.Put(ctx, path, struct{ io.Reader }{bytes.NewReader(data)}, nil)
			require.NoError(t, err)
			requireContent(t, c, path, nil, data)

			advanced := bytes.NewReader(append([]byte("x"), data...))
			_, _ = advanced.ReadByte()
			result, err := c.Put(ctx, "duplicate", advanced, &WriteOptions{
				OnProgress: func(int64) { t.Error("a duplicate was uploaded") },
			})
			require.NoError(t, err)
			if size > 0 {
				require.True(t, result.Deduplicated)
				requireContent(t, c, "duplicate", &ReadOptions{Offset: 3, Length: 5}, data[3:8])
			}
		}
	})

	t.Run("no link grant", func(t *testing.T) {
		writer, data := cluster.CreateToken(auth.Write), generateBytes(2<<20)
		_, err := newTestClient(t, writer.FormatBearer(), urls...).Put(ctx, "uploaded", bytes.NewReader(data), nil)
		require.NoError(t, err)
		requireContent(t, c, "uploaded", nil, data)
	})

	t.Run("batch and list", func(t *testing.T) {
		var expected, listed []string
		for len(expected) <= 1000 {
			var batch Batch
			for !batch.IsFull() {
				name := fmt.Sprintf("list/%04d", len(expected))
				batch.Put(name, nil, "", nil)
				batch.Put(name+"/child", nil, "", nil)
				expected = append(expected, name, name+"/")
			}
			_, err := c.ApplyBatch(ctx, &batch)
			require.NoError(t, err)
		}
		for entry, err := range c.List(ctx, ListOptions{Prefix: "list/", Delimiter: "/"}) {
			require.NoError(t, err)
			listed = append(listed, entry.Path)
		}
		require.Equal(t, expected, listed)
	})

	t.Run("lost response", func(t *testing.T) {
		target, err := url.Parse(urls[0])
		require.NoError(t, err)
		var lostCount atomic.Int64
		lossy := startMock(t, func(_ http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPut || r.Method == http.MethodDelete { // A slow request also causes a probe.
				lostCount.Add(1)
			}
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		})
		_, err = newTestClient(t, token, lossy, urls[1]).Put(ctx, "once", strings.NewReader("x"),
			&WriteOptions{IfNoneMatch: "*"})
		require.NoError(t, err)
		require.NoError(t, newTestClient(t, token, lossy, urls[1]).Delete(ctx, "once", nil))
		require.EqualValues(t, 2, lostCount.Load())
		_, err = c.Stat(ctx, "once")
		require.ErrorIs(t, err, ErrNotFound)
	})

	t.Run("clock skew", func(t *testing.T) {
		skewed := newTestClient(t, token, urls[0])
		skewed.clockOffset.Store(int64(-1000 * time.Hour))
		_, err := skewed.Put(ctx, "skewed", strings.NewReader("x"), nil)
		require.NoError(t, err)
		skewed.clockOffset.Store(int64(1000 * time.Hour))
		var batch Batch
		batch.Delete("skewed")
		_, err = skewed.ApplyBatch(ctx, &batch)
		require.NoError(t, err)
	})
}
