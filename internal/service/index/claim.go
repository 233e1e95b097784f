package index

import (
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// claimTimeout is how long a holder may go without ClaimProgressBytes of progress.
	claimTimeout = 2 * time.Second
	// smallClaimTimeout replaces claimTimeout for a waiter with small content, until a node has the holder's body.
	smallClaimTimeout = 200 * time.Millisecond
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
	// The remaining fields are those of the holder's claimRequest.
	stagedOn     core.NodeID
	operationKey string
	callID       uint64
}

func newClaim() *claim { return &claim{holders: map[string]*holder{}, changed: make(chan struct{})} }

// getDeadline returns the time at which all current holders will have failed. isSmall describes the waiter.
func (c *claim) getDeadline(isSmall bool) (latest time.Time) {
	for _, current := range c.holders {
		deadline := current.deadline
		if isSmall && current.stagedOn == 0 {
			deadline = deadline.Add(smallClaimTimeout - claimTimeout)
		}
		if deadline.After(latest) {
			latest = deadline
		}
	}
	return latest
}

// listStagingNodes returns the nodes that have the body of a holder.
func (c *claim) listStagingNodes() (nodes []core.NodeID) {
	for _, current := range c.holders {
		if current.stagedOn != 0 {
			nodes = append(nodes, current.stagedOn)
		}
	}
	return nodes
}

// expireHolders ends the claims of the holders whose bodies are on node.
func (c *claim) expireHolders(now time.Time, node core.NodeID) {
	for _, current := range c.holders {
		if current.stagedOn == node {
			current.deadline, current.stagedOn = now, 0
			c.wakeWaiters()
		}
	}
}

func (c *claim) wakeWaiters() {
	close(c.changed)
	c.changed = make(chan struct{})
}

// yieldsTo reports whether request, which has the holder's name, continues its work: it brings the body for an
// unused claim, retries a save whose body no node has, or repeats the query whose grant was lost.
func (h *holder) yieldsTo(request *claimRequest) bool {
	isRetry := request.OperationKey != "" && request.OperationKey == h.operationKey
	isRepeat := request.CallID != 0 && request.CallID == h.callID
	return request.HasBody && !h.hasStarted || isRetry && h.stagedOn == 0 || isRepeat
}

// admitClaimant reports whether the claimant of request should upload. Successive rounds admit 1, 1, 2,
// 4, ... claimants, so a series of failing holders delays the others only logarithmically.
func (c *claim) admitClaimant(now time.Time, request *claimRequest) bool {
	reserved := c.holders[request.Claimant]
	if reserved != nil && request.IsReentrant {
		return true
	}
	if request.HasRival && len(c.holders) == 0 {
		c.holders[""] = &holder{deadline: now.Add(claimTimeout)}
	}
	if request.ShouldWait && len(c.holders) == 0 {
		// A previous leader told this caller to wait, so a holder is about to renew its claim.
		c.holders[""] = &holder{deadline: now.Add(claimTimeout / 2)}
	}
	if reserved == nil || !reserved.yieldsTo(request) {
		if !now.Before(c.getDeadline(request.IsSmall)) {
			c.remainingGrantCount = max(1, 1<<min(c.roundCount, 20)/2)
			c.roundCount++
		}
		if c.remainingGrantCount == 0 {
			return false
		}
		c.remainingGrantCount--
	}
	c.holders[request.Claimant] = &holder{
		deadline: now.Add(claimTimeout), hasStarted: request.HasBody,
		stagedOn: request.StagedOn, operationKey: request.OperationKey, callID: request.CallID,
	}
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
		c.wakeWaiters()
	case current == nil || !current.hasStarted || request.ByteCount >= current.byteCount+ClaimProgressBytes:
		c.holders[request.Claimant] = &holder{
			deadline: now.Add(claimTimeout), byteCount: request.ByteCount, hasStarted: true,
		}
	}
}
