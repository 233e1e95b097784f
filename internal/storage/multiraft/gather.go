package multiraft

import (
	"context"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
)

// A log entry costs each voter messages and an fsync, however few commands it has. No client waits for the commands of
// a request with a MaxDelay, so the leader gathers them, and adds them to its next entry. See journal/gathered-commands.md.

// maxGatheredCount is the number of commands that get an entry of their own at once. It bounds the work that they add
// to the entry of a client's command.
const maxGatheredCount = 64

// GetGatheringDelay is that of routing.Router.
func (l *Leader) GetGatheringDelay() time.Duration {
	return l.Router().GetGatheringDelay()
}

// gatheredCommands are the submissions that wait for an entry. replica.mu guards them.
type gatheredCommands struct {
	submissions  []*submission
	commandCount int
	// timer fires at deadline, the earliest of the submissions. It is nil while there are none.
	timer    *time.Timer
	deadline time.Time
}

// submitWithDelay is runSubmission for commands with a maxDelay.
func (r *replica) submitWithDelay(ctx context.Context, submitted *submission) bool {
	maxDelay := submitted.maxDelay
	submitted.done = make(chan bool, 1)
	r.mu.Lock()
	isOpen, gathered, deadline := !r.isClosed, &r.gathered, time.Now().Add(maxDelay)
	if isOpen {
		gathered.submissions = append(gathered.submissions, submitted)
		gathered.commandCount += len(submitted.operations)
		switch {
		case gathered.commandCount >= maxGatheredCount:
			gathered.moveTo(&r.inbox)
			core.Notify(r.wake)
		case gathered.timer == nil:
			gathered.timer, gathered.deadline = time.AfterFunc(maxDelay, r.submitGathered), deadline
		case deadline.Before(gathered.deadline):
			gathered.timer.Reset(maxDelay)
			gathered.deadline = deadline
		}
	}
	r.mu.Unlock()
	return isOpen && submitted.waitForOutcome(ctx)
}

func (r *replica) submitGathered() { r.updateInbox(r.gathered.moveTo) }

// moveTo queues the submissions for the replica's goroutine.
func (g *gatheredCommands) moveTo(queued *inbox) {
	if len(g.submissions) > 1 {
		coverage.Mark("gathered commands shared an entry")
	}
	if g.timer != nil {
		g.timer.Stop()
	}
	queued.submissions = append(queued.submissions, g.submissions...)
	*g = gatheredCommands{}
}
