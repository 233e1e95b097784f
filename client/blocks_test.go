package client

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

func TestLargeFileArrivesAsBlocksInOneResponse(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	target, err := url.Parse(urls[0])
	require.NoError(t, err)
	var readCount, blocksCount atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.Method == http.MethodGet && response.Header.Get(wire.ChecksumHeader) != "" {
			readCount.Add(1)
		}
		if response.Header.Get("Content-Encoding") == wire.BlocksEncoding {
			blocksCount.Add(1)
		}
		return nil
	}
	c := newTestClient(t, cluster.RootToken.FormatBearer(), startMock(t, proxy.ServeHTTP))
	for _, size := range []int{wire.MinBlocksSize - 1, wire.MinBlocksSize, wire.MinBlocksSize + 1} {
		data := generateBytes(size)
		clear(data[:size%2*size/2])
		_, err := c.Put(t.Context(), "file", bytes.NewReader(data), nil)
		require.NoError(t, err)
		requireContent(t, c, "file", nil, data)
	}
	require.EqualValues(t, 3, readCount.Load())
	require.EqualValues(t, 2, blocksCount.Load())
}

type sentBlock struct {
	wire.BlockHeader
	data []byte
}

const sentBlockSize = 128

func splitBlocks(data []byte, size int) (blocks []sentBlock) {
	digest := sha256.New()
	for block := range slices.Chunk(data, size) {
		header := wire.BlockHeader{StoredSize: uint32(len(block)), RawSize: uint32(len(block))}
		copy(header.Checkpoint[:], wire.ComputeProof(digest))
		blocks = append(blocks, sentBlock{header, slices.Clone(block)})
		digest.Write(block)
	}
	return blocks
}

func TestBlocksYieldOnlyTheHashedBytes(t *testing.T) {
	data := generateBytes(8*sentBlockSize + 5)
	forged := slices.Clone(data)
	forged[3*sentBlockSize] ^= 1
	for name, test := range map[string]struct {
		change      func([]sentBlock) []sentBlock
		expectedErr error
	}{
		"intact":           {change: func(b []sentBlock) []sentBlock { return b }},
		"truncated":        {change: func(b []sentBlock) []sentBlock { return b[:6] }},
		"missing block":    {change: func(b []sentBlock) []sentBlock { return slices.Delete(b, 2, 3) }},
		"wrong checkpoint": {change: func(b []sentBlock) []sentBlock { b[4].Checkpoint[0] ^= 1; return b }},
		"oversized block":  {change: func(b []sentBlock) []sentBlock { b[8].RawSize++; return b }},
		"invalid frame":    {change: func(b []sentBlock) []sentBlock { b[5].StoredSize--; return b }},
		"wrong byte": {
			change: func(b []sentBlock) []sentBlock { b[3].data[0] ^= 1; return b }, expectedErr: ErrHashMismatch,
		},
		"wrong last byte": {
			change: func(b []sentBlock) []sentBlock { b[8].data[4] ^= 1; return b }, expectedErr: ErrHashMismatch,
		},
		"wrong byte with its checkpoints": {
			change: func([]sentBlock) []sentBlock { return splitBlocks(forged, sentBlockSize) }, expectedErr: ErrHashMismatch,
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestClient(t, "token", startMock(t, func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set(wire.ChecksumHeader, fmt.Sprintf("%x", sha256.Sum256(data)))
				if r.Header.Get("Range") != "" {
					r.Header.Del("If-Match")
					http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
					return
				}
				w.Header().Set("Content-Encoding", wire.BlocksEncoding)
				w.Header().Set(wire.SizeHeader, fmt.Sprint(len(data)))
				for _, block := range test.change(splitBlocks(data, sentBlockSize)) {
					_, _ = w.Write(append(block.Encode(), block.data...))
				}
			}))
			reader, err := c.Get(t.Context(), "file", nil)
			require.NoError(t, err)
			defer reader.Close()
			actual, err := io.ReadAll(reader)
			require.ErrorIs(t, err, test.expectedErr)
			require.Equal(t, err == nil, bytes.Equal(data, actual))
		})
	}
}

// BenchmarkLongRead reads from a server that only copies memory.
func BenchmarkLongRead(b *testing.B) {
	data := generateBytes(256 << 20)
	blocks, digest := splitBlocks(data, blockSize), fmt.Sprintf("%x", sha256.Sum256(data))
	c := newTestClient(b, "token", startMock(b, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(wire.ChecksumHeader, digest)
		if r.URL.Path != wire.FilesRoute+"/"+wire.BlocksEncoding {
			w.Header().Set("Content-Length", fmt.Sprint(len(data)))
			_, _ = w.Write(data)
			return
		}
		w.Header().Set("Content-Encoding", wire.BlocksEncoding)
		w.Header().Set(wire.SizeHeader, fmt.Sprint(len(data)))
		for _, block := range blocks {
			_, _ = w.Write(block.Encode())
			_, _ = w.Write(block.data)
		}
	}))
	for _, coding := range []string{"identity", wire.BlocksEncoding} {
		b.Run(coding, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				reader, err := c.Get(b.Context(), coding, nil)
				require.NoError(b, err)
				_, err = io.Copy(io.Discard, reader)
				require.NoError(b, err)
				require.NoError(b, reader.Close())
			}
		})
	}
}
