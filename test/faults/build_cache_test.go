package faults_test

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/reapitest"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

// connectToCache returns a client for each node, with a token that has read and write on instance.
func connectToCache(t *testing.T, cluster *testcluster.Cluster, instance string) (clients []*reapitest.Client) {
	token, err := cluster.RunCommand("token", "create", "--grants", "read,write", "--prefix", instance+"/", instance)
	require.NoError(t, err)
	for _, node := range cluster.Nodes {
		client, err := reapitest.NewClient(node.URL, string(bytes.TrimSpace(token)), instance)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, client.Close()) })
		clients = append(clients, client)
	}
	return clients
}

// The killed node serves the first attempt of a quarter of the calls, leads the shard of the cache, and has replicas.
func TestBuildCacheLosesNoHitWhenANodeIsKilled(t *testing.T) {
	t.Parallel()
	const actionCount, concurrency, maxAttempts = 120, 8, 20
	cluster := startCluster(t, 4)
	cluster.WaitForStatus(hasVoterCount(3))
	victim := findLeader(t, cluster, shard.Namespace, "cache/")
	clients := connectToCache(t, cluster, "cache")
	// Like Bazel behind a load balancer, it repeats a call only after UNAVAILABLE.
	callCache := func(index int, call func(*reapitest.Client) error) (err error) {
		for attempt := range maxAttempts {
			if err = call(clients[(index+attempt)%len(clients)]); status.Code(err) != codes.Unavailable {
				break
			}
		}
		return err
	}
	getOutput := func(index int) []byte {
		return testcluster.GenerateContent(fmt.Sprint("output", index), []int{100, 20 << 10, 300 << 10, 9, 2 << 20}[index%5])
	}
	runAction := func(index int) error {
		output := getOutput(index)
		blob := reapitest.ComputeDigest(output)
		return callCache(index, func(client *reapitest.Client) error {
			if _, err := client.Upload(t.Context(), client.FormatUpload(blob, false), output); err != nil {
				return err
			}
			result := &remote.ActionResult{OutputFiles: []*remote.OutputFile{{Path: "output", Digest: blob}}}
			return client.UpdateResult(t.Context(), fmt.Sprint(index), result)
		})
	}
	requireHit := func(index int) error {
		return callCache(index, func(client *reapitest.Client) error {
			result, err := client.GetResult(t.Context(), fmt.Sprint(index))
			if err != nil {
				return err
			}
			output, err := client.Download(t.Context(), result.GetOutputFiles()[0].GetDigest(), false, 0, 0)
			if err != nil {
				return err
			}
			return testcluster.Checkf(bytes.Equal(getOutput(index), output), "action %d has other bytes", index)
		})
	}

	require.NoError(t, testcluster.RunParallel(actionCount/2, concurrency, runAction))
	// Half of the later actions have started at the kill, and the others start after it.
	isHalfStarted, isKilled := make(chan struct{}), make(chan struct{})
	result := runInBackground(func() error {
		return testcluster.RunParallel(actionCount/2, concurrency, func(index int) error {
			if index == actionCount/4 {
				close(isHalfStarted)
			}
			if index >= actionCount/4 {
				<-isKilled
			}
			if err := requireHit(index); err != nil {
				return err
			}
			return runAction(actionCount/2 + index)
		})
	})
	select {
	case <-isHalfStarted:
	case err := <-result:
		t.Fatal(err)
	}
	victim.Kill()
	close(isKilled)
	require.NoError(t, <-result)
	require.NoError(t, testcluster.RunParallel(actionCount, concurrency, requireHit))
}

// Half of the waiters share the holder's connection, whose flow-control window they must not exhaust.
func TestConcurrentUploadsOfOneBlobSendItOnce(t *testing.T) {
	t.Parallel()
	const uploadCount, size = 8, 16 << 20
	accessLog := t.TempDir() + "/access.log"
	cluster := startCluster(t, 3, "--access-log", accessLog)
	clients, outsider := connectToCache(t, cluster, "cache"), connectToCache(t, cluster, "other")[2]
	countWaiters := func() int64 {
		return cluster.Nodes[0].GetReport().ClaimWaiterCount + cluster.Nodes[1].GetReport().ClaimWaiterCount
	}
	// The claim expires if this machine stalls for 2 s, so the scenario is repeated until no waiter has taken it over.
	for round, isUploadedOnce := 0, false; !isUploadedOnce; round++ {
		require.Less(t, round, 5, "a waiter has sent the blob in each round")
		content := testcluster.GenerateContent(fmt.Sprint("blob", round), size)
		blob := reapitest.ComputeDigest(content)
		name := clients[0].FormatUpload(blob, false)
		messages := reapitest.SplitUpload(name, content)
		holder, err := clients[0].Write(t.Context())
		require.NoError(t, err)
		reapitest.SendMessages(holder, messages[:len(messages)/4]) // These exceed the window, so the node has the claim.
		result := runInBackground(func() error {
			return testcluster.RunParallel(uploadCount, uploadCount, func(index int) error {
				_, err := clients[index%2].Upload(t.Context(), name, content)
				return err
			})
		})
		testcluster.WaitUntil(t, func() error {
			return testcluster.Checkf(countWaiters() == uploadCount || len(result) > 0, "not all uploads wait")
		})

		probe, err := outsider.Write(t.Context())
		require.NoError(t, err)
		require.NoError(t, probe.Send(&bytestream.WriteRequest{ResourceName: outsider.FormatUpload(blob, false)}))
		response, err := probe.CloseAndRecv()
		require.NoError(t, err)
		require.Zero(t, response.GetCommittedSize(), "another instance must learn nothing of this upload")

		reapitest.SendMessages(holder, messages[len(messages)/4:])
		_, err = holder.CloseAndRecv()
		require.NoError(t, err)
		require.NoError(t, <-result)
		var sizes []int
		testcluster.WaitUntil(t, func() error {
			sizes = listUploadSizes(t, accessLog, "cache/cas/"+blob.GetHash())
			return testcluster.Checkf(len(sizes) == 1+uploadCount, "the access log has %d uploads", len(sizes))
		})
		totalSize := 0
		for _, uploadSize := range sizes {
			totalSize += uploadSize
		}
		isUploadedOnce = totalSize < size+size/10
	}
	cluster.StopNodes() // An idle gRPC connection must not delay that.
}

// listUploadSizes returns the bytes that each successful ByteStream.Write of path has read.
func listUploadSizes(t *testing.T, accessLog, path string) (sizes []int) {
	lines, err := os.ReadFile(accessLog)
	require.NoError(t, err)
	pattern := regexp.MustCompile(`"token":"\w+".*"front_end":"reapi","operation":"write".*"path":"` + path + `","status":200,"received_bytes":(\d+)`)
	for _, match := range pattern.FindAllSubmatch(lines, -1) {
		size, err := strconv.Atoi(string(match[1]))
		require.NoError(t, err)
		sizes = append(sizes, size)
	}
	return sizes
}
