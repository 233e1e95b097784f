package bench

import (
	"context"
	"errors"
	"iter"
	"math"
	"time"
)

const (
	// sizeSigma puts 5% of the log-normal sizes above 1 MiB, and 1 in 20,000 above 256 MiB.
	sizeSigma = 2.5
	// Each burstPeriod ends with burstLength at burstFactor times the mean rate.
	burstPeriod = 5 * time.Second
	burstLength = 200 * time.Millisecond
	burstFactor = 10
)

var errNothingToDelete = errors.New("no acknowledged file is left to delete: saves are falling behind")

// mix generates saves, reads and deletes. A saved file is read once, as by a later build stage, and
// may then be deleted; the other reads draw from the pool.
type mix struct {
	*run
	readsPerSave, deletesPerSave float64
	chooseSize                   func() int64
	drawFile                     func() file
	unread                       fileQueue
}

func newBuildMix(r *run) *mix {
	return &mix{run: r, readsPerSave: 2, deletesPerSave: 0.5, chooseSize: func() int64 {
		// 8 bytes keep content distinct.
		return int64(min(smallSize*math.Exp(sizeSigma*r.random.NormFloat64())+8, float64(r.Size)))
	}}
}

func runMixed(ctx context.Context, r *run) error {
	return newBuildMix(r).runAtRate(ctx, computeBurstFactor)
}

func runMixedCapacity(ctx context.Context, r *run) error {
	m := newBuildMix(r)
	return m.withFiles(ctx, r.Count, 4*r.Clients, func() error {
		return r.runClosedLoop(ctx, r.Clients, generateOperations(r.Count, func(int) operation {
			return m.chooseOperation()
		}))
	})
}

func runPeak(ctx context.Context, r *run) error {
	m := &mix{run: r, readsPerSave: 4, deletesPerSave: 1, chooseSize: r.getFixedSize}
	return m.runAtRate(ctx, func(time.Duration) float64 { return 1 })
}

// computeBurstFactor returns the rate at offset relative to the mean rate.
func computeBurstFactor(offset time.Duration) float64 {
	if offset%burstPeriod >= burstPeriod-burstLength {
		return burstFactor
	}
	return float64(burstPeriod-burstFactor*burstLength) / float64(burstPeriod-burstLength)
}

func (m *mix) runAtRate(ctx context.Context, computeFactor func(time.Duration) float64) error {
	saveCount := m.Rate * m.Duration.Seconds()
	// The reserve covers two seconds of deletes, and the random excess of deletes over saves.
	reserveCount := int(m.deletesPerSave * (2*m.Rate + 7*math.Sqrt(saveCount)))
	return m.withFiles(ctx, int(saveCount), reserveCount, func() error {
		return m.runOpenLoop(ctx, m.scheduleOperations(computeFactor))
	})
}

// withFiles saves the pool and reserveCount files for the first deletes, then calls execute.
func (m *mix) withFiles(ctx context.Context, requestCount, reserveCount int, execute func() error) (err error) {
	if m.stored.files, err = m.saveNewFiles(ctx, reserveCount, m.chooseSize); err != nil {
		return err
	}
	err = m.withPool(ctx, requestCount, m.chooseSize, func(drawFile func() file) error {
		m.drawFile = drawFile
		return execute()
	})
	m.stored.files = append(m.stored.files, m.unread.files...)
	return err
}

// scheduleOperations yields Poisson arrivals, merged with the evenly spaced uploads of BulkRate.
func (m *mix) scheduleOperations(computeFactor func(time.Duration) float64) iter.Seq[operation] {
	return func(yield func(operation) bool) {
		meanInterval := float64(time.Second) / (m.Rate * (1 + m.readsPerSave + m.deletesPerSave))
		var bulkBytes int64
		sampleInterval := func(offset time.Duration) time.Duration {
			return time.Duration(m.random.ExpFloat64()*meanInterval/computeFactor(offset)) + 1
		}
		for offset := time.Duration(0); offset < m.Duration; offset += sampleInterval(offset) {
			for ; float64(bulkBytes) < offset.Seconds()*float64(m.BulkRate); bulkBytes += largeSize {
				if !yield(operation{
					class: "save-bulk", action: enqueueAfter(saveFile, &m.stored),
					file: m.newFile(largeSize), offset: offset,
				}) {
					return
				}
			}
			o := m.chooseOperation()
			if o.offset = offset; !yield(o) {
				return
			}
		}
	}
}

func (m *mix) chooseOperation() operation {
	switch draw := m.random.Float64() * (1 + m.readsPerSave + m.deletesPerSave); {
	case draw < 1:
		return classifyLargeSave(m.chooseSave(m.drawFile, m.chooseSize, enqueueAfter(saveFile, &m.unread)))
	case draw < 1+m.readsPerSave:
		pooled := m.drawFile() // Always drawn, so that timing does not change the random sequence.
		if f, ok := m.unread.popFile(); ok {
			return operation{class: "read", action: enqueueAfter(readFile, &m.stored), file: f}
		}
		return operation{class: "read", action: readFile, file: pooled}
	}
	return m.chooseDelete()
}

func classifyLargeSave(save operation) operation {
	if save.file.size >= 1<<20 {
		save.class = "save-large"
	}
	return save
}

// chooseDelete returns the delete of the oldest stored file.
func (r *run) chooseDelete() operation {
	f, ok := r.stored.popFile()
	o := operation{class: "delete", action: removeFile, file: f}
	if !ok {
		o.action = func(context.Context, *run, file) error { return errNothingToDelete }
	} else if f.pathID%16 == 0 {
		o.action = enqueueAfter(removeFile, &r.deleted)
	}
	return o
}
