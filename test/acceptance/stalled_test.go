package acceptance_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/test/testcluster"
)

// stalledKinds holds the bytes that connection index sends before it stops reading and writing. TOKEN
// stands for the headers that authenticate it, and the file "large" has fileMiB.
var stalledKinds = []struct {
	name          string
	formatRequest func(index, fileMiB int) string
	bodySize      int
}{
	{name: "downloads", formatRequest: func(index, fileMiB int) string {
		offset := 7 * index % (fileMiB - 16) << 20 // Downloads at one offset would share their blocks.
		return fmt.Sprintf("GET /v1/files/large HTTP/1.1\r\nTOKEN\r\nRange: bytes=%d-\r\n\r\n", offset)
	}},
	{name: "listings", formatRequest: func(_, _ int) string {
		return "GET /v1/files?prefix=listed/ HTTP/1.1\r\nTOKEN\r\n\r\n"
	}},
	{name: "uploads", bodySize: 3<<20 - 1, formatRequest: func(index, _ int) string {
		return fmt.Sprintf("PUT /v1/files/%d HTTP/1.1\r\nTOKEN\r\nContent-Length: %d\r\n\r\n", index, 64<<20)
	}},
	{name: "headers", formatRequest: func(_, _ int) string {
		return "GET / HTTP/1.1\r\nA: " + strings.Repeat("a", 60_000)
	}},
	{name: "idle", formatRequest: func(_, _ int) string { return "" }},
}

// prepareStalledRequests saves the files of stalledKinds, and returns a second token.
func prepareStalledRequests(t testing.TB, node *testcluster.Node, fileMiB int) (token string) {
	size := int64(fileMiB) << 20
	_, err := node.PutStream(t.Context(), "large", io.LimitReader(testcluster.NewContentStream("large"), size), size)
	require.NoError(t, err)
	require.NoError(t, testcluster.RunParallel(1000, 32, func(index int) error {
		return node.PutFile(t.Context(), fmt.Sprint("listed/", index), nil, "X-Amz-Meta-A", strings.Repeat("a", 8000))
	}))
	specification := strings.NewReader(`{"name": "stalled", "grants": ["read", "write"]}`)
	response, err := node.Call(t.Context(), http.MethodPost, "/v1/tokens", specification)
	require.NoError(t, err)
	var created struct{ Token string }
	require.NoError(t, json.Unmarshal(response.Body, &created))
	_, err = testcluster.Endpoint{URL: node.URL, Token: created.Token}.GetFile(t.Context(), "listed/0")
	require.NoError(t, err)
	return created.Token
}

// openStalledConnection sends head and body in the background, and reads nothing until the test ends.
func openStalledConnection(t testing.TB, node *testcluster.Node, token, head string, body []byte) {
	connection, err := net.Dial("tcp", strings.TrimPrefix(node.URL, "http://"))
	require.NoError(t, err)
	socket := connection.(*net.TCPConn)
	t.Cleanup(func() { require.NoError(t, socket.Close()) })
	require.NoError(t, socket.SetLinger(0))
	require.NoError(t, socket.SetWriteBuffer(32<<10)) // Thousands of default buffers would exhaust the kernel's.
	head = strings.Replace(head, "TOKEN", "Host: node\r\nAuthorization: Bearer "+token, 1)
	go func() { _, _ = (&net.Buffers{[]byte(head), body}).WriteTo(socket) }()
}

func sendOnNewConnection(t testing.TB, request *http.Request) (status int) {
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

// requireService checks the node's probe, and each kind of request with the root token.
func requireService(t testing.TB, node *testcluster.Node) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	probe, err := http.NewRequestWithContext(ctx, http.MethodGet, node.URL+"/-/ready", nil)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, sendOnNewConnection(t, probe))

	content := testcluster.GenerateContent(t.Name(), 3<<20)
	// The node may just have evicted an idle connection, and net/http repeats only a read in that case.
	save := node.NewRequest(ctx, http.MethodPut, "/v1/files/served", bytes.NewReader(content))
	require.Less(t, sendOnNewConnection(t, save), http.StatusMultipleChoices)
	require.NoError(t, node.VerifyFile(ctx, "served", content))
	paths, err := node.ListPaths(ctx, "served")
	require.NoError(t, err)
	require.Equal(t, []string{"served"}, paths)
}

func TestStalledRequestsDoNotStarveAnotherToken(t *testing.T) {
	t.Parallel()
	const fileMiB = 32
	flags := []string{"--max-requests=8", "--max-connections=64"}
	node := testcluster.Start(t, testcluster.Config{NodeCount: 3, ServeFlags: flags}).Nodes[0]
	token := prepareStalledRequests(t, node, fileMiB)
	for _, kind := range stalledKinds {
		t.Run(kind.name, func(t *testing.T) {
			body := make([]byte, kind.bodySize)
			for index := range 80 {
				openStalledConnection(t, node, token, kind.formatRequest(index, fileMiB), body)
			}
			start := time.Now()
			requireService(t, node)
			require.Less(t, time.Since(start), 9*time.Second, "only the timeouts of 10 s freed the node")
		})
	}
}

// BenchmarkStalledRequests reports the peak RSS of a node with 5,000 stalled requests and that of its
// largest peer, and how long another token's requests take meanwhile. Run it with -benchtime 1x.
func BenchmarkStalledRequests(b *testing.B) {
	const fileMiB = 1025 // four times the content cache
	for _, kind := range stalledKinds {
		b.Run(kind.name, func(b *testing.B) {
			nodes := testcluster.Start(b, testcluster.Config{NodeCount: 3, HasDefaultIntervals: true}).Nodes
			token, body := prepareStalledRequests(b, nodes[0], fileMiB), make([]byte, kind.bodySize)
			getPeakMiB := func(node *testcluster.Node) float64 {
				status, err := node.InspectProcess().NewStatus()
				require.NoError(b, err)
				return float64(status.VmHWM >> 20)
			}
			b.ReportMetric(getPeakMiB(nodes[0]), "initial-MiB")
			for index := range 5000 {
				openStalledConnection(b, nodes[0], token, kind.formatRequest(index, fileMiB), body)
			}
			var durations []time.Duration
			// Queued requests and unsent headers time out after 10 s.
			for deadline := time.Now().Add(12 * time.Second); time.Now().Before(deadline); time.Sleep(time.Second) {
				start := time.Now()
				requireService(b, nodes[0])
				durations = append(durations, time.Since(start))
			}
			slices.Sort(durations)
			b.ReportMetric(durations[len(durations)/2].Seconds(), "other-token-median-s")
			b.ReportMetric(slices.Max(durations).Seconds(), "other-token-max-s")
			b.ReportMetric(getPeakMiB(nodes[0]), "peak-MiB")
			b.ReportMetric(max(getPeakMiB(nodes[1]), getPeakMiB(nodes[2])), "peer-MiB")
		})
	}
}
