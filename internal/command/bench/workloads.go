package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	smallSize = 16 << 10
	largeSize = 32 << 20
	hugeSize  = 4 << 30

	duplicateFraction = 0.7
	zipfExponent      = 1.1
	maxPoolSize       = 10_000
	timedPageCount    = 50

	newClass       = "save-new"
	duplicateClass = "save-duplicate"
	saveTotalClass = "save"
)

// Workload is a named load pattern.
type Workload struct {
	Name, Description string
	defaults          Parameters
	execute           func(context.Context, *run) error
}

// Workloads lists what Run accepts.
var Workloads = []Workload{
	{"small-new", "new 16 KiB files, 64 clients", Parameters{Clients: 64, Count: 20_000, Size: smallSize}, runNewSaves},
	{
		"small-duplicate", "16 KiB files, 70% duplicates, 64 clients",
		Parameters{Clients: 64, Count: 20_000, Size: smallSize},
		runDuplicateSaves,
	},
	{
		"sustained", "small-duplicate for a minute",
		Parameters{Clients: 64, Count: 20_000, Duration: time.Minute, Size: smallSize},
		runSustainedSaves,
	},
	{"large-new", "new 32 MiB files, 8 clients", Parameters{Clients: 8, Count: 96, Size: largeSize}, runNewSaves},
	{
		"large-duplicate", "32 MiB files, 70% duplicates, 8 clients",
		Parameters{Clients: 8, Count: 96, Size: largeSize},
		runDuplicateSaves,
	},
	{
		"serial", "new and duplicate 16 KiB files, one client",
		Parameters{Clients: 1, Count: 1000, Size: smallSize},
		runDuplicateSaves,
	},
	{"stream-save", "one new 4 GiB file", Parameters{Clients: 1, Count: 1, Size: hugeSize}, runNewSaves},
	{"stream-read", "one read of 4 GiB", Parameters{Clients: 1, Count: 1, Size: hugeSize}, runReads},
	{
		"known-hash", "duplicates of 1 KiB and of 4 GiB with a known hash (native only)",
		Parameters{Clients: 1, Count: 200, Size: hugeSize},
		runKnownHash,
	},
	{
		"read", "Zipf reads of 16 KiB files, 64 clients",
		Parameters{Clients: 64, Count: 100_000, Size: smallSize},
		runReads,
	},
	{
		"list", "pages of 1,000 out of 10,000 paths, before and after 90% are deleted",
		Parameters{Clients: 1, Count: 10_000},
		runListing,
	},
	{
		"mixed", "open loop: log-normal sizes, duplicates, reads, deletes, bursts",
		Parameters{Rate: 500, Duration: 30 * time.Second, Size: 256 << 20},
		runMixed,
	},
	{
		"mixed-capacity", "the requests of mixed in a closed loop, 64 clients",
		Parameters{Clients: 64, Count: 20_000, Size: 256 << 20},
		runMixedCapacity,
	},
	{
		"headline", "the highest rate of mixed, up to 512 KiB, with a save p99 under 50 ms, in 10 trials",
		Parameters{Count: 10, Rate: 1000, Duration: burstPeriod, Size: 512 << 10},
		runHeadline,
	},
	{
		"jobs", "open loop: 50 jobs a second, each saving 3 to 200 files of 16 KiB in batches (native only)",
		Parameters{Rate: 50, Duration: 30 * time.Second, Size: smallSize},
		runJobs,
	},
	{
		"jobs-headline", "the highest rate of jobs with a p99 under 100 ms, in 10 trials (native only)",
		Parameters{Count: 10, Rate: 50, Duration: 5 * time.Second, Size: smallSize},
		runJobSearch,
	},
	{
		"cron", "10,000 saves of 16 KiB within 250 ms from 5,000 new connections, half under one prefix",
		Parameters{Clients: 5000, Count: 10_000, Duration: 250 * time.Millisecond, Size: smallSize},
		runCron,
	},
	{
		"artifacts", "open loop: sizes around 256 KiB with a long tail, cold duplicates, three reads and a delete each",
		Parameters{Count: 1000, Rate: 46, Duration: time.Minute, Size: 256 << 20},
		runArtifacts,
	},
	{
		"peak", "open loop: 5,000 saves, 5,000 deletes and 20,000 reads a second",
		Parameters{Rate: 5000, Duration: 10 * time.Minute, Size: smallSize},
		runPeak,
	},
	{
		"storm", "5,000 agents save one new 256 MiB file within a minute (native only)",
		Parameters{Clients: 5000, Duration: time.Minute, Size: 256 << 20, Rate: 100},
		runStorm,
	},
	{
		"pull", "5,000 agents read one 16 MiB file within 20 s",
		Parameters{Clients: 5000, Duration: 20 * time.Second, Size: 16 << 20},
		runPullStorm,
	},
	{
		"fill", "200,000 files of 16 bytes in batches of 256, 70% duplicates (native only)",
		Parameters{Clients: 32, Count: 200_000, Size: 16},
		runFill,
	},
	{
		"fleet", "open loop: small files of busy projects, each saved, read four times and deleted (native only)",
		newFleetDefaults(50, 20_000, maxUnobservedSize-1), fleetSmallMix.runLifecycles,
	},
	{
		"fleet-new", "only the new saves of fleet (native only)",
		newFleetDefaults(50, 0, maxUnobservedSize-1), fleetNewMix.runLifecycles,
	},
	{
		"fleet-artifacts", "fleet with the sizes and reads of artifacts (native only)",
		newFleetDefaults(2.3, 1500, 256<<20), fleetArtifactsMix.runLifecycles,
	},
	{
		"fleet-jobs", "jobs with the files of fleet (native only)",
		newFleetDefaults(1, 20_000, maxUnobservedSize-1), runFleetJobs,
	},
	{
		"fleet-fill", "100,000 files of 64 bytes in the projects of fleet, in batches of 200 (native only)",
		newFleetDefaults(0, 100_000, minFleetFileSize), runFleetFill,
	},
	{verifyWorkloadName, "checks every path in the --ledger of earlier fleet workloads", Parameters{Clients: 32}, runFleetVerify},
}

