package balance

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// parsePlanInput reads the attributes of nodes 1, 2 and so on, separated by commas. Node 1 leads.
func parsePlanInput(t *testing.T, text string) *planInput {
	p := newPlanInput(shard.Descriptor{ID: 1, Kind: shard.Index})
	p.allowsEvenVoters = false
	for index, attributes := range strings.Split(text, ",") {
		id := core.NodeID(index + 1)
		member := core.Member{ID: id, Host: fmt.Sprint(index + 1)}
		p.isCurrent[id] = true
		for attribute := range strings.FieldsSeq(attributes) {
			switch name, value, _ := strings.Cut(attribute, "="); name {
			case "voter", "learner":
				p.descriptor.Replicas = append(p.descriptor.Replicas,
					shard.Replica{ID: shard.ReplicaID(id), Node: id, IsLearner: name == "learner"})
			case "host":
				member.Host = value
			case "zone":
				member.Zone = value
			case "site":
				member.Site = value
			case "suspect":
				member.Liveness, p.isCurrent[id] = core.Suspect, false
			case "dead":
				member.Liveness, p.isCurrent[id] = core.Dead, false
			case "lagging", "stuck":
				p.isCurrent[id], p.isLearnerStuck = false, name == "stuck"
			case "current":
				p.isCurrent[id] = true
			case "slow":
				member.IsSlow = true
			case "draining":
				member.Role = core.Draining
			case "removed":
				member.Role, member.Liveness, p.isCurrent[id] = core.Removed, core.Dead, false
			case "loaded":
				p.replicaCounts[id]++
			case "leading":
				p.leaderCounts[id]++
			case "avoided":
				p.avoided = id
			case "full":
				member.Space.IsReserveLow = true
			case "unpublished":
				p.mayRebalance = false
			default:
				require.Equal(t, "spare", name)
			}
		}
		p.members[id] = member
	}
	return p
}

func newPlanInput(descriptor shard.Descriptor) *planInput {
	return &planInput{
		descriptor: descriptor, leader: 1, mayRebalance: true, largeClusterHosts: 7, allowsEvenVoters: true,
		members: map[core.NodeID]core.Member{}, isCurrent: map[core.NodeID]bool{},
		replicaCounts: map[core.NodeID]int{}, leaderCounts: map[core.NodeID]int{},
	}
}

func TestPlanAction(t *testing.T) {
	for nodes, expected := range map[string]action{
		"voter":                  {},
		"voter, spare":           {addLearner, 2, false},
		"voter, spare host=1":    {},
		"voter, learner lagging": {operation: wait},
		"voter, learner":         {promoteLearner, 2, false},
		"voter, learner stuck":   {removeReplica, 2, false},
		"voter, learner suspect": {removeReplica, 2, false},
		"voter, voter, spare avoided, spare loaded": {addLearner, 4, false},
		"voter, voter, spare, spare loaded zone=b":  {addLearner, 4, false},
		"voter, voter draining":                     {},
		"voter, voter, voter, spare":                {},
		"voter, voter, voter suspect, spare":        {},
		"voter, voter, voter dead, spare":           {addLearner, 4, false},
		"voter, voter, voter dead, spare host=3":    {addLearner, 4, false},
		"voter, voter, voter dead, spare suspect":   {},
		"voter, voter, voter dead, voter":           {removeReplica, 3, false},
		"voter, voter, voter dead":                  {},
		"voter, voter, voter dead draining":         {removeReplica, 3, false},
		"voter, voter, voter dead, learner":         {promoteLearner, 4, false},
		"voter, voter, voter removed, learner":      {removeReplica, 3, false},
		"voter, voter lagging, voter draining":      {operation: wait},
		"voter, voter, voter host=2, spare":         {addLearner, 4, false},
		"voter, voter, voter host=2 loaded, voter":  {removeReplica, 3, false},
		"voter, voter loaded, voter lagging, voter": {removeReplica, 3, false},
		"voter draining, voter leading, voter":      {transferLeadership, 3, false},
		"voter, voter loaded, voter, spare":         {addLearner, 4, true},
		"voter, voter, voter, spare loaded zone=b":  {addLearner, 4, true},
		"voter, voter, voter loaded zone=b, spare":  {},
		"voter, voter loaded, voter suspect, spare": {},
		"voter leading, voter leading, voter":       {transferLeadership, 3, true},
		"voter slow, voter leading, voter lagging":  {transferLeadership, 2, false},
		"voter slow, voter slow, voter leading":     {transferLeadership, 3, false},
		"voter slow, voter slow, voter slow":        {},
		"voter leading, voter slow, voter slow":     {},
		"voter leading unpublished, voter, voter":   {},
		"voter, voter, voter, voter loaded, voter":  {removeReplica, 4, false},
		"voter, voter, voter, voter, voter, spare":  {},
		"voter, voter, voter, spare, spare, spare":  {},

		"voter, voter, voter dead, learner host=3":                             {swapVoter, 3, false},
		"voter, voter, voter dead current, learner host=3":                     {swapVoter, 3, false},
		"voter, voter dead, voter dead current, learner host=3":                {swapVoter, 3, false},
		"voter, voter dead current, voter removed, learner host=2":             {swapVoter, 2, false},
		"voter, voter, voter, spare, spare loaded, spare loaded, spare loaded": {addLearner, 4, false},
	} {
		require.Equal(t, expected, parsePlanInput(t, nodes).planAction(), nodes)
	}
}

