package index

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// livenessTimeout is long, because each change of the impaired nodes costs a query of all shards.
	livenessTimeout = time.Second
	// pingInterval limits the collector to 10,000 pings a second.
	pingInterval = 100 * time.Microsecond
	// marginCollectionTimeout bounds the delay of a save by an unavailable shard.
	marginCollectionTimeout = 2 * time.Second
	// marginReportTimeout covers the round that a request has missed, and its own.
	marginReportTimeout = 2 * (livenessTimeout + marginCollectionTimeout)
)

// marginCollector answers the requests for a margin report, on the leader of the first index shard.
type marginCollector struct {
	getTopology func() *redundancy.Topology
	// requests has no buffer, and each of its channels a buffer of one.
	requests chan chan MarginReport
}

func (c *marginCollector) serveReport(ctx context.Context, _ *fsm.Reader, _ shard.Key, _ *codec.Empty) (MarginReport, error) {
	ctx, cancel := context.WithTimeout(ctx, marginReportTimeout/2)
	defer cancel()
	reply := make(chan MarginReport, 1)
	select {
	case c.requests <- reply:
		return <-reply, nil
	case <-ctx.Done():
		return MarginReport{}, nil
	}
}

// runCollections is the task that answers the requests in rounds. Each round pings the nodes after all its requests have
// arrived. It reuses the last report for an epoch, while the same nodes are impaired.
func (c *marginCollector) runCollections(ctx context.Context, leader *multiraft.Leader) {
	if leader.GetStatus().Descriptor.Start != "" {
		return
	}
	endpoint := leader.Router().Endpoint()
	var report MarginReport
	var reportedNodes []core.NodeID
	var startedAt time.Time
	for replies := c.receiveRequests(ctx); len(replies) > 0; replies = c.receiveRequests(ctx) {
		roundStart := time.Now()
		impaired, pingCount := findImpairedNodes(ctx, endpoint, c.getTopology())
		if time.Since(startedAt) >= endpoint.Epochs().Interval() || !slices.Equal(impaired, reportedNodes) {
			startedAt, reportedNodes = time.Now(), impaired
			report = collectReport(ctx, leader, impaired)
		}
		report.Age = time.Since(startedAt)
		for _, reply := range replies {
			reply <- report
		}
		core.Sleep(ctx, time.Duration(pingCount)*pingInterval-time.Since(roundStart))
	}
}

// receiveRequests waits for a request, and returns all that have arrived. It returns none once ctx has ended.
func (c *marginCollector) receiveRequests(ctx context.Context) (replies []chan MarginReport) {
	select {
	case <-ctx.Done():
		return nil
	case reply := <-c.requests:
		replies = append(replies, reply)
	}
	for {
		select {
		case reply := <-c.requests:
			replies = append(replies, reply)
		default:
			return replies
		}
	}
}

// findImpairedNodes returns the members that are suspect, dead or removed, or that do not answer a ping, in ID order.
func findImpairedNodes(
	ctx context.Context, endpoint *rpc.Endpoint, topology *redundancy.Topology,
) (impaired []core.NodeID, pingCount int) {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	isAlive := func(member core.Member) bool { return member.Liveness == core.Alive && member.Role != core.Removed }
	impaired = topology.ListNodes(func(member core.Member) bool { return !isAlive(member) })
	pinged := topology.ListNodes(isAlive)
	errs := make([]error, len(pinged))
	var pings sync.WaitGroup
	for position, node := range pinged {
		pings.Go(func() { errs[position] = endpoint.Silence().SendPing(ctx, node) })
	}
	pings.Wait()
	for position, err := range errs {
		if err != nil {
			impaired = append(impaired, pinged[position])
		}
	}
	slices.Sort(impaired)
	return impaired, len(pinged)
}

func collectReport(ctx context.Context, leader *multiraft.Leader, impaired []core.NodeID) MarginReport {
	ctx, cancel := context.WithTimeout(ctx, marginCollectionTimeout)
	defer cancel()
	getEnd := func(page marginPage) shard.Key { return page.End }
	calls, err := marginPageQuery.CallAllShards(ctx, leader.Router(), marginRequest{Impaired: impaired}, getEnd)
	report := MarginReport{IsComplete: err == nil}
	for _, call := range calls {
		if report.Exceptions = append(report.Exceptions, call.Response.Exceptions...); len(report.Exceptions) > maxExceptionCount {
			return MarginReport{}
		}
	}
	return report
}
