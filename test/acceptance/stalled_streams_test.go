package acceptance_test

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/wutong-build/dedupvol/internal/testsupport/http2test"
	"github.com/wutong-build/dedupvol/internal/testsupport/reapitest"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

const (
	streamCount   = 250
	streamWindow  = 1 << 20
	cacheInstance = "cache"
)

// streamTarget is a node that serves HTTP/2, with a stored blob.
type streamTarget struct {
	*testcluster.Node
	t         testing.TB
	address   string
	tlsConfig *tls.Config // nil without TLS
	tokens    []string
	content   []byte
	blob      *remote.Digest
}

func startStreamTarget(t testing.TB, config testcluster.Config, hasTLS bool) *streamTarget {
	config.NodeCount = 3
	node := testcluster.Start(t, config).Nodes[0]
	target := &streamTarget{
		Node: node, t: t, address: strings.TrimPrefix(node.URL, "http://"), content: testcluster.GenerateContent("blob", 32<<20),
	}
	target.blob = reapitest.ComputeDigest(target.content)
	require.NoError(t, node.PutFile(t.Context(), cacheInstance+"/cas/"+target.blob.GetHash(), target.content))
	for index := range 4 {
		specification := fmt.Sprintf(`{"name": "stalled-%d", "grants": ["read", "write"]}`, index)
		response, err := node.Call(t.Context(), http.MethodPost, "/v1/tokens", strings.NewReader(specification))
		require.NoError(t, err)
		var created struct{ Token string }
		require.NoError(t, json.Unmarshal(response.Body, &created))
		target.tokens = append(target.tokens, created.Token)
	}
	if hasTLS {
		target.restartWithTLS()
	}
	testcluster.WaitUntil(t, func() error { return target.saveAndRead(target.tokens[3], "first") })
	return target
}

func (s *streamTarget) restartWithTLS() {
	source := httptest.NewTLSServer(nil)
	source.Close()
	key, err := x509.MarshalPKCS8PrivateKey(source.TLS.Certificates[0].PrivateKey)
	require.NoError(s.t, err)
	path := filepath.Join(s.t.TempDir(), "node.pem")
	require.NoError(s.t, os.WriteFile(path, slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: source.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})), 0o600))
	s.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: source.Certificate().DNSNames[0], NextProtos: []string{"h2"}}
	s.tlsConfig.RootCAs.AddCert(source.Certificate())
	s.Stop()
	s.ServeFlags = []string{"--tls-cert", path, "--tls-key", path}
	s.Start()
}

func (s *streamTarget) dial(ctx context.Context, _ string) (net.Conn, error) {
	if s.tlsConfig != nil {
		return (&tls.Dialer{Config: s.tlsConfig}).DialContext(ctx, "tcp", s.address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", s.address)
}

func (s *streamTarget) connect(token string) *reapitest.Client {
	client, err := reapitest.NewClient(s.URL, token, cacheInstance, grpc.WithContextDialer(s.dial))
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = client.Close() })
	return client
}

// saveAndRead transfers a new blob of 3 MiB on a new connection.
func (s *streamTarget) saveAndRead(token, seed string) error {
	client, content := s.connect(token), testcluster.GenerateContent(seed, 3<<20)
	defer client.Close()
	blob := reapitest.ComputeDigest(content)
	if _, err := client.Upload(s.t.Context(), client.FormatUpload(blob, false), content); err != nil {
		return err
	}
	received, err := client.Download(s.t.Context(), blob, false, 0, 0)
	return cmp.Or(err, testcluster.Checkf(slices.Equal(content, received), "blob %s has other bytes", blob.GetHash()))
}

// openStalledStreams sends the requests of kind in the background, and reads nothing until the test ends.
func (s *streamTarget) openStalledStreams(kind stalledStreamKind, connectionCount int) {
	for connectionIndex := range connectionCount {
		conn, err := s.dial(s.t.Context(), "")
		require.NoError(s.t, err)
		s.t.Cleanup(func() { _ = conn.Close() })
		go func() {
			requests := make([]http2test.Request, streamCount)
			for index := range requests {
				requests[index] = kind.newRequest(s, connectionIndex*streamCount+index)
			}
			_ = http2test.SendRequests(conn, kind.windowSize, requests) // The node may close the connection.
		}()
	}
}

