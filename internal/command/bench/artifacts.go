package bench

import (
	"context"
	"iter"
	"math"
	"sync/atomic"
	"time"
)

// The artifacts workload is the traffic of a CI platform with large build outputs.
const (
	artifactMedianSize = 256 << 10
	// artifactSizeSigma gives the sizes a mean of 10 MB when Parameters.Size limits them to 256 MiB.
	artifactSizeSigma    = 3.14
	artifactReadsPerSave = 3
	// recentReadFraction of the reads go to the saves of the last recentWindow, which stands for an hour.
	recentReadFraction = 0.8
	recentWindow       = 10 * time.Second
	// reservePathsPerPoolFile sets the number of paths that the first deletes remove.
	reservePathsPerPoolFile = 2
)

// artifactMix draws its duplicates and its other reads uniformly from a pool, so they are cold. Each delete removes
// the oldest path outside the pool.
type artifactMix struct {
	*run
	pool []file
	// saved passes acknowledged saves to the goroutine that generates operations, which owns recent.
	saved  fileQueue
	recent []*recentFile
	// sizeQuantile follows a low-discrepancy sequence, so that a short run has its share of the large files.
	sizeQuantile float64
}

type recentFile struct {
	file
	saveTime    time.Time
	readerCount atomic.Int64
}

func runArtifacts(ctx context.Context, r *run) error {
	m := &artifactMix{run: r}
	if err := m.preloadFiles(ctx); err != nil {
		return err
	}
	defer m.releaseFiles()
	return r.runOpenLoop(ctx, m.scheduleOperations())
}

func (m *artifactMix) chooseSize() int64 {
	_, m.sizeQuantile = math.Modf(m.sizeQuantile + math.Phi)
	deviation := math.Sqrt2 * math.Erfinv(2*m.sizeQuantile-1)
	size := artifactMedianSize*math.Exp(artifactSizeSigma*deviation) + 8 // 8 bytes keep content distinct
	return int64(min(size, float64(m.Size)))
}

func (m *artifactMix) drawFromPool() file { return m.pool[m.random.IntN(len(m.pool))] }

// preloadFiles saves a pool of Count files, and the paths for the first deletes.
func (m *artifactMix) preloadFiles(ctx context.Context) (err error) {
	if m.pool, err = m.saveNewFiles(ctx, m.Count, m.chooseSize); err != nil {
		return err
	}
	for range reservePathsPerPoolFile * m.Count {
		m.stored.pushFile(m.chooseSave(m.drawFromPool, m.chooseSize, nil).file)
	}
	return m.runUntimed(ctx, saveFile, m.stored.files)
}

// releaseFiles hands all files to the final verification.
func (m *artifactMix) releaseFiles() {
	m.stored.files = append(append(m.stored.files, m.pool...), m.saved.files...)
	for _, recent := range m.recent {
		m.stored.pushFile(recent.file)
	}
	m.pool, m.saved.files, m.recent = nil, nil, nil
}

// scheduleOperations yields Poisson arrivals.
func (m *artifactMix) scheduleOperations() iter.Seq[operation] {
	return func(yield func(operation) bool) {
		meanInterval := float64(time.Second) / (m.Rate * (artifactReadsPerSave + 2))
		sampleInterval := func() time.Duration { return time.Duration(m.random.ExpFloat64() * meanInterval) }
		for offset := time.Duration(0); offset < m.Duration; offset += sampleInterval() {
			m.updateRecent()
			o := m.chooseOperation()
			if o.offset = offset; !yield(o) {
				return
			}
		}
	}
}

func (m *artifactMix) updateRecent() {
	for saved, ok := m.saved.popFile(); ok; saved, ok = m.saved.popFile() {
		m.recent = append(m.recent, &recentFile{file: saved, saveTime: time.Now()})
	}
	for len(m.recent) > 0 && time.Since(m.recent[0].saveTime) > recentWindow && m.recent[0].readerCount.Load() == 0 {
		m.stored.pushFile(m.recent[0].file)
		m.recent = m.recent[1:]
	}
}

func (m *artifactMix) chooseOperation() operation {
	switch m.random.IntN(artifactReadsPerSave + 2) {
	case 0:
		return classifyLargeSave(m.chooseSave(m.drawFromPool, m.chooseSize, enqueueAfter(saveFile, &m.saved)))
	case 1:
		return m.chooseDelete()
	}
	// All are always drawn, so that timing does not change the random sequence.
	pooled, position, isRecent := m.drawFromPool(), m.random.Float64(), m.random.Float64() < recentReadFraction
	if !isRecent || len(m.recent) == 0 {
		return operation{class: "read", action: readFile, file: pooled}
	}
	recent := m.recent[int(position*float64(len(m.recent)))]
	recent.readerCount.Add(1)
	return operation{class: "read", file: recent.file, action: func(ctx context.Context, r *run, f file) error {
		defer recent.readerCount.Add(-1)
		return readFile(ctx, r, f)
	}}
}
