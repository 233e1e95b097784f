package faults_test

import (
	"context"
	"crypto/rand"
	"flag"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/test/testcluster"
	"github.com/wutong-build/dedupvol/test/workload"
)

var externalDuration = flag.Duration("external", 0, "`duration` of the load on an external cluster")

// listExternalEndpoints skips t without -external.
func listExternalEndpoints(t testing.TB) (endpoints []testcluster.Endpoint) {
	if *externalDuration == 0 {
		t.Skip("needs -external")
	}
	for url := range strings.SplitSeq(os.Getenv("DEDUPVOL_ENDPOINTS"), ",") {
		endpoints = append(endpoints, testcluster.Endpoint{URL: url, Token: os.Getenv("DEDUPVOL_TOKEN")})
	}
	return endpoints
}

// TestExternalCluster checks the promises on the empty cluster in DEDUPVOL_ENDPOINTS while its
// operator injects faults, such as power cuts. It writes history.jsonl to the working directory.
func TestExternalCluster(t *testing.T) {
	load := workload.Start(t, workload.Config{Endpoints: listExternalEndpoints(t), Seed: *firstSeed, Delay: *loadDelay})
	time.Sleep(*externalDuration)
	load.WaitForWrites(100)
	load.Verify()
}

// BenchmarkExternalEncoding saves the new content of the design peak through each node of DEDUPVOL_ENDPOINTS:
// 1.5 files of 10 MB a second. It measures the time from each acknowledgement until the file has a code.
func BenchmarkExternalEncoding(b *testing.B) {
	endpoints := listExternalEndpoints(b)
	start, interval := time.Now(), 2*time.Second/time.Duration(3*len(endpoints))
	delays := make([]time.Duration, *externalDuration/interval)
	saves, ctx := errgroup.WithContext(b.Context())
	for index := range delays {
		time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
		saves.Go(func() (err error) {
			delays[index], err = measureEncodingDelay(ctx, &endpoints[index%len(endpoints)], rand.Text())
			return err
		})
	}
	require.NoError(b, saves.Wait())
	slices.Sort(delays)
	b.ReportMetric(delays[len(delays)/2].Seconds(), "median-s")
	b.ReportMetric(delays[len(delays)-1].Seconds(), "max-s")
}

func measureEncodingDelay(ctx context.Context, endpoint *testcluster.Endpoint, path string) (time.Duration, error) {
	content := testcluster.GenerateContent(path, 10e6)
	target := "/v1/storage/" + testcluster.HashContent(content).String()
	err := endpoint.PutFile(ctx, path, content)
	savedAt := time.Now()
	var storage schema.Storage
	for err == nil && !strings.HasPrefix(storage.Scheme, "rs(") {
		time.Sleep(2 * time.Second)
		err = endpoint.GetJSON(ctx, target, &storage)
	}
	return time.Since(savedAt), err
}
