package treestream

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/core"
)

const (
	// maxConcurrentSteps bounds the files that all tar streams of a node save at once. Without it, their calls would time
	// out in each other's queues, and the retries would prolong the overload.
	maxConcurrentSteps = 2 * maxBatchesInFlight
	// stepRetryTimeout is the Go client's default for a request that is refused.
	stepRetryTimeout = time.Minute
)

var stepBackoff = core.Backoff{Min: 100 * time.Millisecond, Max: 5 * time.Second}

// Stager saves the tar streams of one node. It is safe for concurrent use.
type Stager struct{ stepSlots *semaphore.Weighted }

// NewStager returns a Stager.
func NewStager() *Stager { return &Stager{semaphore.NewWeighted(maxConcurrentSteps)} }

// stageTarget is an access.TreeLease.
type stageTarget interface {
	Stage(ctx context.Context, stage *access.TreeStage) (trees.Missing, error)
}

// runStep repeats a step that the cluster refuses, because the client could only send the whole stream again.
func (g *Stager) runStep(ctx context.Context, lease stageTarget, stage *access.TreeStage) (trees.Missing, error) {
	deadline := time.Now().Add(stepRetryTimeout)
	for delay := stepBackoff.Min; ; delay = stepBackoff.GetNextDelay(delay) {
		if err := g.stepSlots.Acquire(ctx, 1); err != nil {
			return trees.Missing{}, err
		}
		missing, err := lease.Stage(ctx, stage)
		g.stepSlots.Release(1)
		if !isTransient(err) || time.Now().After(deadline) || !core.Sleep(ctx, delay) {
			return missing, err
		}
	}
}

func isTransient(err error) bool {
	return errors.Is(err, core.ErrOverloaded) || errors.Is(err, core.ErrUnavailable) && !errors.Is(err, trees.ErrLeaseEnded)
}
