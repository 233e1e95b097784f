package multiraft

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// lateReportHandler answers its first request for a report after the timeout.
type lateReportHandler struct {
	rpc.Handler
	delay     time.Duration
	wasCalled atomic.Bool
}

func (h *lateReportHandler) ServeCall(ctx context.Context, request []byte) []byte {
	if bytes.Contains(request, []byte(reportMethod.GetName())) && !h.wasCalled.Swap(true) {
		time.Sleep(h.delay)
	}
	return h.Handler.ServeCall(ctx, request)
}

func TestLateReportToALearnerCausesNoElection(t *testing.T) {
	runCluster(t, 4, 3, func(c *testCluster) {
		c.incrementCounter("a", 1)
		leader := c.stores[1]
		term := leader.ListStatuses()[0].Term
		handler := &lateReportHandler{Handler: leader.endpoint, delay: 2 * reportTimeoutTicks * leader.config.TickInterval}
		c.network.Attach(core.NodeID(1).String(), handler)
		c.addVoter("", 4)
		require.True(c, handler.wasCalled.Load())
		require.Equal(c, term, c.findLeader("a").GetStatus().Term)
	})
}
