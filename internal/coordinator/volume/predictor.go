package volume

import "sync/atomic"

// minStreakLength makes a prediction by chance rare: 9% of the time for an outcome with a share of 30%.
const minStreakLength = 2

// streakPredictor expects an outcome if the node's last saves have had it. A wrong guess costs only time.
type streakPredictor struct{ streakLength atomic.Int64 }

func (p *streakPredictor) isExpected() bool { return p.streakLength.Load() >= minStreakLength }

func (p *streakPredictor) recordOutcome(hasOccurred bool) {
	if !hasOccurred {
		p.streakLength.Store(0)
	} else if !p.isExpected() {
		p.streakLength.Add(1)
	}
}
