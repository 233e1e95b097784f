// Cacheload measures a server of the Remote Execution API, for scripts/measure-build-cache.sh.
//
//	cacheload [FLAG...] find|write|read URL...    prints the rate of one kind of call
//	cacheload proxy LISTEN_ADDRESS URL            forwards TCP; after SIGTERM it prints the bytes up and down
//
// The token is $DEDUPVOL_TOKEN.
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	remote "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/testsupport/reapitest"
)

var (
	instance    = flag.String("instance", "load", "instance name")
	duration    = flag.Duration("duration", 10*time.Second, "time to measure")
	periodCount = flag.Int("periods", 1, "consecutive measurements of find, since a cluster adapts its shards to the load")
	concurrency = flag.Int("concurrency", 48, "calls in progress")
	sharedCount = flag.Int("share", 1, "calls in progress on each connection")
	blobCount   = flag.Int("blobs", 100_000, "blobs that find and read store first")
	blobSize    = flag.Int("size", 64, "bytes of a blob, at least 16")
	batchLength = flag.Int("batch", 1000, "digests in a call of find, of which one in 20 is missing")
)

func main() {
	flag.Parse()
	var err error
	switch arguments := flag.Args(); {
	case len(arguments) == 3 && arguments[0] == "proxy":
		err = runProxy(arguments[1], arguments[2])
	case len(arguments) >= 2:
		err = runLoad(context.Background(), arguments[0], arguments[1:])
	default:
		err = fmt.Errorf("expected a workload and its URLs, got %q", arguments)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// load has the state of one run. Its blobs are new to the server.
type load struct {
	clients []*reapitest.Client
	seed    uint64
	// stored has the digests of the first blobs, and absent those of blobs that are never stored.
	stored, absent []*remote.Digest
	nextIndex      atomic.Int64
}

func (l *load) generateBlob(index int) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(binary.LittleEndian.AppendUint64(seed[:0], l.seed)[8:16], uint64(index))
	data := make([]byte, *blobSize)
	_, _ = rand.NewChaCha8(seed).Read(data) // It always fills data.
	return data
}

func runLoad(ctx context.Context, workload string, urls []string) error {
	l := &load{seed: rand.Uint64()}
	for index := range *concurrency {
		if index%*sharedCount != 0 {
			l.clients = append(l.clients, l.clients[index-1])
			continue
		}
		client, err := reapitest.NewClient(urls[index / *sharedCount % len(urls)], os.Getenv("DEDUPVOL_TOKEN"), *instance)
		if err != nil {
			return err
		}
		defer client.Close()
		l.clients = append(l.clients, client)
	}
	switch workload {
	case "write":
		return l.measureCalls(ctx, workload, 1, l.writeBlob)
	case "read", "find":
		if err := l.storeBlobs(ctx); err != nil {
			return err
		}
		if workload == "read" {
			return l.measureCalls(ctx, workload, 1, l.readBlob)
		}
		var err error
		for period := 0; period < *periodCount && err == nil; period++ {
			err = l.measureCalls(ctx, workload, *batchLength, l.findBlobs)
		}
		return err
	}
	return fmt.Errorf("workload %q is not find, write or read", workload)
}

// runWorkers calls work for each client until it returns false or an error.
func (l *load) runWorkers(ctx context.Context, work func(context.Context, *reapitest.Client) (bool, error)) error {
	workers, ctx := errgroup.WithContext(ctx)
	for _, client := range l.clients {
		workers.Go(func() (err error) {
			for hasMore := true; hasMore && err == nil; {
				hasMore, err = work(ctx, client)
			}
			return err
		})
	}
	return workers.Wait()
}

func (l *load) storeBlobs(ctx context.Context) error {
	l.stored, l.absent = make([]*remote.Digest, *blobCount), make([]*remote.Digest, *blobCount)
	length := min(max((1<<20) / *blobSize, 1), 200)
	return l.runWorkers(ctx, func(ctx context.Context, client *reapitest.Client) (bool, error) {
		end := int(l.nextIndex.Add(int64(length)))
		request := &remote.BatchUpdateBlobsRequest{InstanceName: *instance}
		for index := end - length; index < min(end, *blobCount); index++ {
			data := l.generateBlob(index)
			l.stored[index], l.absent[index] = reapitest.ComputeDigest(data), reapitest.ComputeDigest(data[1:])
			if length == 1 {
				_, err := client.Upload(ctx, client.FormatUpload(l.stored[index], false), data)
				return true, err
			}
			request.Requests = append(request.Requests, &remote.BatchUpdateBlobsRequest_Request{Digest: l.stored[index], Data: data})
		}
		response, err := client.BatchUpdateBlobs(ctx, request)
		for _, result := range response.GetResponses() {
			if result.GetStatus().GetCode() != 0 {
				return false, fmt.Errorf("store blob: %v", result)
			}
		}
		return end < *blobCount, err
	})
}

// measureCalls prints the rate of items, of which each call has itemCount.
func (l *load) measureCalls(ctx context.Context, name string, itemCount int, call func(context.Context, *reapitest.Client) error) error {
	var mu sync.Mutex
	var latencies []time.Duration
	start := time.Now()
	err := l.runWorkers(ctx, func(ctx context.Context, client *reapitest.Client) (bool, error) {
		callStart := time.Now()
		err := call(ctx, client)
		mu.Lock()
		defer mu.Unlock()
		latencies = append(latencies, time.Since(callStart))
		return time.Since(start) < *duration, err
	})
	if err != nil {
		return err
	}
	slices.Sort(latencies)
	fmt.Printf("%s: %.0f blobs/s, p50 %.1f ms, p99 %.1f ms\n", name, float64(len(latencies)*itemCount)/time.Since(start).Seconds(),
		latencies[len(latencies)/2].Seconds()*1e3, latencies[len(latencies)*99/100].Seconds()*1e3)
	return nil
}

// chooseIndex is skewed: a tenth of the blobs get almost half of the calls.
func chooseIndex() int {
	fraction := rand.Float64()
	return int(fraction * fraction * fraction * float64(*blobCount))
}

func (l *load) findBlobs(ctx context.Context, client *reapitest.Client) error {
	request := &remote.FindMissingBlobsRequest{InstanceName: *instance}
	var expected []*remote.Digest
	for range *batchLength {
		blob := l.stored[chooseIndex()]
		if rand.N(20) == 0 {
			blob = l.absent[rand.N(*blobCount)]
			expected = append(expected, blob)
		}
		request.BlobDigests = append(request.BlobDigests, blob)
	}
	response, err := client.FindMissingBlobs(ctx, request)
	haveSameHash := func(a, b *remote.Digest) bool { return a.GetHash() == b.GetHash() }
	if err == nil && !slices.EqualFunc(expected, response.GetMissingBlobDigests(), haveSameHash) {
		return fmt.Errorf("the %d missing blobs differ from the %d expected", len(response.GetMissingBlobDigests()), len(expected))
	}
	return err
}

func (l *load) writeBlob(ctx context.Context, client *reapitest.Client) error {
	data := l.generateBlob(int(l.nextIndex.Add(1)))
	_, err := client.Upload(ctx, client.FormatUpload(reapitest.ComputeDigest(data), false), data)
	return err
}

func (l *load) readBlob(ctx context.Context, client *reapitest.Client) error {
	index := chooseIndex()
	data, err := client.Download(ctx, l.stored[index], false, 0, 0)
	if err == nil && reapitest.ComputeDigest(data).GetHash() != l.stored[index].GetHash() {
		return fmt.Errorf("blob %s has other bytes", l.stored[index].GetHash())
	}
	return err
}
