package routing

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// From version 5, one message visits the witnesses in turn and returns to the router. Three witnesses then cost four
// frames instead of six, and no node wakes a goroutine to forward them. See journal/witness-chain.md.

var (
	witnessMessage      = rpc.NewOneWay[WitnessChain]("shard.witness").RequireVersion(core.Version5)
	witnessReplyMessage = rpc.NewOneWay[WitnessChain]("shard.witness-reply").RequireVersion(core.Version5)
)

// HandleWitnessChains makes endpoint a witness. reportTerm must not block, and returns nil to end a chain early.
func HandleWitnessChains(endpoint *rpc.Endpoint, reportTerm func(id shard.ID, generation uint64) *TermReport) {
	witnessMessage.Handle(endpoint, func(_ rpc.Process, chain *WitnessChain) {
		if report := reportTerm(chain.Shard, chain.Generation); report != nil {
			chain.Reports = append(chain.Reports, *report)
		} else {
			chain.Remaining = nil
		}
		forwardChain(endpoint, chain)
	})
}

func forwardChain(endpoint *rpc.Endpoint, chain *WitnessChain) {
	if len(chain.Remaining) == 0 {
		witnessReplyMessage.Send(endpoint, chain.Router, chain)
		return
	}
	next := chain.Remaining[0]
	chain.Remaining = chain.Remaining[1:]
	witnessMessage.Send(endpoint, next, chain)
}

// chainTable holds the chains that an endpoint awaits. It is safe for concurrent use.
type chainTable struct {
	endpoint *rpc.Endpoint

	mu      sync.Mutex
	pending map[uint64]pendingChain
}

type pendingChain struct {
	witnesses []shard.Replica
	reports   chan<- *TermReport
}

func newChainTable(endpoint *rpc.Endpoint) *chainTable {
	t := &chainTable{endpoint: endpoint, pending: map[uint64]pendingChain{}}
	witnessReplyMessage.Handle(endpoint, t.serveReply)
	return t
}

// startChain sends at most one value for each of witnesses to reports, which must have the capacity. The caller passes
// the result to takeChain once it stops waiting.
func (t *chainTable) startChain(d *shard.Descriptor, witnesses []shard.Replica, reports chan<- *TermReport) (id uint64) {
	// The ID proves that the reports were made after this call. It is random, because a reply can outlive the process.
	id = rand.Uint64() | 1
	t.mu.Lock()
	t.pending[id] = pendingChain{witnesses, reports}
	t.mu.Unlock()
	forwardChain(t.endpoint, &WitnessChain{
		Router: t.endpoint.Self(), ID: id, Shard: d.ID, Generation: d.Generation,
		Remaining: batching.Map(witnesses, func(witness shard.Replica) core.NodeID { return witness.Node }),
	})
	return id
}

// takeChain returns no witnesses unless the chain is pending.
func (t *chainTable) takeChain(id uint64) pendingChain {
	t.mu.Lock()
	defer t.mu.Unlock()
	chain := t.pending[id]
	delete(t.pending, id)
	return chain
}

func (t *chainTable) serveReply(_ rpc.Process, reply *WitnessChain) {
	chain := t.takeChain(reply.ID)
	// The endpoint has checked only the last witness for a declared loss.
	isComplete := slices.EqualFunc(chain.witnesses, reply.Reports, func(witness shard.Replica, report TermReport) bool {
		return report.Replica == witness.ID && !t.endpoint.Losses().Contains(witness.Node)
	})
	for index := range chain.witnesses {
		if isComplete {
			chain.reports <- &reply.Reports[index]
		} else {
			chain.reports <- nil
		}
	}
}
