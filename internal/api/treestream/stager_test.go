package treestream

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
)

// slowLease takes a second for each step, and then returns err.
type slowLease struct{ err error }

func (l slowLease) Stage(context.Context, *access.TreeStage) (trees.Missing, error) {
	time.Sleep(time.Second)
	return trees.Missing{}, l.err
}

func TestStepsOfAllStreamsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stager, start := NewStager(), time.Now()
		var streams sync.WaitGroup
		for range 3 * maxConcurrentSteps {
			streams.Go(func() {
				_, err := stager.runStep(t.Context(), slowLease{}, nil)
				assert.NoError(t, err)
			})
		}
		streams.Wait()
		require.Equal(t, 3*time.Second, time.Since(start))
	})
}

func TestStepOfAnEndedLeaseIsNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		_, err := NewStager().runStep(t.Context(), slowLease{trees.ErrLeaseEnded}, nil)
		require.ErrorIs(t, err, trees.ErrLeaseEnded)
		require.Equal(t, time.Second, time.Since(start))
	})
}
