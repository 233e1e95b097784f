package faults_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/wutong-build/dedupvol/internal/background/balance"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
	"github.com/wutong-build/dedupvol/internal/testsupport/reapitest"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

var (
	cacheFaultCount = flag.Int("cache-faults", 0, "number of faults in TestReportedBlobsStayUnderFaults")
	cacheNodeCount  = flag.Int("cache-nodes", 4, "number of nodes in TestReportedBlobsStayUnderFaults")
)

const (
	reportedAge = 6 * time.Second
	// lastReadMargin is how long before the end of reportedAge a reported blob is read.
	lastReadMargin  = 300 * time.Millisecond
	poolActionCount = 1500
	buildCount      = 6
)

// buildLoad acts as builds that share the instance "cache", and reads each reported blob at the end of its stated time.
type buildLoad struct {
	t         *testing.T
	clients   []*reapitest.Client
	isStopped atomic.Bool
	readers   sync.WaitGroup

	mu sync.Mutex
	// counts is keyed by the operation and its outcome.
	counts     map[string]int
	isUploaded map[string]bool
}

// poolAction has one output file, and an output directory with another.
type poolAction struct {
	name   string
	blobs  [][]byte
	result *remote.ActionResult
}

func (l *buildLoad) generateAction(index int) poolAction {
	size := []int{9, 700, 5000, 70 << 10}[index%4]
	if index%97 == 0 {
		size = 2 << 20
	}
	file, member := testcluster.GenerateContent(fmt.Sprint("file", index), size), bytes.Repeat(fmt.Append(nil, index/2, ","), 500)
	tree, err := proto.Marshal(&remote.Tree{Root: &remote.Directory{
		Files: []*remote.FileNode{{Name: "member", Digest: reapitest.ComputeDigest(member)}},
	}})
	if err != nil {
		l.t.Error(err)
	}
	return poolAction{fmt.Sprint(index), [][]byte{file, member, tree}, &remote.ActionResult{
		OutputFiles:       []*remote.OutputFile{{Path: "file", Digest: reapitest.ComputeDigest(file)}},
		OutputDirectories: []*remote.OutputDirectory{{Path: "directory", TreeDigest: reapitest.ComputeDigest(tree)}},
	}}
}

func (l *buildLoad) countEvent(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counts[name]++
}

// callNode fails the test for a code that the reference does not give for a fault.
func (l *buildLoad) callNode(operation string, call func(context.Context, *reapitest.Client) error) codes.Code {
	ctx, cancel := context.WithTimeout(l.t.Context(), 2*time.Second)
	defer cancel()
	err := call(ctx, l.clients[rand.IntN(len(l.clients))])
	code := status.Code(err)
	l.countEvent(operation + " " + code.String())
	if code != codes.OK && code != codes.NotFound && code != codes.Unavailable && code != codes.DeadlineExceeded && ctx.Err() == nil {
		l.t.Errorf("%s: %v", operation, err)
	}
	return code
}

// scheduleRead checks blob, which a request that began at start has reported.
func (l *buildLoad) scheduleRead(operation string, start time.Time, blob []byte) {
	l.readers.Go(func() {
		time.Sleep(time.Until(start.Add(reportedAge - lastReadMargin)))
		digest := reapitest.ComputeDigest(blob)
		code := l.callNode("read", func(ctx context.Context, client *reapitest.Client) error {
			data, err := client.Download(ctx, digest, false, 0, 0)
			if err == nil && !bytes.Equal(data, blob) {
				l.t.Errorf("blob %s has other bytes", digest.GetHash())
			}
			return err
		})
		if age := time.Since(start); code == codes.NotFound && age < reportedAge {
			l.t.Errorf("blob %s is absent %s after %s has reported it", digest.GetHash(), age, operation)
		}
	})
}

func (l *buildLoad) uploadBlob(blob []byte, encoder *zstd.Encoder) codes.Code {
	digest, isCompressed := reapitest.ComputeDigest(blob), rand.IntN(2) == 0
	if len(blob) < 1<<20 && rand.IntN(2) == 0 {
		return l.callNode("batch update", func(ctx context.Context, client *reapitest.Client) error {
			response, err := client.BatchUpdateBlobs(ctx, &remote.BatchUpdateBlobsRequest{
				InstanceName: client.Instance, Requests: []*remote.BatchUpdateBlobsRequest_Request{{Digest: digest, Data: blob}},
			})
			if err != nil {
				return err
			}
			return status.ErrorProto(response.GetResponses()[0].GetStatus())
		})
	}
	if isCompressed {
		blob = encoder.EncodeAll(blob, nil)
	}
	return l.callNode("write", func(ctx context.Context, client *reapitest.Client) error {
		_, err := client.Upload(ctx, client.FormatUpload(digest, isCompressed), blob)
		return err
	})
}