func (s *streamTarget) getPeakMiB() float64 {
	status, err := s.InspectProcess().NewStatus()
	require.NoError(s.t, err)
	return float64(status.VmHWM >> 20)
}

var fullWindow = make([]byte, streamWindow)

func newPut(token string, index int) http2test.Request {
	return http2test.Request{
		Method: http.MethodPut, Path: fmt.Sprint("/v1/files/", index), Headers: []string{"authorization", "Bearer " + token}, Body: fullWindow,
	}
}

func newCall(token, method string, messages ...proto.Message) http2test.Request {
	var body []byte
	for _, message := range messages {
		body = binary.BigEndian.AppendUint32(append(body, 0), uint32(proto.Size(message)))
		body, _ = proto.MarshalOptions{}.MarshalAppend(body, message) // The messages are valid.
	}
	return http2test.Request{
		Method: http.MethodPost, Path: "/google.bytestream.ByteStream/" + method, Body: body,
		Headers: []string{"authorization", "Bearer " + token, "content-type", "application/grpc"},
	}
}

// newWriteCall sends almost a window of a blob of 32 MiB.
func newWriteCall(token string, index int) http2test.Request {
	return newCall(token, "Write", &bytestream.WriteRequest{
		ResourceName: fmt.Sprintf("%s/uploads/0/blobs/%064x/%d", cacheInstance, index, 32<<20), Data: fullWindow[:streamWindow-1024],
	})
}

func newReadCall(s *streamTarget, index int) http2test.Request {
	request := newCall(s.tokens[0], "Read", &bytestream.ReadRequest{
		ResourceName: cacheInstance + "/" + reapitest.FormatBlob(s.blob, false), ReadOffset: int64(index % 24 << 20),
	})
	request.IsComplete = true
	return request
}

// getUnknownToken returns a token of the right form that the cluster has not issued.
func (s *streamTarget) getUnknownToken() string { return strings.Repeat("A", 4) + s.tokens[0][4:] }

type stalledStreamKind struct {
	name            string
	connectionCount int
	windowSize      uint32
	newRequest      func(s *streamTarget, index int) http2test.Request
}

var pausedDownloads = stalledStreamKind{"grpc-downloads-full-socket", 20, http2test.MaxWindowSize, newReadCall}

var stalledStreamKinds = []stalledStreamKind{
	{"uploads", 12, 0, func(s *streamTarget, index int) http2test.Request { return newPut(s.tokens[0], index) }},
	{"uploads-unknown-token", 12, 0, func(s *streamTarget, index int) http2test.Request { return newPut(s.getUnknownToken(), index) }},
	{"grpc-uploads", 12, 0, func(s *streamTarget, index int) http2test.Request { return newWriteCall(s.tokens[0], index) }},
	{"grpc-uploads-unknown-token", 12, 0, func(s *streamTarget, index int) http2test.Request {
		return newWriteCall(s.getUnknownToken(), index)
	}},
	{"grpc-downloads", 20, 0, newReadCall},
	pausedDownloads,
	{"status-page", 12, 0, func(*streamTarget, int) http2test.Request {
		return http2test.Request{Method: http.MethodGet, Path: "/-/ui", Body: fullWindow}
	}},
	{"no-token", 600, 0, func(*streamTarget, int) http2test.Request {
		return http2test.Request{Method: http.MethodGet, Path: "/v1/files/a", IsComplete: true}
	}},
}

