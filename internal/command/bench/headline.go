package bench

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	headlineP99 = Latency(50 * time.Millisecond)
	// searchResolution is the ratio of a failed to a passed rate below which bisection stops.
	searchResolution = 1.1
)

// Trial is one open loop within a search.
type Trial struct {
	Rate         float64 `json:"rate"`
	NewP99       Latency `json:"new_p99_ms,omitempty"`
	DuplicateP99 Latency `json:"duplicate_p99_ms,omitempty"`
	JobP99       Latency `json:"job_p99_ms,omitempty"`
	StartLagP99  Latency `json:"start_lag_p99_ms"`
	FailureCount int     `json:"failures"`
}

// rateSearch finds the highest rate at which one class of requests passes.
type rateSearch struct {
	// maxP99 is the lowest p99 that fails.
	maxP99 Latency
	// best is the class's row in the passed trial with the highest rate.
	best Row
	// failedRates holds only rates above best.MaxRate.
	failedRates []float64
}

func (s *rateSearch) recordTrial(trial Trial, row Row) {
	if trial.Rate <= s.best.MaxRate {
		return
	}
	if trial.FailureCount > 0 || row.Count == 0 || row.P99 >= s.maxP99 {
		s.failedRates = append(s.failedRates, trial.Rate)
		return
	}
	s.best = row
	s.best.MaxRate = trial.Rate
	s.failedRates = slices.DeleteFunc(s.failedRates, func(failed float64) bool { return failed <= trial.Rate })
}

// proposeRate returns the rate to try next, and the ratio between the bounds of the result.
func (s *rateSearch) proposeRate() (rate, uncertainty float64) {
	passed := s.best.MaxRate
	if len(s.failedRates) == 0 {
		return 2 * passed, math.Inf(1)
	}
	switch failed := slices.Min(s.failedRates); {
	case passed == 0:
		return failed / 2, math.Inf(1)
	case failed/passed < searchResolution:
		return failed, failed / passed // One stall of the machine must not bound the result permanently.
	default:
		return math.Sqrt(passed * failed), failed / passed
	}
}

// runHeadline makes r.Count trials, the first at r.Rate. Every trial counts for both classes, and the
// class with the wider bounds chooses the next rate.
func runHeadline(ctx context.Context, r *run) error {
	duplicates := rateSearch{best: Row{Class: duplicateClass}, maxP99: headlineP99}
	newSaves := rateSearch{best: Row{Class: newClass}, maxP99: headlineP99}
	for number, rate := 0, r.Rate; number < r.Count; number, rate = number+1, chooseNextRate(&newSaves, &duplicates) {
		report, trial, err := r.runTrial(ctx, number, rate, runMixed)
		if err != nil {
			return err
		}
		duplicates.recordTrial(trial, report.findRow(duplicateClass))
		newSaves.recordTrial(trial, report.findRow(newClass))
		if rate == max(duplicates.best.MaxRate, newSaves.best.MaxRate) {
			r.report.StartLagP99 = trial.StartLagP99
		}
	}
	r.report.Rows = []Row{duplicates.best, newSaves.best}
	return nil
}

// runTrial calls execute at rate with files of its own, and appends the trial to r.report.
func (r *run) runTrial(
	ctx context.Context, number int, rate float64, execute func(context.Context, *run) error,
) (*Report, Trial, error) {
	parameters := r.Parameters
	parameters.Rate, parameters.ServerPIDs = rate, nil
	prefix := fmt.Sprintf("%strial-%02d/", r.prefix, number)
	report, err := newRun(r.store, prefix, parameters).executeAndVerify(ctx, execute)
	if err != nil {
		return nil, Trial{}, err
	}
	trial := Trial{
		Rate: rate, NewP99: report.findRow(newClass).P99, DuplicateP99: report.findRow(duplicateClass).P99,
		JobP99: report.findRow(jobClass).P99, StartLagP99: report.StartLagP99,
	}
	for _, row := range report.Rows {
		if row.Class != saveTotalClass {
			trial.FailureCount += row.FailureCount
		}
	}
	r.report.Trials = append(r.report.Trials, trial)
	return report, trial, nil
}

func chooseNextRate(searches ...*rateSearch) (next float64) {
	var maxUncertainty float64
	for _, search := range searches {
		if rate, uncertainty := search.proposeRate(); uncertainty > maxUncertainty {
			next, maxUncertainty = rate, uncertainty
		}
	}
	return next
}