// ensureBlob uploads blob if it is missing, and reports whether it is present.
func (l *buildLoad) ensureBlob(blob []byte, encoder *zstd.Encoder) bool {
	digest, start, isMissing := reapitest.ComputeDigest(blob), time.Now(), false
	operation, code := "find missing", l.callNode("find missing", func(ctx context.Context, client *reapitest.Client) error {
		response, err := client.FindMissingBlobs(ctx, &remote.FindMissingBlobsRequest{
			InstanceName: client.Instance, BlobDigests: []*remote.Digest{digest},
		})
		isMissing = len(response.GetMissingBlobDigests()) > 0
		return err
	})
	if isMissing {
		operation, start = "upload", time.Now()
		code = l.uploadBlob(blob, encoder)
	}
	if code != codes.OK {
		return false
	}
	l.scheduleRead(operation, start, blob)
	l.mu.Lock()
	defer l.mu.Unlock()
	if isMissing && l.isUploaded[digest.GetHash()] {
		l.counts["blob was deleted"]++
	}
	l.isUploaded[digest.GetHash()] = true
	return true
}

func (l *buildLoad) runAction(action poolAction, encoder *zstd.Encoder) {
	start := time.Now()
	code := l.callNode("get result", func(ctx context.Context, client *reapitest.Client) error {
		result, err := client.GetResult(ctx, action.name)
		if err == nil && !proto.Equal(result, action.result) {
			l.t.Errorf("action %s has the result %v", action.name, result)
		}
		return err
	})
	for _, blob := range action.blobs {
		if code == codes.OK {
			l.scheduleRead("a hit", start, blob)
		} else if !l.ensureBlob(blob, encoder) {
			return
		}
	}
	if code != codes.OK {
		l.callNode("update result", func(ctx context.Context, client *reapitest.Client) error {
			return client.UpdateResult(ctx, action.name, action.result)
		})
	}
}

// Each rule would delete every file at once, so only the stated time keeps a blob.
func TestReportedBlobsStayUnderFaults(t *testing.T) {
	if *cacheFaultCount == 0 {
		t.Skip("set -cache-faults")
	}
	cluster := testcluster.Start(t, testcluster.Config{
		NodeCount: *cacheNodeCount, ServeFlags: []string{"--content-cache=0", "--reclaim-delay=0s"},
		Faults: &faultinject.Config{Balance: balance.Thresholds{SplitRows: 200, CheckInterval: 500 * time.Millisecond}},
	})
	exemptPaths := []string{"cache", "cache/cas/8-immutable/file", "cache0", "cachd/file"}
	for _, path := range exemptPaths {
		require.NoError(t, cluster.Nodes[0].PutFile(t.Context(), path, []byte(path)))
	}
	cluster.RetryCommand("protect", "set", "cache/cas/8-immutable/", "--immutable")
	cluster.RetryCommand("protect", "set", "cache/cas/c", "--trash", "20s")
	cluster.RetryCommand("quota", "set", "cache/", "1GiB")
	setRule := func(index int) {
		rule := [][]string{{"--max-size", "1"}, {"1s", "--max-size", "1MiB"}, {"1s", "--since-read", "--max-size", "1GiB"}}[index%3]
		cluster.RetryCommand(append([]string{"retention", "set", "cache/", "--keep-reported", reportedAge.String()}, rule...)...)
	}
	setRule(0)
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	load := &buildLoad{t: t, clients: connectToCache(t, cluster, "cache"), counts: map[string]int{}, isUploaded: map[string]bool{}}
	var builds sync.WaitGroup
	stopLoad := func() {
		load.isStopped.Store(true)
		builds.Wait()
		load.readers.Wait()
	}
	defer stopLoad()
	for range buildCount {
		builds.Go(func() {
			for !load.isStopped.Load() {
				load.runAction(load.generateAction(rand.IntN(1+rand.IntN(poolActionCount))), encoder)
				time.Sleep(*loadDelay)
			}
		})
	}
	random := rand.New(rand.NewPCG(*firstSeed, 0))
	for index := range *cacheFaultCount {
		time.Sleep(reportedAge)
		victim := findLeader(t, cluster, shard.Namespace, []string{"cache/", "cache/cas/4", "cache/cas/c"}[random.IntN(3)])
		duration := time.Duration(1+random.IntN(8)) * time.Second
		switch index % 5 {
		case 0:
			victim.CutPower()
			time.Sleep(duration)
			victim.Start()
		case 1:
			victim.Pause()
			time.Sleep(duration)
			victim.Resume()
		case 2:
			startPartition(cluster, isolateNodes(victim))
			time.Sleep(duration)
			clearFaults(cluster)
		case 3:
			cluster.KillNodes()
			cluster.StartNodes()
		case 4:
			if _, err := cluster.RunCommand("trash", "restore", "-r", "cache/cas"); err == nil {
				load.countEvent("restore")
			}
			cluster.RetryCommand("retention", "resume", "cache/")
		}
		for _, node := range cluster.Nodes {
			node.WaitUntilReady()
		}
		setRule(random.IntN(3))
	}
	stopLoad()
	t.Log(load.counts)
	require.Positive(t, load.counts["blob was deleted"])
	require.Positive(t, load.counts["get result OK"])
	for _, path := range exemptPaths {
		require.NoError(t, cluster.Nodes[1].VerifyFile(t.Context(), path, []byte(path)))
	}
	cluster.WaitForConvergence()
}
