package balance

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// Processor time and queueing decide whether a node is hot. The moves then even out the rates of operations, which are
// less noisy, and which follow a shard to its next leader. See journal/hot-ranges.md.
const (
	// A node is strained from minUtilization or minQueueing on.
	minUtilization = 1.0 / 3
	minQueueing    = time.Millisecond
	// It is hot if that measure exceeds the median of its peers by its factor, and its rate the mean by rateFactor.
	utilizationFactor = 1.25
	queueingFactor    = 2
	rateFactor        = 1.5
	// maxSuccessorRateShare bounds the rate of a successor after a handover, relative to that of the node before it.
	maxSuccessorRateShare = 7.0 / 8
	// minHandoverRateShare is the lowest share of a node's rate that is worth an election.
	minHandoverRateShare = 1.0 / 64
	// maxHandoverCount bounds the handovers of one plan.
	maxHandoverCount = 4
)

func (l *nodeLoad) isStrained() bool {
	return l.Utilization >= minUtilization || l.Queueing >= minQueueing
}

// shardLoad describes a shard that the node leads.
type shardLoad struct {
	rate float64
	// successors lists the other voters that are fit to lead.
	successors []core.NodeID
}

// loadSurvey is everything that the relief of a node depends on.
type loadSurvey struct {
	own    nodeLoad
	shards []shardLoad
	// peers has the loads of the successors and of the nodes in sample, as far as those have answered.
	peers map[core.NodeID]nodeLoad
	// sample is a random choice among the nodeCount-1 other nodes.
	sample    []core.NodeID
	nodeCount int
}

// relief is the plan of a hot node. Its maps have the indexes of loadSurvey.shards as their keys.
type relief struct {
	successors map[int]core.NodeID
	splits     map[int]bool
}

// planRelief hands over the shards that even out the rates most. Each handover lowers the sum of their squares, so
// they end. If there is none, it splits the shards that exceed the mean rate of a node by themselves.
func (s *loadSurvey) planRelief() relief {
	planned := relief{successors: map[int]core.NodeID{}, splits: map[int]bool{}}
	meanRate, isHot := s.compareWithSample()
	if !isHot {
		return planned
	}
	ownRate, peers := s.own.Rate, maps.Clone(s.peers)
	for len(planned.successors) < maxHandoverCount && ownRate >= rateFactor*meanRate {
		bestIndex, bestNode, bestGain := 0, core.NodeID(0), 0.0
		for index, led := range s.shards {
			for _, node := range led.successors {
				peer, hasAnswered := peers[node]
				isLighter := hasAnswered && peer.Rate+led.rate <= maxSuccessorRateShare*ownRate &&
					(peer.Utilization < s.own.Utilization || peer.Queueing < s.own.Queueing)
				gain := led.rate * (ownRate - peer.Rate - led.rate)
				if isLighter && gain > bestGain && planned.successors[index] == 0 && led.rate >= minHandoverRateShare*ownRate {
					bestIndex, bestNode, bestGain = index, node, gain
				}
			}
		}
		if bestNode == 0 {
			break
		}
		successor := peers[bestNode]
		successor.Rate += s.shards[bestIndex].rate
		planned.successors[bestIndex], peers[bestNode], ownRate = bestNode, successor, ownRate-s.shards[bestIndex].rate
	}
	for index, led := range s.shards {
		if len(planned.successors) == 0 && led.rate >= meanRate {
			planned.splits[index] = true
		}
	}
	return planned
}

// compareWithSample estimates the mean rate of all nodes.
func (s *loadSurvey) compareWithSample() (meanRate float64, isHot bool) {
	var sampled []nodeLoad
	for _, node := range s.sample {
		if peer, hasAnswered := s.peers[node]; hasAnswered {
			sampled, meanRate = append(sampled, peer), meanRate+peer.Rate
		}
	}
	if 2*len(sampled) <= len(s.sample) { // The silent ones may be the busiest.
		return 0, false
	}
	meanRate = (s.own.Rate + meanRate/float64(len(sampled))*float64(s.nodeCount-1)) / float64(s.nodeCount)
	utilization := findMedian(sampled, func(peer nodeLoad) float64 { return peer.Utilization })
	queueing := findMedian(sampled, func(peer nodeLoad) time.Duration { return peer.Queueing })
	return meanRate, s.own.Rate >= rateFactor*meanRate &&
		(s.own.Utilization >= max(minUtilization, utilizationFactor*utilization) ||
			s.own.Queueing >= max(minQueueing, queueingFactor*queueing))
}

func findMedian[Value cmp.Ordered](loads []nodeLoad, getValue func(nodeLoad) Value) Value {
	slices.SortFunc(loads, func(a, b nodeLoad) int { return cmp.Compare(getValue(a), getValue(b)) })
	return getValue(loads[len(loads)/2])
}
