package faults_test

// These benchmarks run once each and report their own metrics. `make measure-erasure` runs them.

import (
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

var (
	corpusDirectory = flag.String("corpus", "", "`directory` of build outputs for BenchmarkCodedSpace")
	releasedBinary  = flag.String("released", "", "absolute `path` of the previous release, for BenchmarkCodedRead")
)

func readCorpus(b *testing.B) (files [][]byte) {
	require.NoError(b, filepath.WalkDir(*corpusDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		files = append(files, content)
		return err
	}))
	return files
}

// measureDiskBytes runs du on all data directories, without the write-ahead logs, until it stops changing.
func measureDiskBytes(b *testing.B, cluster *testcluster.Cluster) (size float64) {
	for previous := -1.0; size > previous*1.0001 || size < previous*0.9999; time.Sleep(3 * time.Second) {
		previous = size
		// du fails if a file is removed meanwhile, and still prints the total.
		output, _ := exec.Command("du", "--summarize", "--block-size=1", "--exclude=*.log", cluster.Directory).Output()
		_, err := fmt.Sscan(string(output), &size)
		require.NoError(b, err)
	}
	return size
}

// BenchmarkCodedSpace saves ten variants of each file, which differ in their last byte, with default settings.
// It then deletes a random nine of each, so that the mix of files stays the same.
func BenchmarkCodedSpace(b *testing.B) {
	generateRandomFiles := func(*testing.B) (files [][]byte) {
		for index := range 10 {
			files = append(files, testcluster.GenerateContent(fmt.Sprint(index), 32<<20-1))
		}
		return files
	}
	for _, shape := range []struct {
		name                 string
		nodeCount, diskCount int
		loadFiles            func(*testing.B) [][]byte
	}{
		{"corpus-4", 4, 0, readCorpus},
		{"corpus-8", 8, 0, readCorpus},
		{"corpus-24", 24, 0, readCorpus},
		{"corpus-24-disks", 24, 1, readCorpus},
		{"random-24", 24, 0, generateRandomFiles},
		{"random-24-disks", 24, 1, generateRandomFiles},
	} {
		config := testcluster.Config{NodeCount: shape.nodeCount, DiskCount: shape.diskCount, HasDefaultIntervals: true}
		b.Run(shape.name, func(b *testing.B) { measureSpace(b, config, shape.loadFiles(b)) })
	}
}

func measureSpace(b *testing.B, config testcluster.Config, files [][]byte) {
	const variantCount = 10
	cluster := testcluster.Start(b, config)
	reportRatio := func(name string) {
		start := time.Now()
		status := cluster.WaitForTolerance(1)
		b.ReportMetric(time.Since(start).Seconds(), name+"-s")
		b.ReportMetric(float64(status.DistinctBytes)/1e6, name+"-MB")
		b.ReportMetric(measureDiskBytes(b, cluster)/float64(status.DistinctBytes), name+"-ratio")
	}
	require.NoError(b, testcluster.RunParallel(len(files)*variantCount, 8, func(index int) error {
		content := slices.Concat(files[index/variantCount], []byte{byte(index % variantCount)})
		return cluster.GetNode(index).PutFile(b.Context(), fmt.Sprint(index), content)
	}))
	reportRatio("saved")
	contentCount := cluster.WaitUntilHealthy().ContentCount
	for file := range files {
		for _, variant := range rand.Perm(variantCount)[1:] {
			require.NoError(b, cluster.Nodes[0].DeleteFile(b.Context(), fmt.Sprint(file*variantCount+variant)))
		}
	}
	start := time.Now()
	cluster.WaitForStatus(func(status schema.Status) bool {
		return status.ContentCount <= min(contentCount, int64(len(files)))
	})
	b.ReportMetric(time.Since(start).Seconds(), "reclaim-s")
	reportRatio("deleted")
}