// saveNewFiles saves count new files, untimed.
func (r *run) saveNewFiles(ctx context.Context, count int, chooseSize func() int64) ([]file, error) {
	files := make([]file, count)
	for index := range files {
		files[index] = r.newFile(chooseSize())
	}
	return files, r.runUntimed(ctx, saveFile, files)
}

// withPool saves one file per 20 requests, and calls execute with a function that draws from them
// with Zipf popularity.
func (r *run) withPool(
	ctx context.Context, requestCount int, chooseSize func() int64, execute func(drawFile func() file) error,
) error {
	pool, err := r.saveNewFiles(ctx, min(requestCount/20+1, maxPoolSize), chooseSize)
	if err != nil {
		return err
	}
	zipf := rand.NewZipf(r.random, zipfExponent, 1, uint64(len(pool)-1))
	err = execute(func() file { return pool[zipf.Uint64()] })
	r.stored.files = append(r.stored.files, pool...)
	return err
}

func (r *run) getFixedSize() int64 { return r.Size }

func runNewSaves(ctx context.Context, r *run) error {
	return r.runClosedLoop(ctx, r.Clients, generateOperations(r.Count, func(int) operation {
		return operation{class: newClass, action: enqueueAfter(saveFile, &r.stored), file: r.newFile(r.Size)}
	}))
}

// chooseSave returns the save of a duplicate or of new content.
func (r *run) chooseSave(drawFile func() file, chooseSize func() int64, save action) operation {
	if r.random.Float64() < duplicateFraction {
		return operation{class: duplicateClass, total: saveTotalClass, action: save, file: r.newDuplicate(drawFile())}
	}
	return operation{class: newClass, total: saveTotalClass, action: save, file: r.newFile(chooseSize())}
}

func runDuplicateSaves(ctx context.Context, r *run) error {
	return r.withPool(ctx, r.Count, r.getFixedSize, func(drawFile func() file) error {
		return r.runClosedLoop(ctx, r.Clients, generateOperations(r.Count, func(int) operation {
			return r.chooseSave(drawFile, r.getFixedSize, enqueueAfter(saveFile, &r.stored))
		}))
	})
}

// runSustainedSaves ends at the same time on all hosts of a cluster. Count sets only the size of the pool.
func runSustainedSaves(ctx context.Context, r *run) error {
	return r.withPool(ctx, r.Count, r.getFixedSize, func(drawFile func() file) error {
		return r.runClosedLoop(ctx, r.Clients, func(yield func(operation) bool) {
			deadline, save := time.Now().Add(r.Duration), enqueueAfter(saveFile, &r.stored)
			for isRunning := true; isRunning; {
				isRunning = yield(r.chooseSave(drawFile, r.getFixedSize, save)) && time.Now().Before(deadline)
			}
		})
	})
}

func runReads(ctx context.Context, r *run) error {
	return r.withPool(ctx, r.Count, r.getFixedSize, func(drawFile func() file) error {
		return r.runClosedLoop(ctx, r.Clients, generateOperations(r.Count, func(int) operation {
			return operation{class: "read", action: readFile, file: drawFile()}
		}))
	})
}

func runListing(ctx context.Context, r *run) error {
	files, err := r.saveNewFiles(ctx, r.Count, r.getFixedSize)
	if err != nil {
		return err
	}
	// The path IDs are 1 to Count, so the page after ID n starts at files[n].
	deletedCount := 0
	listPage := func(ctx context.Context, r *run, after file) error {
		paths, err := r.store.listPage(ctx, r.prefix, r.formatPath(after))
		expected := files[max(int(after.pathID), deletedCount):]
		expected = expected[:min(len(expected), pageSize)]
		if err == nil && !slices.EqualFunc(paths, expected, func(path string, f file) bool {
			return path == r.formatPath(f)
		}) {
			return fmt.Errorf("%w: the %d paths of the page differ from the %d expected",
				ErrWrongAnswer, len(paths), len(expected))
		}
		return err
	}
	if err := r.runClosedLoop(ctx, r.Clients, generateOperations(timedPageCount, func(int) operation {
		return operation{
			class: "list", action: listPage, file: file{pathID: r.random.Uint64N(uint64(max(r.Count-pageSize, 1)))},
		}
	})); err != nil {
		return err
	}
	deletedCount = r.Count * 9 / 10
	r.stored.files = files[deletedCount:]
	if err := r.runUntimed(ctx, removeFile, files[:deletedCount]); err != nil {
		return err
	}
	return r.runClosedLoop(ctx, r.Clients, generateOperations(timedPageCount, func(int) operation {
		return operation{class: "list-after-delete", action: listPage} // It starts before all deleted paths.
	}))
}
