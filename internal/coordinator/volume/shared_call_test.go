package volume

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// endlessContext counts the callbacks that it retains.
type endlessContext struct {
	context.Context
	callbackCount atomic.Int64
}

func (*endlessContext) Done() <-chan struct{} { return make(chan struct{}) }

func (c *endlessContext) AfterFunc(func()) (stop func() bool) {
	c.callbackCount.Add(1)
	return func() bool { return c.callbackCount.Add(-1) >= 0 }
}

// Retention shares its deletes with those of clients, under a context that lasts as long as its leadership.
func TestSharedCallLeavesNoCallbackInALongLivedContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		request, endRequest := context.WithCancel(t.Context())
		background := &endlessContext{Context: context.Background()}
		newJobQueue(func(ctx context.Context, _ int, _ []*pathCall[int]) {
			endRequest()
			time.Sleep(time.Second)
			require.NoError(t, ctx.Err())
			require.EqualValues(t, 1, background.callbackCount.Load())
		}).Add(0, &pathCall[int]{job: &job{ctx: request}}, &pathCall[int]{job: &job{ctx: background}})
		time.Sleep(time.Minute)
		require.Zero(t, background.callbackCount.Load())
	})
}
