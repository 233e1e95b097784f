package client

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/compression"
	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

func TestCompressedReadResumesAfterBrokenResponse(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	target, err := url.Parse(urls[0])
	require.NoError(t, err)
	var encodedCount atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		if isFramed(response) && encodedCount.Add(1) == 4 {
			response.Body = struct {
				io.Reader
				io.Closer
			}{io.MultiReader(io.LimitReader(response.Body, 3<<19), iotest.ErrReader(io.ErrClosedPipe)), response.Body}
		}
		return nil
	}
	c := newTestClient(t, cluster.RootToken.FormatBearer(), startMock(t, proxy.ServeHTTP))
	for _, size := range []int{1000, blockSize, 6*blockSize + 1, 6 * blockSize} {
		data := generateBytes(size)
		clear(data[:size*2/5])
		_, err := c.Put(t.Context(), "file", bytes.NewReader(data), nil)
		require.NoError(t, err)
		requireContent(t, c, "file", nil, data)
		requireContent(t, c, "file", &ReadOptions{Offset: 500}, data[500:])
	}
	require.EqualValues(t, 4, encodedCount.Load())
}

func TestFrameReaderRefusesOversizedFrames(t *testing.T) {
	data := make([]byte, 2*blockSize)
	for _, frame := range [][]byte{
		compression.CompressBlock(data, nil), bytes.Join(compression.FrameRawBlock(data), nil),
	} {
		count, err := io.Copy(io.Discard, newFrameReader(bytes.NewReader(frame), int64(len(data))))
		require.ErrorContains(t, err, "exceeds")
		require.Zero(t, count)
	}
}

// gatedSource blocks the reads of its last byte until gate is closed.
type gatedSource struct {
	*bytes.Reader
	gate chan struct{}
}

func (s gatedSource) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset+int64(len(buffer)) >= s.Size() {
		<-s.gate
	}
	return s.Reader.ReadAt(buffer, offset)
}

func TestUploadOverlapsHash(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	cluster.WaitForBalancedLeaders()
	newClient := func(token auth.Token) *Client {
		c := newTestClient(t, token.FormatBearer(), urls...)
		c.minOverlapSize = 2 * blockSize
		return c
	}
	// The hash cannot end before the upload has begun.
	putGated := func(c *Client, data []byte, delay time.Duration) (SaveResult, int64) {
		source := gatedSource{bytes.NewReader(data), make(chan struct{})}
		var sentBytes atomic.Int64
		result, err := c.Put(t.Context(), "gated", source, &WriteOptions{OnProgress: func(offset int64) {
			if sentBytes.Swap(offset) == 0 {
				close(source.gate)
			}
			time.Sleep(delay)
		}})
		require.NoError(t, err)
		return result, sentBytes.Load()
	}
	c := newClient(cluster.RootToken)

	t.Run("new content", func(t *testing.T) {
		data := generateBytes(3 * blockSize)
		_, sentBytes := putGated(c, data, 0)
		require.EqualValues(t, len(data), sentBytes)
		requireContent(t, c, "gated", nil, data)
		data[len(data)-1]++
		_, err := c.Put(t.Context(), "same prefix", bytes.NewReader(data), nil)
		require.NoError(t, err)
		requireContent(t, c, "same prefix", nil, data)
	})

	t.Run("storm", func(t *testing.T) {
		data := generateBytes(3*blockSize + 1)
		var uploaderCount atomic.Int64
		var group errgroup.Group
		for index := range 12 {
			var hasUploaded atomic.Bool
			options := &WriteOptions{OnProgress: func(int64) {
				if !hasUploaded.Swap(true) {
					uploaderCount.Add(1)
				}
			}}
			group.Go(func() error {
				_, err := c.Put(t.Context(), fmt.Sprint("storm/", index), bytes.NewReader(data), options)
				return err
			})
		}
		require.NoError(t, group.Wait())
		require.EqualValues(t, 1, uploaderCount.Load())
	})

	t.Run("unpredicted duplicate", func(t *testing.T) {
		data := generateBytes(8 * blockSize)
		_, err := newTestClient(t, cluster.RootToken.FormatBearer(), urls...).Put(t.Context(),
			"first", bytes.NewReader(data), nil)
		require.NoError(t, err)
		result, sentBytes := putGated(c, data, 200*time.Millisecond)
		require.True(t, result.Deduplicated)
		require.Less(t, sentBytes, int64(len(data)))
	})
}
