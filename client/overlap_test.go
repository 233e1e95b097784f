package client

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/native"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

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

// slowBody takes 200 ms for a block.
type slowBody struct{ io.ReadCloser }

func (b slowBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	time.Sleep(time.Duration(count) * 200 * time.Millisecond / blockSize)
	return count, err
}

// runWithOverlappingClient runs test in virtual time, in which no claim or lookup times out on a busy machine.
func runWithOverlappingClient(t *testing.T, test func(t *testing.T, c *Client)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		cluster.WaitForBalancedLeaders()
		var handlers []http.HandlerFunc
		for _, node := range cluster.Nodes {
			handler := native.NewHandler(access.NewGate(node.Volume, node.Mirror))
			handlers = append(handlers, func(w http.ResponseWriter, r *http.Request) {
				r = r.WithContext(r.Context())
				r.Body = slowBody{r.Body}
				handler.ServeHTTP(w, r)
			})
		}
		c := newSimulatedClientWithToken(t, cluster.RootToken.FormatBearer(), handlers...)
		c.minOverlapSize = 2 * blockSize
		test(t, c)
	})
}

// putGated saves data, whose hash cannot end before the upload has begun.
func putGated(t *testing.T, c *Client, data []byte) (_ SaveResult, sentByteCount int64) {
	source := gatedSource{bytes.NewReader(data), make(chan struct{})}
	var sentBytes atomic.Int64
	result, err := c.Put(t.Context(), "gated", source, &WriteOptions{OnProgress: func(offset int64) {
		if sentBytes.Swap(offset) == 0 {
			close(source.gate)
		}
	}})
	require.NoError(t, err)
	return result, sentBytes.Load()
}

func TestUploadOverlapsHash(t *testing.T) {
	runWithOverlappingClient(t, func(t *testing.T, c *Client) {
		data := generateBytes(3 * blockSize)
		_, sentBytes := putGated(t, c, data)
		require.EqualValues(t, len(data), sentBytes)
		requireContent(t, c, "gated", nil, data)
		data[len(data)-1]++
		_, err := c.Put(t.Context(), "same prefix", bytes.NewReader(data), nil)
		require.NoError(t, err)
		requireContent(t, c, "same prefix", nil, data)
	})
}

func TestStormOfOverlappedUploadsSendsOneBody(t *testing.T) {
	runWithOverlappingClient(t, func(t *testing.T, c *Client) {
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
}

func TestOverlappedUploadOfAnUnpredictedDuplicateEndsEarly(t *testing.T) {
	runWithOverlappingClient(t, func(t *testing.T, c *Client) {
		data := generateBytes(8 * blockSize)
		c.minOverlapSize = defaultMinOverlapSize
		_, err := c.Put(t.Context(), "first", bytes.NewReader(data), nil)
		require.NoError(t, err)
		c.minOverlapSize = 2 * blockSize
		result, sentBytes := putGated(t, c, data)
		require.True(t, result.Deduplicated)
		require.Less(t, sentBytes, int64(len(data)))
	})
}
