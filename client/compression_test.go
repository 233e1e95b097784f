package client

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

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
