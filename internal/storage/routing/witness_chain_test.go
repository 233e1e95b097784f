package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// emptyMembership knows no address, so its endpoint sends nothing.
type emptyMembership struct{ core.Membership }

func (emptyMembership) GetMember(core.NodeID) (core.Member, bool) { return core.Member{}, false }

func TestChainCountsOnlyWithAReportFromEachWitness(t *testing.T) {
	witnesses := []shard.Replica{{ID: 1, Node: 11}, {ID: 2, Node: 12}}
	for name, test := range map[string]struct {
		reports   []TermReport
		lost      []core.NodeID
		isCounted bool
	}{
		"complete":           {reports: []TermReport{{Replica: 1}, {Replica: 2}}, isCounted: true},
		"ended early":        {reports: []TermReport{{Replica: 1}}},
		"another replica":    {reports: []TermReport{{Replica: 3}, {Replica: 2}}},
		"first witness lost": {reports: []TermReport{{Replica: 1}, {Replica: 2}}, lost: []core.NodeID{11}},
	} {
		t.Run(name, func(t *testing.T) {
			endpoint := rpc.NewEndpoint(10, nil, emptyMembership{}, core.NewEpochClock(0))
			endpoint.Losses().AddNodes(test.lost)
			chains, reports := newChainTable(endpoint), make(chan *TermReport, 2*len(witnesses))
			reply := &WitnessChain{ID: chains.startChain(&shard.Descriptor{}, witnesses, reports), Reports: test.reports}
			chains.serveReply(rpc.Process{}, reply)
			chains.serveReply(rpc.Process{}, reply) // The network may repeat it.
			require.Len(t, reports, len(witnesses))
			for range witnesses {
				require.Equal(t, test.isCounted, <-reports != nil)
			}
		})
	}
}