// readBenchmark is a cluster whose files are each read once, so that no cache of a node holds them.
type readBenchmark struct {
	*testcluster.Cluster
	b         *testing.B
	checksums []uint32
	readCount int
}

const (
	readFileSize   = 256 << 20
	readRoundCount = 5
)

func startReadBenchmark(b *testing.B, config testcluster.Config, source []byte) *readBenchmark {
	r := &readBenchmark{Cluster: testcluster.Start(b, config), b: b, checksums: make([]uint32, 2*readRoundCount+1)}
	require.NoError(b, testcluster.RunParallel(len(r.checksums), 4, func(index int) error {
		content := binary.BigEndian.AppendUint64(slices.Clone(source[:readFileSize-8]), uint64(index))
		r.checksums[index] = crc32.ChecksumIEEE(content)
		return r.GetNode(index+1).PutFile(b.Context(), fmt.Sprint(index), content)
	}))
	return r
}

// readNextFile returns the rate in MB/s.
func (r *readBenchmark) readNextFile() float64 {
	request := r.Nodes[0].NewRequest(r.b.Context(), http.MethodGet, fmt.Sprint("/v1/files/", r.readCount), nil)
	start, checksum := time.Now(), crc32.NewIEEE()
	response, err := testcluster.HTTPClient.Do(request)
	require.NoError(r.b, err)
	defer response.Body.Close()
	_, err = io.CopyBuffer(checksum, response.Body, make([]byte, 1<<20))
	require.NoError(r.b, err)
	require.Equal(r.b, r.checksums[r.readCount], checksum.Sum32())
	r.readCount++
	return readFileSize / 1e6 / time.Since(start).Seconds()
}

// loadPageCache reads all files of the cluster, so that the one disk of all nodes limits neither system.
func (r *readBenchmark) loadPageCache() {
	_ = exec.Command("find", r.Directory, "-type", "f", "-exec", "cat", "{}", "+").Run() // files may disappear
}

// killHosts kills count hosts other than the first, and at most two voters of any shard.
func killHosts(b *testing.B, cluster *testcluster.Cluster, count int) {
	status := cluster.WaitForStatus(hasVoterCount(5))
	deadVoterCounts := make([]int, len(status.Shards))
	for _, node := range cluster.Nodes[1:] {
		counts, id := slices.Clone(deadVoterCounts), node.GetReport().Node.String()
		for index, described := range status.Shards {
			if slices.Contains(described.Voters, id) {
				counts[index]++
			}
		}
		if count > 0 && slices.Max(counts) <= 2 {
			node.Kill()
			deadVoterCounts, count = counts, count-1
		}
	}
	require.Zero(b, count)
}

// BenchmarkCodedRead alternates between reads of fragments, of replicas and of the previous release's replicas.
func BenchmarkCodedRead(b *testing.B) {
	for _, shape := range []struct{ nodeCount, parityCount int }{{8, 2}, {24, 4}} {
		b.Run(fmt.Sprint("random-", shape.nodeCount), func(b *testing.B) {
			compareReads(b, shape.nodeCount, shape.parityCount, testcluster.GenerateContent("read", readFileSize))
		})
	}
	b.Run("corpus-24", func(b *testing.B) { compareReads(b, 24, 4, slices.Concat(readCorpus(b)...)) })
}

