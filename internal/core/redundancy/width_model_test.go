package redundancy

import (
	"fmt"
	"math"
	"testing"
)

// BenchmarkFragmentWidth models the artifacts workload on 24 hosts with hard disks, for each minimum size of the
// fragments of a wide code. It reports the stored bytes per byte, and the mean seeks of a cold read.
func BenchmarkFragmentWidth(b *testing.B) {
	const (
		sampleCount       = 100_000
		medianSize, sigma = 256 << 10, 2.7
		// Up to maxResidentSize, content stays on the SSDs. A disk moves windowSize for each seek.
		maxResidentSize, windowSize = blockSize, 8 * blockSize
	)
	for _, minSize := range []int64{0, 512 << 10, 768 << 10, 1 << 20, 2 << 20} {
		b.Run(fmt.Sprintf("min=%dKiB", minSize>>10), func(b *testing.B) {
			topology := NewTopology(listMembers(24), blockSize)
			topology.minWideFragmentSize = minSize
			var contentBytes, storedBytes, twoParityBytes, seekCount float64
			for sample := range sampleCount {
				size := medianSize * math.Exp(sigma*math.Sqrt2*math.Erfinv(float64(2*sample+1)/sampleCount-1))
				scheme := topology.ChooseScheme(Class{StoredSize: RoundSize(int64(size))})
				fragmentSize := size / float64(scheme.DataCount)
				contentBytes += size
				storedBytes += fragmentSize * float64(scheme.CountBlobs())
				if scheme.ParityCount == 2 {
					twoParityBytes += size
				}
				if size > maxResidentSize {
					seekCount += float64(scheme.DataCount) * max(math.Round(fragmentSize/windowSize), 1)
				}
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(storedBytes/contentBytes, "bytes/byte")
			b.ReportMetric(seekCount/sampleCount, "seeks/read")
			b.ReportMetric(100*twoParityBytes/contentBytes, "%-with-2-parity")
			b.ReportMetric(contentBytes/sampleCount/1e6, "MB/file")
		})
	}
}
