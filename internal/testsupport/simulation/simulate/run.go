package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// Every replayInterval-th seed runs again with its full log, and must give the same trace hash.
	replayInterval = 20
	silentLevel    = slog.LevelError + 1
)

var verdictPattern = regexp.MustCompile(`(?m)^(passed|violation|panic|fatal error|SIGQUIT): .{0,300}`)

func newWorker(seed uint64, mutation string, level slog.Level) *exec.Cmd {
	worker := exec.Command(os.Args[0], "-worker", fmt.Sprint("-first=", seed), fmt.Sprint("-log-level=", level))
	worker.Env = []string{"GOMAXPROCS=1", "GOGC=off", "TZ=UTC", mutationVariable + "=" + mutation}
	return worker
}

type result struct {
	output, verdict string
	hasPassed       bool
	cpuTime         time.Duration
}

func runSeed(seed uint64, mutation string, level slog.Level) (r result) {
	var output bytes.Buffer
	worker := newWorker(seed, mutation, level)
	worker.Stdout, worker.Stderr = &output, &output
	err := worker.Start()
	if err == nil {
		defer time.AfterFunc(*timeout, func() { _ = worker.Process.Signal(syscall.SIGQUIT) }).Stop()
		err = worker.Wait()
		r.cpuTime = worker.ProcessState.UserTime() + worker.ProcessState.SystemTime()
	}
	r.output, r.hasPassed = output.String(), err == nil
	r.verdict = cmp.Or(verdictPattern.FindString(r.output), fmt.Sprint(err))
	return r
}

// visitSeeds runs the seeds on all cores. It calls visit for one result at a time.
func visitSeeds(visit func(seed uint64, r result)) {
	var mu sync.Mutex
	var workers sync.WaitGroup
	nextSeed, endSeed := *firstSeed, *firstSeed+*seedCount
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			mu.Lock()
			defer mu.Unlock()
			for nextSeed < endSeed {
				seed := nextSeed
				nextSeed++
				mu.Unlock()
				r := runSeed(seed, "", silentLevel)
				if r.hasPassed && seed%replayInterval == 0 {
					if second := runSeed(seed, "", slog.LevelDebug); second.verdict != r.verdict {
						r.hasPassed, r.verdict = false, fmt.Sprintf("a second run gave %q after %q",
							second.verdict, r.verdict)
					}
				}
				mu.Lock()
				visit(seed, r)
			}
		})
	}
	workers.Wait()
}

// minSeedsForCoverage is the number of seeds from which every coverage.Mark must be reached.
const minSeedsForCoverage = 200

func runSeeds() (err error) {
	seedCounts, failureCount := map[string]int{}, 0
	for _, name := range declaredMarks {
		seedCounts[name] = 0
	}
	var cpuTime time.Duration
	visitSeeds(func(seed uint64, r result) {
		cpuTime += r.cpuTime
		for _, name := range listMarks(reachedMarkPattern, r.output) {
			seedCounts[name]++
		}
		if !r.hasPassed {
			failureCount++
			fmt.Printf("seed %d: %s\n", seed, r.verdict)
			err = fmt.Errorf("replay a failure with: make replay SEED=%d", seed)
		}
	})
	fmt.Printf("%9s  %s\n", "Seeds", "Mark")
	for _, name := range slices.Sorted(maps.Keys(seedCounts)) {
		fmt.Printf("%9d  %s\n", seedCounts[name], name)
		if seedCounts[name] == 0 && *seedCount >= minSeedsForCoverage {
			err = errors.Join(err, fmt.Errorf("no seed reached %q", name))
		}
	}
	fmt.Printf("%d of %d seeds failed; %.2f s of CPU per seed\n",
		failureCount, *seedCount, cpuTime.Seconds()/float64(*seedCount))
	return err
}
