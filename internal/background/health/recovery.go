package health

import "time"

const (
	minRecoverySampleCount = 10
	maxRecoverySampleCount = 640
	// A verdict is a relapse if it starts within relapseWindow of the previous recovery.
	relapseWindow = 2 * maxRecoverySampleCount * sampleInterval
)

// recoveryDelay is the number of normal samples that end a verdict. A slow node can seem healthy without its work, and
// each change of a verdict moves its leaderships, so each relapse doubles sampleCount.
type recoveryDelay struct {
	sampleCount int
	recoveredAt time.Time
}

func (d *recoveryDelay) recordVerdict() {
	if time.Since(d.recoveredAt) >= relapseWindow {
		d.sampleCount = minRecoverySampleCount
	} else {
		d.sampleCount = min(2*d.sampleCount, maxRecoverySampleCount)
	}
}

func (d *recoveryDelay) recordRecovery() { d.recoveredAt = time.Now() }