// startUploadBurst uploads 1,500 blobs of size bytes at once, and repeats those that fail.
func (s *streamTarget) startUploadBurst(tokenCount, size int, uploadedCount *atomic.Int64) {
	var uploads sync.WaitGroup
	content := testcluster.GenerateContent("burst", size+1500)
	for connectionIndex := range 12 {
		client := s.connect(s.tokens[connectionIndex%tokenCount])
		for index := range 125 {
			uploads.Go(func() {
				data := content[connectionIndex*125+index:][:size]
				name := client.FormatUpload(reapitest.ComputeDigest(data), false)
				for ; s.t.Context().Err() == nil; time.Sleep(500 * time.Millisecond) {
					if _, err := client.Upload(s.t.Context(), name, data); err == nil {
						uploadedCount.Add(1)
						return
					}
				}
			})
		}
	}
	s.t.Cleanup(uploads.Wait)
}

// BenchmarkStalledStreams is BenchmarkStalledRequests for HTTP/2. Run it with -benchtime 1x.
func BenchmarkStalledStreams(b *testing.B) {
	runLoad := func(name string, startLoad func(*streamTarget, *atomic.Int64)) {
		for _, hasTLS := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/tls=%t", name, hasTLS), func(b *testing.B) {
				target := startStreamTarget(b, testcluster.Config{HasDefaultIntervals: true}, hasTLS)
				var uploadedCount atomic.Int64
				startLoad(target, &uploadedCount)
				var durations []time.Duration
				failureCount := 0
				for deadline := time.Now().Add(12 * time.Second); time.Now().Before(deadline); time.Sleep(time.Second) {
					start := time.Now()
					if err := target.saveAndRead(target.Token, start.String()); err != nil {
						b.Log(err)
						failureCount++
					}
					durations = append(durations, time.Since(start))
				}
				b.ReportMetric(slices.Max(durations).Seconds(), "other-token-max-s")
				b.ReportMetric(float64(failureCount), "other-token-failures")
				b.ReportMetric(float64(uploadedCount.Load()), "uploads")
				b.ReportMetric(target.getPeakMiB(), "peak-MiB")
			})
		}
	}
	for _, kind := range stalledStreamKinds {
		runLoad(kind.name, func(s *streamTarget, _ *atomic.Int64) { s.openStalledStreams(kind, kind.connectionCount) })
	}
	for _, tokenCount := range []int{1, 4} {
		runLoad(fmt.Sprint("burst-of-", tokenCount), func(s *streamTarget, uploadedCount *atomic.Int64) {
			s.startUploadBurst(tokenCount, 1300_000, uploadedCount)
		})
	}
}

func TestStopWaitsForASlowGRPCDownload(t *testing.T) {
	t.Parallel()
	target := startStreamTarget(t, testcluster.Config{}, false)
	client := target.connect(target.Token)
	stream, err := client.Read(t.Context(), &bytestream.ReadRequest{
		ResourceName: cacheInstance + "/" + reapitest.FormatBlob(target.blob, false),
	})
	require.NoError(t, err)
	response, err := stream.Recv()
	require.NoError(t, err)
	var received []byte
	var download sync.WaitGroup
	download.Go(func() {
		defer client.Close() // The node would wait 11 s for another call.
		for ; err == nil; response, err = stream.Recv() {
			received = append(received, response.GetData()...)
			time.Sleep(20 * time.Millisecond) // 5 s in total
		}
	})
	target.Stop()
	download.Wait()
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, testcluster.HashContent(target.content), testcluster.HashContent(received))
}

// The resets of the preempted streams cannot be sent, because their client does not read.
func TestPausedHTTP2ClientDoesNotStarveAnotherToken(t *testing.T) {
	t.Parallel()
	const slotCount = 8
	target := startStreamTarget(t, testcluster.Config{ServeFlags: []string{fmt.Sprint("--max-requests=", slotCount)}}, false)
	target.openStalledStreams(pausedDownloads, 1)
	testcluster.WaitUntil(t, func() error {
		response, err := target.Call(t.Context(), http.MethodGet, "/-/metrics", nil)
		return cmp.Or(err, testcluster.Checkf(strings.Contains(string(response.Body), fmt.Sprintf("requests_admitted %d\n", slotCount)),
			"fewer than %d requests are admitted", slotCount))
	})
	time.Sleep(time.Second) // The socket fills.
	require.NoError(t, target.saveAndRead(target.Token, "served"))
}
