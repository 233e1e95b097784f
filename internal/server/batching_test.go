//go:build linux

package server

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wutong-build/dedupvol/internal/api/access"
)

// countSentSegments returns the TCP segments with new data that conn has sent.
func countSentSegments(t *testing.T, conn *batchingConn) (count uint32) {
	socket, err := conn.SyscallConn()
	assert.NoError(t, err)
	assert.NoError(t, socket.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		assert.NoError(t, err)
		count = info.Data_segs_out - info.Total_retrans
	}))
	return count
}

func TestSmallResponseIsOneSegment(t *testing.T) {
	var config Config
	config.CertificateFile, config.KeyFile = t.TempDir()+"/certificate", t.TempDir()+"/key"
	writeCertificate(t, &config, 1)
	serverTLS, err := newTLSConfig(&config)
	require.NoError(t, err)
	content := bytes.Repeat([]byte("0123456789"), batchBufferSize)

	for scheme, tlsConfig := range map[string]*tls.Config{"http": nil, "https": serverTLS} {
		t.Run(scheme, func(t *testing.T) {
			segmentCounts := make(chan uint32, 1)
			handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				conn := unwrapConn(access.GetConnection(r.Context()).(*connection).conn).(*batchingConn)
				previousCount := countSentSegments(t, conn)
				size, _ := strconv.Atoi(r.URL.RawQuery)
				w.Header().Set("Content-Length", r.URL.RawQuery)
				_, err := w.Write(content[:size])
				assert.NoError(t, err)
				segmentCounts <- countSentSegments(t, conn) - previousCount
			})
			listener, err := listenForClients("127.0.0.1:0")
			require.NoError(t, err)
			connections := newConnectionTable(t.Context(), 10)
			server := &http.Server{
				Handler: batchResponses(handler), TLSConfig: tlsConfig, ConnContext: connections.addConnection,
			}
			defer server.Close()
			go func() { _ = serveClients(server, listener) }()
			client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}

			fetchContent := func(size int) (segmentCount uint32) {
				response, err := client.Get(fmt.Sprintf("%s://%s?%d", scheme, listener.Addr(), size))
				require.NoError(t, err)
				defer response.Body.Close()
				body, err := io.ReadAll(response.Body)
				require.NoError(t, err)
				require.Equal(t, content[:size], body)
				return <-segmentCounts
			}
			require.EqualValues(t, 1, fetchContent(16<<10))
			for _, size := range []int{0, 100, maxBatchedBodySize, maxBatchedBodySize + 1, len(content)} {
				fetchContent(size)
			}
		})
	}
}

// BenchmarkSmallResponse reports the CPU time of both ends for a response of 16 KiB (journal/cost-by-kind.md).
func BenchmarkSmallResponse(b *testing.B) {
	content := make([]byte, 16<<10)
	plain := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(len(content)))
		_, _ = w.Write(content) // The client checks the length.
	})
	for name, handler := range map[string]http.Handler{"plain": plain, "batched": batchResponses(plain)} {
		b.Run(name, func(b *testing.B) {
			listener, err := listenForClients("127.0.0.1:0")
			require.NoError(b, err)
			server := &http.Server{Handler: handler, ConnContext: newConnectionTable(b.Context(), 10).addConnection}
			defer server.Close()
			go func() { _ = serveClients(server, listener) }()
			start := readCPUTime(b)
			for b.Loop() {
				response, err := http.Get("http://" + listener.Addr().String())
				require.NoError(b, err)
				_, err = io.Copy(io.Discard, response.Body)
				require.NoError(b, errors.Join(err, response.Body.Close()))
			}
			b.ReportMetric(float64(readCPUTime(b)-start)/float64(b.N), "cpu-ns/op")
		})
	}
}

func readCPUTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
