package content

import (
	"bytes"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

// BenchmarkSchemesBySize compares three replicas with codes for small incompressible files. It reports the
// disk blocks per byte, the latency of reads through a node without a blob, and the time to create the scheme.
func BenchmarkSchemesBySize(b *testing.B) {
	for _, sizeKiB := range []int{16, 64, 128, 256, 1024} {
		for _, counts := range [][2]int{{1, 2}, {2, 2}, {4, 2}, {16, 4}} {
			scheme := core.Scheme{DataCount: counts[0], ParityCount: counts[1]}
			b.Run(fmt.Sprintf("%dKiB/%s", sizeKiB, scheme), func(b *testing.B) {
				measureScheme(b, sizeKiB<<10, scheme)
			})
		}
	}
}

func measureScheme(b *testing.B, size int, scheme core.Scheme) {
	const fileCount, readCount = 200, 2000
	directory := b.TempDir()
	services := startDiskCluster(b, 22, directory)
	var contents []core.Content
	for index := range fileCount {
		contents = append(contents, saveRandomContent(b, services[0], byte(index), int64(size)))
	}
	var replicaBytes int // which a code replaces
	if scheme.IsCoded() {
		replicaBytes = measureBlobBytes(b, directory)
	}
	start := time.Now()
	for index := range contents {
		require.NoError(b, convertContent(b, services[0], &contents[index], scheme))
	}
	b.ReportMetric(time.Since(start).Seconds()*1e3/fileCount, "convert-ms")

	b.ReportMetric(float64(measureBlobBytes(b, directory)-replicaBytes)/float64(fileCount*size), "space")

	coordinator, latencies := services[len(services)-1], make([]float64, readCount)
	coordinator.Cache.Capacity = 1 // routes each read, and caches none
	for index := range latencies {
		start := time.Now()
		readWholeContent(b, coordinator, contents[index%fileCount])
		latencies[index] = time.Since(start).Seconds() * 1e3
	}
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(latencies[readCount/2], "p50-ms")
	b.ReportMetric(latencies[readCount*99/100], "p99-ms")
}

// measureBlobBytes returns the size of the disk blocks of all blob stores in directory.
func measureBlobBytes(b *testing.B, directory string) (total int) {
	output, err := exec.Command("find", directory, "-type", "f", "-not", "-path", "*-db/*", "-printf", "%k ").Output()
	require.NoError(b, err)
	for field := range bytes.FieldsSeq(output) {
		fileKiB, err := strconv.Atoi(string(field))
		require.NoError(b, err)
		total += fileKiB << 10
	}
	return total
}

func convertContent(b *testing.B, service *Service, content *core.Content, scheme core.Scheme) error {
	if scheme.IsCoded() {
		encoding, _, err := service.Encode(b.Context(), *content, scheme, listTargets(scheme))
		content.Replicas, content.Encoding = nil, &encoding
		return err
	}
	added, _, err := service.Replicate(b.Context(), *content, content.Replicas)
	content.Replicas = append(content.Replicas, added)
	return err
}
