package acceptance_test

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/test/testcluster"
)

func TestEmptyAndLargeFiles(t *testing.T) {
	t.Parallel()
	// Even the scaled-down sizes exceed the memory limits. The concurrent readers may fill the content cache.
	t.Run("small cache", func(t *testing.T) {
		config := testcluster.Config{ServeFlags: []string{"--content-cache", "16MiB"}}
		checkEmptyAndLargeFile(t, config, int64(selectSize(320<<20, 5<<30)), 256<<20)
	})
	t.Run("default cache", func(t *testing.T) {
		checkEmptyAndLargeFile(t, testcluster.Config{}, int64(selectSize(640<<20, 5<<30)), 512<<20)
	})
}

func checkEmptyAndLargeFile(t *testing.T, config testcluster.Config, size int64, memoryLimit uint64) {
	cluster := testcluster.Start(t, config)
	require.NoError(t, cluster.Nodes[0].PutFile(t.Context(), "empty", nil))
	require.NoError(t, cluster.Nodes[1].VerifyFile(t.Context(), "empty", nil))

	initialMemory := map[*testcluster.Node]uint64{}
	for _, node := range cluster.Nodes {
		status, err := node.InspectProcess().NewStatus()
		require.NoError(t, err)
		initialMemory[node] = status.VmRSS
	}
	sent, start := sha256.New(), time.Now()
	_, err := cluster.Nodes[0].PutStream(t.Context(),
		"large", io.TeeReader(io.LimitReader(testcluster.NewContentStream("large"), size), sent), size)
	require.NoError(t, err)
	t.Logf("saved %d bytes in %s", size, time.Since(start))
	// Two of the nodes read from their own disk, and two from a peer.
	require.NoError(t, testcluster.RunParallel(len(cluster.Nodes), len(cluster.Nodes), func(index int) error {
		response, err := testcluster.HTTPClient.Do(cluster.Nodes[index].NewRequest(t.Context(), http.MethodGet,
			"/v1/files/large", nil))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		received := sha256.New()
		_, err = io.Copy(received, response.Body)
		return testcluster.Checkf(bytes.Equal(received.Sum(nil), sent.Sum(nil)),
			"node %d returned status %d and other bytes (%v)", index, response.StatusCode, err)
	}))
	for _, node := range cluster.Nodes {
		status, err := node.InspectProcess().NewStatus()
		require.NoError(t, err)
		t.Logf("%s: peak of %d MiB of extra memory", node.Host, (status.VmHWM-initialMemory[node])>>20)
		require.Less(t, status.VmHWM, initialMemory[node]+memoryLimit)
	}
}

// sendTruncatedPut half-closes the connection in the middle of content, and returns the response.
func sendTruncatedPut(t *testing.T, node *testcluster.Node, path string, content []byte) testcluster.Response {
	var encoded bytes.Buffer
	request := node.NewRequest(t.Context(), http.MethodPut, "/v1/files/"+path, bytes.NewReader(content))
	require.NoError(t, request.Write(&encoded))
	connection, err := net.Dial("tcp", request.Host)
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Write(encoded.Next(encoded.Len() - len(content)/2))
	require.NoError(t, err)
	require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return testcluster.Response{Status: response.StatusCode, Body: body}
}

func TestInvalidRequestsChangeNothing(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	node, original := cluster.Nodes[1], testcluster.GenerateContent("original", 5000)
	require.NoError(t, node.PutFile(t.Context(), "file", original))
	sizeBefore := cluster.MeasureBlobBytes()
	for _, size := range []int{10_000, 6 << 20} {
		content := testcluster.GenerateContent("rejected", size)
		sendPut := func(path string, headers ...string) testcluster.Response {
			response, err := node.PutStream(t.Context(), path, bytes.NewReader(content), int64(size),
				append(headers, "Expect", "100-continue")...)
			require.Error(t, err)
			return response
		}
		requireError := func(response testcluster.Response, status int, code, cause string) {
			t.Helper()
			require.Equal(t, status, response.Status, string(response.Body))
			require.Regexp(t, fmt.Sprintf(`"code":"%s","message":".*%s`, code, cause), string(response.Body))
		}
		wrongHash := testcluster.HashContent([]byte("other")).String()
		requireError(sendPut("file", testcluster.ChecksumHeader, wrongHash), http.StatusBadRequest,
			"hash_mismatch", wrongHash)
		requireError(sendTruncatedPut(t, node, "file", content), http.StatusBadRequest, "incomplete_body", "EOF")
		requireError(sendPut("a%00b"), http.StatusBadRequest, "invalid_path", "NUL")
		requireError(sendPut("%ffa"), http.StatusBadRequest, "invalid_path", "UTF-8")
		requireError(sendPut(strings.Repeat("a", 1025)), http.StatusBadRequest, "invalid_path", "1024")
		requireError(sendPut("file", "Authorization", "Bearer "+node.Token+"x"), http.StatusUnauthorized,
			"unauthenticated", "token")
	}
	require.NoError(t, cluster.Nodes[2].VerifyFile(t.Context(), "file", original))
	require.EqualValues(t, 1, cluster.RequireContents(original).LinkCount)
	cluster.WaitForBlobBytes(sizeBefore)
}
