package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"time"
)

// typicalCPUTime is the cost of a seed whose trials start right after its run without a mutation.
const typicalCPUTime = 2 * time.Second

var (
	violationPattern = regexp.MustCompile(`^(violation|panic): `)
	evaluatedPattern = regexp.MustCompile(`evaluated: ([^\n]+)`)
)

// trial is one run of a seed. An empty mutation is the seed's baseline.
type trial struct {
	seed     uint64
	mutation string
	// cost is the seed's CPU time times the number of seeds that had evaluated the mutation. Trials run in ascending order
	// of cost, because seeds differ 100-fold in CPU time, and cheap ones catch most mutations.
	cost time.Duration
}

// mutationSearch looks for a failing seed for each mutation. It tries a mutation only on seeds whose baseline passes
// and evaluates the mutation's condition, since any other seed would repeat its baseline or show nothing.
type mutationSearch struct {
	mu sync.Mutex
	// seedCounts has, for each mutation that no seed has caught, the number of seeds that have evaluated it.
	seedCounts    map[string]int
	queue         []trial
	baselineCount uint64
	// runningBaselineCount is the number of runs that can still add to queue.
	runningBaselineCount int
	baselineEnded        sync.Cond
	err                  error
}

func runMutations() error {
	pattern, err := regexp.Compile(*mutations)
	if err != nil {
		return err
	}
	s := &mutationSearch{seedCounts: map[string]int{}}
	s.baselineEnded.L = &s.mu
	for _, m := range listMutations() {
		if pattern.MatchString(m.name) {
			s.seedCounts[m.name] = 0
		}
	}
	if len(s.seedCounts) == 0 {
		return fmt.Errorf("no mutation matches %q", pattern)
	}
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for next, ok := s.takeTrial(); ok; next, ok = s.takeTrial() {
				s.recordResult(next, runSeed(next.seed, next.mutation, silentLevel))
			}
		})
	}
	workers.Wait()
	for _, name := range slices.Sorted(maps.Keys(s.seedCounts)) {
		s.err = errors.Join(s.err,
			fmt.Errorf("mutation %s survived %d seeds, of which %d evaluated it", name, *seedCount, s.seedCounts[name]))
	}
	return s.err
}

// takeTrial returns false once all mutations are caught or all trials have started.
func (s *mutationSearch) takeTrial() (next trial, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.seedCounts) > 0 {
		hasSeedsLeft, baselineCost := s.baselineCount < *seedCount, time.Duration(s.baselineCount)*typicalCPUTime
		switch {
		case len(s.queue) > 0 && (!hasSeedsLeft || s.queue[0].cost <= baselineCost):
			next, s.queue = s.queue[0], s.queue[1:]
			return next, true
		case hasSeedsLeft:
			next = trial{seed: *firstSeed + s.baselineCount}
			s.baselineCount++
			s.runningBaselineCount++
			return next, true
		case s.runningBaselineCount == 0:
			return trial{}, false
		}
		s.baselineEnded.Wait()
	}
	return trial{}, false
}

func (s *mutationSearch) recordResult(ended trial, r result) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if ended.mutation == "" {
		s.recordBaseline(ended.seed, r)
		return
	}
	// A seed that runs out of real time shows nothing.
	if count, ok := s.seedCounts[ended.mutation]; ok && violationPattern.MatchString(r.verdict) {
		fmt.Printf("%-44s seed %-6d evaluated by %-4d %.110s\n", ended.mutation, ended.seed, count, r.verdict)
		delete(s.seedCounts, ended.mutation)
		s.queue = slices.DeleteFunc(s.queue, func(queued trial) bool { return queued.mutation == ended.mutation })
	}
}

func (s *mutationSearch) recordBaseline(seed uint64, r result) {
	s.runningBaselineCount--
	s.baselineEnded.Broadcast()
	if !r.hasPassed {
		fmt.Printf("seed %d without a mutation: %s\n", seed, r.verdict)
		s.err = errors.Join(s.err, fmt.Errorf("replay a failure with: make replay SEED=%d MUTATION=none", seed))
		return
	}
	for _, name := range listMarks(evaluatedPattern, r.output) {
		if _, ok := s.seedCounts[name]; ok {
			s.seedCounts[name]++
			s.queue = append(s.queue, trial{seed, name, time.Duration(s.seedCounts[name]) * r.cpuTime})
		}
	}
	slices.SortStableFunc(s.queue, func(a, b trial) int { return cmp.Compare(a.cost, b.cost) })
}
