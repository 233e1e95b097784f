package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A partition at a random time seldom falls between two steps of an election or a membership change, which are
// a round trip apart. A flapping partition therefore changes at the Raft events of one shard.

const (
	flapCount = 10
	// maxFlapInterval exceeds the longest election timeout.
	maxFlapInterval = 1500 * time.Millisecond
)

var flappingPartition = fault{"flapping partition", flapPartition}

// raftEvent is a class of the steps of a replica.
type raftEvent uint8

const (
	termRaised raftEvent = iota
	leaderElected
	leaderDeposed
	changeProposed
	// A follower has appended a change, which it has not acknowledged yet.
	changeReceived
	changeApplied

	raftEventCount
)

// raftTrigger receives the next occurrence of event.
type raftTrigger struct {
	event    raftEvent
	occurred chan struct{}
}

// offerEvents lets the faults that wait for the last step strike before the replica continues.
func (r *observedReplica) offerEvents() {
	current, previous := r.current, r.previous
	hasChange := slices.ContainsFunc(current.Appended, func(entry multiraft.ObservedEntry) bool {
		return entry.Effect != multiraft.ChangesRows
	})
	hasOccurred := [raftEventCount]bool{
		termRaised:     current.Term > previous.Term,
		leaderElected:  current.IsLeader && !previous.IsLeader,
		leaderDeposed:  !current.IsLeader && previous.IsLeader,
		changeProposed: hasChange && current.IsLeader,
		changeReceived: hasChange && !current.IsLeader,
		changeApplied:  current.Descriptor.Generation > previous.Descriptor.Generation,
	}
	for _, trigger := range r.history.triggers {
		if hasOccurred[trigger.event] {
			select {
			case trigger.occurred <- struct{}{}:
				time.Sleep(time.Nanosecond)
			default: // The fault has continued or timed out.
			}
		}
	}
}

// waitForRaftEvent returns at the next event of a random class in shard id, or after a random timeout.
func (s *simulation) waitForRaftEvent(id shard.ID) {
	h, trigger := s.getHistory(id), raftTrigger{rand.N(raftEventCount), make(chan struct{})}
	h.triggers = append(h.triggers, trigger)
	select {
	case <-trigger.occurred:
		if drawBool(0.5) { // up to two round trips
			time.Sleep(rand.N(2*s.syncLatency + 4*s.healthyNetwork.MaxDelay))
		}
	case <-time.After(choose(drawDuration(10*time.Millisecond, maxFlapInterval), maxFlapInterval)):
	}
	h.triggers = slices.DeleteFunc(slices.Clone(h.triggers), func(other raftTrigger) bool { return other == trigger })
}

// flapPartitions is a round without other faults, which would keep most changes from starting.
func (s *simulation) flapPartitions(ctx context.Context) {
	recordMark("incident: flapping partitions")
	for core.Sleep(ctx, 500*time.Millisecond) {
		flapPartition(choose(s.instances...))
	}
}

// flapPartition moves up to half of a shard's replicas in and out of a partition, while its leaders change it.
func flapPartition(i *instance) {
	n := i.getNode()
	if n == nil || len(listDescriptors(n)) == 0 {
		return
	}
	descriptor := choose(listDescriptors(n)...)
	movable := slices.DeleteFunc(i.shuffleOthers(), func(other *instance) bool {
		_, hasReplica := descriptor.FindReplica(other.disk.node)
		return !hasReplica
	})
	if len(movable) < 2 {
		return
	}
	movable = movable[:len(movable)/2+1]

	ctx, cancel := context.WithCancel(context.Background())
	var changes sync.WaitGroup
	changes.Go(func() {
		for core.Sleep(ctx, drawDuration(time.Millisecond, time.Second)) {
			i.changeShard(descriptor.ID)
		}
	})
	var isolated []*instance
	unblock := func() {}
	for range flapCount {
		i.waitForRaftEvent(descriptor.ID)
		moved := choose(movable...)
		if index := slices.Index(isolated, moved); index >= 0 {
			isolated = slices.Delete(isolated, index, index+1)
		} else {
			isolated = append(isolated, moved)
		}
		unblock()
		unblock = i.blockRoutes("both", 1, isolated)
	}
	time.Sleep(rand.N(2 * maxFlapInterval))
	unblock()
	cancel()
	changes.Wait()
}

// changeShard starts a move, handover, split or merge, as the balancer may at any time.
func (s *simulation) changeShard(id shard.ID) {
	s.callLeaders(id, func(ctx context.Context, n *node.Node, leader *multiraft.Leader) error {
		ctx, cancel := context.WithTimeout(ctx, maxFlapInterval)
		defer cancel()
		descriptor := leader.GetStatus().Descriptor
		switch draw := rand.IntN(10); {
		case draw < 6:
			return startMove(ctx, n, leader)
		case draw < 8 || descriptor.Kind == shard.Control:
			leader.TransferLeadership(choose(descriptor.Replicas...).Node)
			return nil
		case draw < 9:
			return leader.MergeLeft(ctx)
		}
		key, err := leader.FindMedianKey(0)
		if err != nil || key == "" {
			return err
		}
		return leader.Split(ctx, key)
	})
}

// startMove adds a learner on another host. The balancer then promotes it and removes a voter.
func startMove(ctx context.Context, n *node.Node, leader *multiraft.Leader) error {
	descriptor := leader.GetStatus().Descriptor
	candidates, _ := n.Mirror.ListMembers()
	for _, replica := range descriptor.Replicas {
		member, _ := n.Mirror.GetMember(replica.Node)
		if replica.IsLearner || !member.AcceptsReplicas() {
			return nil
		}
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(candidate core.Member) bool {
			return candidate.Host == member.Host || !candidate.AcceptsReplicas()
		})
	}
	if len(candidates) == 0 || len(descriptor.Replicas)%2 == 0 {
		return nil
	}
	return leader.AddLearner(ctx, descriptor.Generation, choose(candidates...).ID)
}

// callLeaders runs function on each node that believes that it leads shard id, and ignores its error.
func (s *simulation) callLeaders(id shard.ID, function func(context.Context, *node.Node, *multiraft.Leader) error) {
	for _, i := range s.instances {
		p := i.process
		if p == nil || p.leaders[id] == nil {
			continue
		}
		_ = i.callNode(func(ctx context.Context, n *node.Node) error {
			if p.isClosing || !p.leaders[id].GetStatus().IsLeader {
				return nil
			}
			return function(ctx, n, p.leaders[id])
		})
	}
}
