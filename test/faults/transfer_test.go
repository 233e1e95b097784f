package faults_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/test/testcluster"
)

// largeSize exceeds the sum of the buffers between a disk and a client.
const largeSize = 40 << 20

// upload is a PUT whose body the test sends piece by piece.
type upload struct {
	body      *io.PipeWriter
	remaining *bytes.Reader
	result    chan error
}

func startUpload(t testing.TB, node *testcluster.Node, path string, content []byte, headers ...string) *upload {
	reader, writer := io.Pipe()
	u := &upload{body: writer, remaining: bytes.NewReader(content), result: make(chan error, 1)}
	go func() {
		_, err := node.PutStream(t.Context(), path, reader, int64(len(content)), headers...)
		u.result <- err
	}()
	t.Cleanup(u.closeConnection)
	return u
}

func (u *upload) sendBytes(count int64) error {
	_, err := io.CopyN(u.body, u.remaining, count)
	return err
}

func (u *upload) closeConnection() { u.body.CloseWithError(io.ErrClosedPipe) }

func (u *upload) finishBody() error {
	u.body.CloseWithError(u.sendBytes(int64(u.remaining.Len())))
	return <-u.result
}

// startDownload reads the first MiB of path. finish reads the rest and requires expected.
func startDownload(t *testing.T, node *testcluster.Node, path string, expected []byte) (finish func()) {
	response, err := testcluster.HTTPClient.Do(node.NewRequest(t.Context(), http.MethodGet, "/v1/files/"+path, nil))
	require.NoError(t, err)
	var received bytes.Buffer
	_, err = io.CopyN(&received, response.Body, 1<<20)
	require.NoError(t, err, "status %d", response.StatusCode)
	return func() {
		defer response.Body.Close()
		_, err := received.ReadFrom(response.Body)
		require.NoError(t, err, "after %d bytes through %s", received.Len(), node.Host)
		require.True(t, bytes.Equal(expected, received.Bytes()))
	}
}

// hostFailures maps a name to a function that fails a node and returns its undo.
var hostFailures = map[string]func(*testcluster.Cluster, *testcluster.Node) (restore func()){
	"kill": func(_ *testcluster.Cluster, node *testcluster.Node) func() {
		node.Kill()
		return node.Start
	},
	"pause": func(_ *testcluster.Cluster, node *testcluster.Node) func() {
		node.Pause()
		return node.Resume
	},
	"isolate": func(cluster *testcluster.Cluster, node *testcluster.Node) func() {
		startPartition(cluster, isolateNodes(node))
		return func() { clearFaults(cluster) }
	},
}

func TestSaveSurvivesFailureOfSecondHost(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4)
	var contents [][]byte
	for name, failHost := range hostFailures {
		content, coordinator := testcluster.GenerateContent(name, 20<<20), cluster.Nodes[0]
		save := startUpload(t, coordinator, name, content)
		require.NoError(t, save.sendBytes(4<<20))
		var secondHosts []*testcluster.Node
		testcluster.WaitUntil(t, func() error {
			secondHosts = slices.DeleteFunc(cluster.ListRunningNodes(coordinator), func(node *testcluster.Node) bool {
				return node.GetReport().Usage.UploadCount == 0
			})
			return testcluster.Checkf(len(secondHosts) > 0, "no second host receives the upload")
		})
		restore := failHost(cluster, secondHosts[0])
		require.NoError(t, save.finishBody(), name)
		require.GreaterOrEqual(t, len(cluster.ListHolders(content)), 2, "complete copies at the acknowledgement")
		restore()
		cluster.WaitUntilHealthy()
		contents = append(contents, content)
		cluster.RequireContents(contents...)
	}
}

func TestReadContinuesFromOtherReplica(t *testing.T) {
	t.Parallel()
	cluster, content := startCluster(t, 4, "--dead-timeout=1h"), testcluster.GenerateContent("file", largeSize)
	require.NoError(t, cluster.Nodes[0].PutFile(t.Context(), "file", content))
	cluster.RequireContents(content)
	holders := cluster.WaitForHolders(content, 2)
	countSentBytes := func(node *testcluster.Node) int64 {
		counters, err := node.InspectProcess().IO()
		require.NoError(t, err)
		return int64(counters.WChar)
	}
	for _, failHost := range hostFailures {
		initialLead := countSentBytes(holders[0]) - countSentBytes(holders[1])
		finish, source := startDownload(t, cluster.ListRunningNodes(holders...)[0], "file", content), holders[0]
		if countSentBytes(holders[0])-countSentBytes(holders[1]) < initialLead {
			source = holders[1]
		}
		restore := failHost(cluster, source)
		finish()
		restore()
		cluster.WaitUntilHealthy()
	}
}

func TestCorruptContentIsNeverServedAndIsHealed(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4)
	var contents [][]byte
	for _, size := range []int{5000, 3 << 20} {
		path, content := fmt.Sprint(size), testcluster.GenerateContent(fmt.Sprint(size), size)
		contents = append(contents, content)
		corruptReplicas := func(count int) {
			cluster.RequireContents(contents...)
			for _, holder := range cluster.WaitForHolders(content, 2)[:count] {
				holder.CorruptContent(content, int64(size-1))
			}
		}
		verifyFile := func() {
			for _, node := range cluster.Nodes {
				require.NoError(t, node.VerifyFile(t.Context(), path, content))
			}
		}
		require.NoError(t, cluster.Nodes[0].PutFile(t.Context(), path, content))
		corruptReplicas(1)
		verifyFile()
		cluster.WaitForHolders(content, 2)

		corruptReplicas(2)
		for _, node := range cluster.Nodes {
			response, err := node.GetFile(t.Context(), path)
			require.Error(t, err)
			require.True(t, response.Status >= http.StatusInternalServerError ||
				bytes.HasPrefix(content, response.Body), "status %d", response.Status)
		}
		isUploaded, err := cluster.Nodes[3].PutDigestFirst(t.Context(), path+"-duplicate",
			testcluster.HashContent(content), content)
		require.NoError(t, err)
		require.True(t, isUploaded)
		verifyFile()
		cluster.RequireContents(contents...)
	}
}
