package health

import "time"

const (
	// A sample is slow if it exceeds slowFactor times its reference by minExcess. A slow node recovers
	// only by samples within recoveryFactor.
	slowFactor     = 3
	recoveryFactor = 2
	minExcess      = 500 * time.Microsecond
	// slowScore is the number of consecutive samples that change a verdict.
	slowScore = 10
)

// verdict decides from a series of samples whether one resource is slow.
type verdict struct {
	// score is between 0 and slowScore, and isSlow changes only at those limits.
	score  int
	isSlow bool
}

func (v *verdict) addSample(own, reference time.Duration) {
	// A normal sample cancels two slow ones, so that noise does not accumulate on a healthy node.
	limit, decrement := slowFactor*reference, 2
	if v.isSlow {
		limit, decrement = recoveryFactor*reference, 1
	}
	if own > limit+minExcess {
		v.score = min(v.score+1, slowScore)
	} else {
		v.score = max(v.score-decrement, 0)
	}
	v.isSlow = v.score == slowScore || v.isSlow && v.score > 0
}
