package treestream

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/tree"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

const (
	// maxConcurrentSteps bounds the files that all tar streams of a node save at once. Without it, their calls would time
	// out in each other's queues, and the retries would prolong the overload.
	maxConcurrentSteps = 2 * maxBatchesInFlight
	// stepRetryTimeout is the Go client's default for a request that is refused.
	stepRetryTimeout = time.Minute

	maxBufferedFileSize = 32 << 20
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

func (g *Stager) runStep(ctx context.Context, lease stageTarget, stage *access.TreeStage) (missing trees.Missing, _ error) {
	err := retryTransient(ctx, func() (isRepeatable bool, err error) {
		if err = g.stepSlots.Acquire(ctx, 1); err == nil {
			defer g.stepSlots.Release(1)
			missing, err = lease.Stage(ctx, stage)
		}
		return true, err
	})
	return missing, err
}

// putFile stores size bytes of body. It keeps a file of up to maxBufferedFileSize in spare memory, so that it can repeat
// any failed attempt. Otherwise it repeats only those that have read nothing.
func putFile(ctx context.Context, lease access.TreeLease, size int64, body io.Reader) (stored tree.Content, _ error) {
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	var buffered []byte
	if size <= maxBufferedFileSize && memory.TryGrow(size) {
		buffered = make([]byte, size)
		if _, err := io.ReadFull(body, buffered); err != nil {
			return stored, err
		}
	}
	rest := &io.LimitedReader{R: body, N: size - int64(len(buffered))}
	err := retryTransient(ctx, func() (isRepeatable bool, err error) {
		unreadSize := rest.N
		stored, err = lease.PutFile(ctx, tree.Content{Size: size}, io.MultiReader(bytes.NewReader(buffered), rest))
		return rest.N == unreadSize, err
	})
	return stored, err
}

// retryTransient repeats an attempt that the cluster refuses, because the client could only send the whole stream again.
func retryTransient(ctx context.Context, attempt func() (isRepeatable bool, _ error)) error {
	deadline := time.Now().Add(stepRetryTimeout)
	for delay := stepBackoff.Min; ; delay = stepBackoff.GetNextDelay(delay) {
		isRepeatable, err := attempt()
		if !isRepeatable || !isTransient(err) || time.Now().After(deadline) || !core.Sleep(ctx, delay) {
			return err
		}
	}
}

func isTransient(err error) bool {
	return errors.Is(err, core.ErrOverloaded) || errors.Is(err, core.ErrUnavailable) && !errors.Is(err, trees.ErrLeaseEnded)
}