func compareReads(b *testing.B, nodeCount, parityCount int, source []byte) {
	config := testcluster.Config{
		NodeCount: nodeCount, ServeFlags: []string{"--dead-timeout=10m"}, Faults: &faultinject.Config{},
	}
	coded := startReadBenchmark(b, config, source)
	config.NodeCount = codedHostCount - 1
	replicated := startReadBenchmark(b, config, source)
	config.NodeCount, config.Binary, config.Faults = nodeCount, *releasedBinary, nil
	released := startReadBenchmark(b, config, source)
	coded.WaitForTolerance(2)
	for _, system := range []*readBenchmark{coded, replicated, released} {
		system.loadPageCache()
		system.readNextFile() // opens the connections
	}
	compareRates := func(name string) {
		var codedRates, replicatedRates, releasedRates []float64
		for range readRoundCount {
			codedRates = append(codedRates, coded.readNextFile())
			replicatedRates = append(replicatedRates, replicated.readNextFile())
			releasedRates = append(releasedRates, released.readNextFile())
		}
		b.Logf("%s: %.0f MB/s, replicas %.0f, released %.0f", name, codedRates, replicatedRates, releasedRates)
		slices.Sort(codedRates)
		slices.Sort(releasedRates)
		b.ReportMetric(codedRates[readRoundCount/2]/releasedRates[readRoundCount/2], name+"-ratio")
	}
	compareRates("healthy")
	killHosts(b, coded.Cluster, parityCount)
	time.Sleep(2 * time.Second) // elections
	compareRates("degraded")
}

// BenchmarkCodedRepair measures from the declaration of a host's death until all its fragments are rebuilt.
func BenchmarkCodedRepair(b *testing.B) {
	for _, shape := range []struct{ nodeCount, dataCount int }{{8, 4}, {24, 16}} {
		for _, load := range []string{"idle", "saves"} {
			b.Run(fmt.Sprint(load, "-", shape.nodeCount), func(b *testing.B) {
				measureRepair(b, shape.nodeCount, shape.dataCount, load == "saves")
			})
		}
	}
}

func measureRepair(b *testing.B, nodeCount, dataCount int, hasSaves bool) {
	const fileMiB = 32
	cluster := testcluster.Start(b, testcluster.Config{
		NodeCount: nodeCount, HasDefaultIntervals: true, Faults: &faultinject.Config{},
		ServeFlags: []string{"--dead-timeout=8s", "--reclaim-delay=0s"},
	})
	runPhase := func(name string, wait func()) {
		if hasSaves {
			b.ReportMetric(measureSaveP99(b, cluster, wait), "p99-"+name+"-ms")
		} else {
			wait()
		}
	}
	runPhase("before", func() { time.Sleep(5 * time.Second) })
	require.NoError(b, testcluster.RunParallel(*repairMiB/fileMiB, 8, func(index int) error {
		path := fmt.Sprint(index)
		return cluster.GetNode(index).PutFile(b.Context(), path, testcluster.GenerateContent(path, fileMiB<<20))
	}))
	fragmentsPerFile := dataCount + min(dataCount/2, 4)
	waitForFragments := func() {
		testcluster.WaitUntil(b, func() error {
			count := countFragments(b, cluster.Nodes, fileMiB<<20/2)
			return testcluster.Checkf(count >= *repairMiB/fileMiB*fragmentsPerFile,
				"the disks hold %d fragments", count)
		})
	}
	runPhase("encoding", waitForFragments)
	cluster.WaitForTolerance(2)
	readMB := float64(countFragments(b, cluster.Nodes[:1], fileMiB<<20/2)) * (fileMiB << 20) / 1e6
	cluster.DiscardHost(cluster.Nodes[0])
	for !hasProblem("node_dead")(cluster.WaitForStatus(func(schema.Status) bool { return true })) {
		time.Sleep(20 * time.Millisecond)
	}
	start := time.Now()
	runPhase("repair", waitForFragments)
	b.ReportMetric(time.Since(start).Seconds(), "repair-s")
	b.ReportMetric(readMB/time.Since(start).Seconds()/float64(len(cluster.Nodes)), "MB/s/host")
	cluster.WaitForConvergence()
}

// countFragments counts the blob files of under maxSize bytes on the disks of nodes.
func countFragments(b *testing.B, nodes []*testcluster.Node, maxSize int64) (count int) {
	for _, node := range nodes {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "blobs", "files-*", "*"))
		require.NoError(b, err)
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil && info.Size() < maxSize {
				count++
			}
		}
	}
	return count
}