// TestPlansConverge starts with all shards on one node, and lets them act in random order.
func TestPlansConverge(t *testing.T) {
	const shardCount = 40
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		zoneCount := 1 + 2*random.IntN(2)
		nodeCount := 3 * (1 + random.IntN(6))
		cluster := newPlanInput(shard.Descriptor{})
		for id := core.NodeID(1); int(id) <= nodeCount; id++ {
			cluster.members[id] = core.Member{ID: id, Host: id.String(), Zone: fmt.Sprint(int(id) % zoneCount)}
			cluster.isCurrent[id], cluster.replicaCounts[id], cluster.leaderCounts[id] = true, 0, 0
		}
		var shards []*planInput
		for range shardCount {
			p := new(*cluster)
			p.descriptor = shard.Descriptor{
				ID: shard.ID(random.Uint64()), Kind: shard.Index, Replicas: []shard.Replica{{ID: 1, Node: 1}},
			}
			p.addToCounts(1)
			shards = append(shards, p)
		}
		for round, isMoving := 0, true; isMoving; round++ {
			require.Less(t, round, 60, "seed %d", seed)
			isMoving = false
			for _, index := range random.Perm(shardCount) {
				isMoving = shards[index].applyNextAction() || isMoving
			}
		}
		for _, counts := range []map[core.NodeID]int{cluster.replicaCounts, cluster.leaderCounts} {
			sorted := slices.Sorted(maps.Values(counts))
			require.LessOrEqual(t, sorted[nodeCount-1]-sorted[0], 2, "seed %d: %v", seed, sorted)
		}
		for _, p := range shards {
			zones := map[string]bool{}
			for _, replica := range p.descriptor.Replicas {
				zones[cluster.members[replica.Node].Zone] = true
			}
			require.Len(t, zones, zoneCount, "seed %d", seed)
			expectedCount := min(nodeCount, 4+2*toInt(nodeCount >= 7 || zoneCount == 3))
			require.Equal(t, expectedCount, p.descriptor.CountVoters(), "seed %d", seed)
			require.True(t, p.descriptor.IsConfirmed || expectedCount == 3, "seed %d", seed)
		}
	}
}

func (p *planInput) addToCounts(delta int) {
	p.leaderCounts[p.leader] += delta
	for _, replica := range p.descriptor.Replicas {
		p.replicaCounts[replica.Node] += delta
	}
}

func (p *planInput) applyNextAction() bool {
	p.addToCounts(-1)
	defer p.addToCounts(1)
	next, voterCount := p.planAction(), p.descriptor.CountVoters()
	others := slices.DeleteFunc(slices.Clone(p.descriptor.Replicas), func(replica shard.Replica) bool {
		return replica.Node == next.node
	})
	switch next.operation {
	case addLearner, promoteLearner:
		p.descriptor.Replicas = slices.Concat(others, []shard.Replica{
			{ID: shard.ReplicaID(next.node), Node: next.node, IsLearner: next.operation == addLearner},
		})
	case swapVoter:
		p.descriptor.Replicas = slices.Clone(p.descriptor.Replicas)
		for index, replica := range p.descriptor.Replicas {
			if replica.IsLearner {
				p.descriptor.Outgoing, p.descriptor.Incoming = shard.ReplicaID(next.node), replica.ID
			}
			p.descriptor.Replicas[index].IsLearner = replica.Node == next.node
		}
	case removeReplica:
		p.descriptor.Generation++
		p.descriptor.Replicas, p.descriptor.Outgoing, p.descriptor.Incoming = others, 0, 0
	case transferLeadership:
		p.leader, p.destination = next.node, nil
	}
	if next.operation != none && next.operation != transferLeadership {
		p.descriptor.IsConfirmed = p.descriptor.CountVoters() == voterCount
	}
	return next.operation != none
}

func TestMoveWindowFollowsTheCompetingShards(t *testing.T) {
	// Of 1,000 nodes with 30 replicas each, the last emptyCount have none and the leader has leaderCount.
	computeWindow := func(planned operation, leaderCount, emptyCount int) time.Duration {
		p := parsePlanInput(t, "voter, voter, voter"+strings.Repeat(", spare", 997))
		for id := range core.NodeID(1000 - emptyCount) {
			p.replicaCounts[id+1] = 30
		}
		p.replicaCounts[1] = leaderCount
		p.meanCounts = p.computeMeanCounts()
		return p.computeMoveWindow(action{operation: planned, node: 1000}, 10_000)
	}
	require.Less(t, computeWindow(transferLeadership, 30, 1), 10*time.Second)
	usual := computeWindow(addLearner, 30, 1)
	require.InEpsilon(t, 4*time.Second, usual/10_000, 0.01, "time between two moves to the empty node")
	require.InEpsilon(t, usual/10, computeWindow(addLearner, 30, 10), 0.02)
	require.InEpsilon(t, usual*6/26, computeWindow(addLearner, 50, 1), 0.02, "the excess of its voters is 26, not 6")
}
