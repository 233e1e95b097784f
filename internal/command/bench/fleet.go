package bench

import (
	"container/heap"
	"context"
	"errors"
	"iter"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// The fleet workloads run on many machines at once. Their generators share popular content and busy projects, and
// each project's build number increases with time, so its newest range of paths takes all of its load.
const (
	fleetPrefix         = "ci/"
	defaultProjectCount = 2000
	buildInterval       = 100 * time.Millisecond
	// maxStepDelay bounds the time between two requests for one file.
	maxStepDelay = 5 * time.Second
	// maxOverrun is how long after Duration a request may still start. An overloaded store would prolong the run.
	maxOverrun       = 30 * time.Second
	fleetFillLength  = 200
	fleetFillPool    = 200_000
	fleetSmallSigma  = 1.2
	fleetLargeSigma  = 3.2
	minFleetFileSize = 64
)

var errOverrun = errors.New("the generator dropped a request that could not start within the run")

// fleetMix describes the files of a fleet workload.
type fleetMix struct {
	medianSize, sizeSigma float64
	duplicateFraction     float64
	// isPoolUniform replaces Zipf popularity, under which a few sizes would decide the mean.
	isPoolUniform bool
	// readCount reads and a delete follow each save, unless it is zero.
	readCount int
}

var (
	fleetSmallMix     = fleetMix{smallSize, fleetSmallSigma, duplicateFraction, false, 4}
	fleetNewMix       = fleetMix{medianSize: smallSize, sizeSigma: fleetSmallSigma}
	fleetArtifactsMix = fleetMix{artifactMedianSize, fleetLargeSigma, duplicateFraction, true, artifactReadsPerSave}
)

func newFleetDefaults(rate float64, count int, size int64) Parameters {
	return Parameters{
		Clients: 4, Count: count, Size: size, Duration: 70 * time.Second, Rate: rate, ProjectCount: defaultProjectCount,
	}
}

// withFleetPaths calls execute with the prefix that all generators share, and with the ledger open.
func (r *run) withFleetPaths(execute func() error) error {
	r.prefix = fleetPrefix
	closeLedger, err := r.openLedger()
	if err != nil {
		return err
	}
	return errors.Join(execute(), closeLedger())
}

// drawZipf returns a rank from 1 to count, with an exponent of 1.
func (r *run) drawZipf(count int) int { return int(math.Pow(float64(count+1), r.random.Float64())) }

// drawBuild returns a file without content in the current build of a project.
func (r *run) drawBuild() file {
	const scatteringPrime = 7919 // The busiest projects are not neighbors.
	project := r.drawZipf(r.ProjectCount) * scatteringPrime % r.ProjectCount
	return file{pipeline: project, build: time.Now().UnixNano() / int64(buildInterval)}
}

// drawFile returns a new path in build. The size depends only on the content, so all generators agree on it.
func (m fleetMix) drawFile(r *run, build file, poolSize int) (_ file, isPooled bool) {
	f := r.newFile(0)
	f.pathID, f.pipeline, f.build = rand.Uint64(), build.pipeline, build.build
	switch isPooled = r.random.Float64() < m.duplicateFraction; {
	case isPooled && m.isPoolUniform:
		f.contentID = uint64(1 + r.random.IntN(poolSize))
	case isPooled:
		f.contentID = uint64(r.drawZipf(poolSize))
	}
	size := m.medianSize * math.Exp(m.sizeSigma*rand.New(rand.NewPCG(f.contentID, 0)).NormFloat64())
	f.size = min(int64(max(size, minFleetFileSize)), r.Size)
	return f, isPooled
}

// lifecycle is the requests for one file: its save, its reads and its delete.
type lifecycle struct {
	file
	nextOffset     time.Duration
	remainingReads int
	// isBusy is set during a request. isStored means that the save was acknowledged, and no delete was sent.
	isBusy, isStored atomic.Bool
}

// lifecycleHeap orders by nextOffset.
type lifecycleHeap []*lifecycle

func (h lifecycleHeap) Len() int           { return len(h) }
func (h lifecycleHeap) Less(i, j int) bool { return h[i].nextOffset < h[j].nextOffset }
func (h lifecycleHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *lifecycleHeap) Push(added any)    { *h = append(*h, added.(*lifecycle)) }

func (h *lifecycleHeap) Pop() (last any) {
	*h, last = (*h)[:len(*h)-1], (*h)[len(*h)-1]
	return last
}

type fleetLoad struct {
	*run
	fleetMix
	native   nativeStore
	live     lifecycleHeap
	deadline time.Time
}

func (m fleetMix) runLifecycles(ctx context.Context, r *run) (err error) {
	l := &fleetLoad{run: r, fleetMix: m}
	if l.native, err = r.getNativeStore(); err != nil {
		return err
	}
	err = r.withFleetPaths(func() error { return r.runOpenLoop(ctx, l.scheduleOperations()) })
	for _, live := range l.live {
		if !r.KeepsFiles && live.isStored.Load() {
			r.stored.pushFile(live.file)
		}
	}
	return err
}

// scheduleOperations yields saves as Poisson arrivals, merged with the later requests for their files.
func (l *fleetLoad) scheduleOperations() iter.Seq[operation] {
	return func(yield func(operation) bool) {
		l.deadline = time.Now().Add(l.Duration + maxOverrun)
		for saveOffset := time.Duration(0); saveOffset < l.Duration; {
			var o operation
			isDue := true
			if len(l.live) > 0 && l.live[0].nextOffset < saveOffset {
				o, isDue = l.advanceLifecycle()
			} else {
				o = l.startLifecycle(saveOffset)
				saveOffset += time.Duration(l.random.ExpFloat64()/l.Rate*float64(time.Second)) + 1
			}
			if isDue && !yield(o) {
				return
			}
		}
	}
}

func (l *fleetLoad) scheduleStep(c *lifecycle) {
	const stepsPerDuration = 14 // A short run reaches the ratio of its requests as early as a long one.
	c.nextOffset += 1 + time.Duration(l.random.Float64()*float64(min(maxStepDelay, l.Duration/stepsPerDuration)))
	if l.readCount == 0 {
		c.nextOffset = l.Duration
	}
	heap.Push(&l.live, c)
}

// startLifecycle returns a save. It counts as new or duplicate by the store's answer, since the pool is not preloaded.
func (l *fleetLoad) startLifecycle(offset time.Duration) operation {
	f, isDuplicate := l.drawFile(l.run, l.drawBuild(), l.Count)
	c := &lifecycle{file: f, nextOffset: offset, remainingReads: l.readCount}
	o := l.newStep(c, "", func(ctx context.Context, r *run, f file) error {
		result, err := l.native.putWithOptions(ctx, r.formatPath(f), r.generator.openContent(f), nil)
		if err == nil {
			isDuplicate = result.Deduplicated
			r.recordState(savedState, f)
			c.isStored.Store(true)
		}
		return err
	})
	if f.size < maxUnobservedSize {
		o.total = saveTotalClass
	}
	o.getClass = func() string {
		if isDuplicate {
			return duplicateClass + getSizeSuffix(f.size)
		}
		return newClass + getSizeSuffix(f.size)
	}
	l.scheduleStep(c)
	return o
}

// advanceLifecycle returns the next read or delete, unless the last request for its file is in progress or has failed.
func (l *fleetLoad) advanceLifecycle() (o operation, isDue bool) {
	switch c := heap.Pop(&l.live).(*lifecycle); {
	case c.isBusy.Load():
		l.scheduleStep(c)
	case !c.isStored.Load():
	case c.remainingReads == 0:
		return l.newStep(c, "delete", removeRecordedFile), true
	default:
		c.remainingReads--
		o, isDue = l.newStep(c, "read"+getSizeSuffix(c.size), readFile), true
		l.scheduleStep(c)
	}
	return o, isDue
}

func (l *fleetLoad) newStep(c *lifecycle, class string, act action) operation {
	c.isBusy.Store(true)
	o := operation{class: class, file: c.file, offset: c.nextOffset}
	if class == "delete" {
		o.file.size = 0
	}
	o.action = func(ctx context.Context, r *run, _ file) error {
		defer c.isBusy.Store(false)
		if time.Now().After(l.deadline) {
			return errOverrun
		}
		return act(ctx, r, c.file)
	}
	return o
}

func getSizeSuffix(size int64) string {
	switch {
	case size >= largeSize:
		return "-huge"
	case size >= maxUnobservedSize:
		return "-large"
	}
	return ""
}

func (m fleetMix) drawJob(r *run, length, poolSize int) []file {
	files, build := make([]file, length), r.drawBuild()
	for index := range files {
		files[index], _ = m.drawFile(r, build, poolSize)
	}
	return files
}

func (r *run) withFleetJobs(ctx context.Context, execute func(*jobLoad) error) error {
	return r.withFleetPaths(func() error { return r.withJobs(ctx, !r.KeepsFiles, execute) })
}

func runFleetJobs(ctx context.Context, r *run) error {
	return r.withFleetJobs(ctx, func(load *jobLoad) error {
		return r.runOpenLoop(ctx, load.scheduleJobs(func(length int) []file {
			return fleetSmallMix.drawJob(r, length, r.Count)
		}))
	})
}

// runFleetFill ends after r.Count files, or after r.Duration.
func runFleetFill(ctx context.Context, r *run) error {
	mix := fleetMix{medianSize: float64(r.Size), duplicateFraction: duplicateFraction}
	return r.withFleetJobs(ctx, func(load *jobLoad) error {
		return r.runClosedLoop(ctx, r.Clients, func(yield func(operation) bool) {
			deadline := time.Now().Add(r.Duration)
			for count := 0; count < r.Count && time.Now().Before(deadline); count += fleetFillLength {
				if !yield(load.newJob("save-batch", mix.drawJob(r, fleetFillLength, fleetFillPool))) {
					return
				}
			}
		})
	})
}
