package index

import "time"

const (
	// claimTimeout is how long a holder may go without ClaimProgressBytes of progress.
	claimTimeout = 2 * time.Second
	// ClaimProgressBytes is the progress that extends a claim. A slower upload continues, but no
	// longer makes others wait.
	ClaimProgressBytes = 1 << 20
)

// claim decides who uploads one new content. It affects only how many bytes move, never safety,
// and lives in the memory of the index leader. Time is an input.
type claim struct {
	holders map[string]*holder
	// remainingGrantCount is the number of claimants that the current round may still admit.
	remainingGrantCount int
	roundCount          int
	// changed is closed and replaced when the waiters should ask again.
	changed chan struct{}
}

type holder struct {
	deadline time.Time
	// byteCount is the progress at which deadline was last extended.
	byteCount  int64
	hasStarted bool
}

func newClaim() *claim { return &claim{holders: map[string]*holder{}, changed: make(chan struct{})} }

// getDeadline returns the time at which all current holders will have failed.
func (c *claim) getDeadline() (deadline time.Time) {
	for _, current := range c.holders {
		if current.deadline.After(deadline) {
			deadline = current.deadline
		}
	}
	return deadline
}

// admitClaimant reports whether the claimant of request should upload. Successive rounds admit 1, 1, 2,
// 4, ... claimants, so a series of failing holders delays the others only logarithmically.
func (c *claim) admitClaimant(now time.Time, request *claimRequest) bool {
	reserved := c.holders[request.Claimant]
	if reserved != nil && request.IsReentrant {
		return true
	}
	if request.ShouldWait && len(c.holders) == 0 {
		// A previous leader told this caller to wait, so a holder is about to renew its claim.
		c.holders[""] = &holder{deadline: now.Add(claimTimeout / 2)}
	}
	if isTakeover := request.HasBody && reserved != nil && !reserved.hasStarted; !isTakeover {
		if !now.Before(c.getDeadline()) {
			c.remainingGrantCount = max(1, 1<<min(c.roundCount, 20)/2)
			c.roundCount++
		}
		if c.remainingGrantCount == 0 {
			return false
		}
		c.remainingGrantCount--
	}
	c.holders[request.Claimant] = &holder{deadline: now.Add(claimTimeout), hasStarted: request.HasBody}
	return true
}

// recordRenewal records a holder's progress or its failure. An unknown claimant becomes a holder, which
// restores the claim on a new leader.
func (c *claim) recordRenewal(now time.Time, request *renewRequest) {
	current := c.holders[request.Claimant]
	switch {
	case request.IsAbandoned:
		// Keeping the holder makes a delayed renewal harmless.
		c.holders[request.Claimant] = &holder{deadline: now, byteCount: request.ByteCount, hasStarted: true}
		close(c.changed)
		c.changed = make(chan struct{})
	case current == nil || !current.hasStarted || request.ByteCount >= current.byteCount+ClaimProgressBytes:
		c.holders[request.Claimant] = &holder{deadline: now.Add(claimTimeout), byteCount: request.ByteCount, hasStarted: true}
	}
}
