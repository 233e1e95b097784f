package health

import "time"

const (
	// A sample is slow if it exceeds slowFactor times its reference by minExcess. A slow node recovers
	// only by samples within recoveryFactor.
	slowFactor     = 3
	recoveryFactor = 2
	minExcess      = 500 * time.Microsecond
	// slowScore is the number of consecutive samples that give the verdict.
	slowScore = 10
)

// verdict decides from a series of samples whether one resource is slow.
type verdict struct {
	// score rises to slowScore before the verdict. It then falls from recovery.sampleCount to 0 before the recovery.
	score    int
	isSlow   bool
	recovery recoveryDelay
}

func (v *verdict) addSample(own, reference time.Duration) {
	// A normal sample cancels two slow ones, so that noise does not accumulate on a healthy node.
	limit, decrement, maxScore := slowFactor*reference, 2, slowScore
	if v.isSlow {
		limit, decrement, maxScore = recoveryFactor*reference, 1, v.recovery.sampleCount
	}
	if own > limit+minExcess {
		v.score = min(v.score+1, maxScore)
	} else {
		v.score = max(v.score-decrement, 0)
	}
	switch {
	case !v.isSlow && v.score == slowScore:
		v.recovery.recordVerdict()
		v.isSlow, v.score = true, v.recovery.sampleCount
	case v.isSlow && v.score == 0:
		v.recovery.recordRecovery()
		v.isSlow = false
	}
}
