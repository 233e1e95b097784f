package balance

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestPlanRelief(t *testing.T) {
	usual := nodeLoad{Rate: 100, Utilization: 0.3, Queueing: 200 * time.Microsecond}
	for name, test := range map[string]struct {
		own, peer                             nodeLoad
		rates                                 []float64
		silentCount                           int
		expectedHandovers, expectedSplitCount int
	}{
		"one hot shard":        {own: nodeLoad{Utilization: 0.8}, peer: usual, rates: []float64{2700, 20}, expectedSplitCount: 1},
		"halves":               {own: nodeLoad{Utilization: 0.8}, peer: usual, rates: []float64{1400, 1300}, expectedHandovers: 1},
		"many shards":          {own: nodeLoad{Utilization: 0.8}, peer: usual, rates: []float64{300, 300, 300}, expectedHandovers: 2},
		"queueing":             {own: nodeLoad{Queueing: 2 * time.Millisecond}, peer: usual, rates: []float64{2700}, expectedSplitCount: 1},
		"spare processors":     {own: nodeLoad{Utilization: 0.2}, peer: nodeLoad{}, rates: []float64{1400, 1300}},
		"busy with other work": {own: nodeLoad{Utilization: 0.9}, peer: usual, rates: []float64{60, 60}},
		"silent peers":         {own: nodeLoad{Utilization: 0.8}, peer: usual, rates: []float64{1400, 1300}, silentCount: 3},
		"all equally busy": {
			own:  nodeLoad{Utilization: 0.95, Queueing: 30 * time.Millisecond},
			peer: nodeLoad{Rate: 500, Utilization: 0.9, Queueing: 20 * time.Millisecond}, rates: []float64{1400, 1300},
		},
	} {
		survey := loadSurvey{own: test.own, peers: map[core.NodeID]nodeLoad{}, sample: []core.NodeID{1, 2, 3, 4, 5}, nodeCount: 400}
		for _, node := range survey.sample[test.silentCount:] {
			survey.peers[node] = test.peer
		}
		for _, rate := range test.rates {
			survey.own.Rate += rate
			survey.shards = append(survey.shards, shardLoad{rate: rate, successors: survey.sample[1:]})
		}
		planned := survey.planRelief()
		require.Len(t, planned.successors, test.expectedHandovers, name)
		require.Len(t, planned.splits, test.expectedSplitCount, name)
	}
}

// All nodes plan from the same loads in each round, so several can choose one successor.
func TestConcurrentHandoversEnd(t *testing.T) {
	const nodeCount, shardCount, maxRoundCount = 24, 200, 20
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		voters := make([][]core.NodeID, shardCount) // The first leads.
		for index := range voters {
			for _, node := range random.Perm(nodeCount)[:5] {
				voters[index] = append(voters[index], core.NodeID(node+1))
			}
		}
		getRate := func(index int) float64 { return 3000 / float64(index+4) }
		handoverCount := 0
		for round, previousCount := 0, -1; handoverCount != previousCount; round++ {
			require.Less(t, round, maxRoundCount, "seed %d", seed)
			previousCount = handoverCount
			loads, led := map[core.NodeID]nodeLoad{}, map[core.NodeID][]int{}
			for index, nodes := range voters {
				rate := loads[nodes[0]].Rate + getRate(index)
				loads[nodes[0]], led[nodes[0]] = nodeLoad{Rate: rate, Utilization: rate / 1000}, append(led[nodes[0]], index)
			}
			for node := core.NodeID(1); node <= nodeCount; node++ {
				survey := loadSurvey{own: loads[node], peers: loads, nodeCount: nodeCount}
				for _, peer := range random.Perm(nodeCount)[:sampledNodeCount] {
					survey.sample = append(survey.sample, core.NodeID(peer+1))
				}
				for _, index := range led[node] {
					survey.shards = append(survey.shards, shardLoad{rate: getRate(index), successors: voters[index][1:]})
				}
				for rank, successor := range survey.planRelief().successors {
					nodes := voters[led[node][rank]]
					for index := range nodes {
						if nodes[index] == successor {
							nodes[0], nodes[index] = successor, node
						}
					}
					handoverCount++
				}
			}
		}
		require.Positive(t, handoverCount, "seed %d", seed)
	}
}
