package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// An incident takes the place of a round's random faults, because its checks hold only without them.

// destroyQuorum destroys a majority of one shard's voters while the others lag. Every shard keeps a
// replica, but acknowledged files and metadata may be lost.
func (s *simulation) destroyQuorum(context.Context) {
	recordMark("incident: lost quorum")
	time.Sleep(rand.N(s.roundDuration / 2))
	descriptors := listDescriptors(s.victim.getNode())
	var voters []*instance
	for _, id := range listVoters(choose(descriptors...)) {
		voters = append(voters, s.findInstance(id))
	}
	rand.Shuffle(len(voters), func(a, b int) { voters[a], voters[b] = voters[b], voters[a] })
	lostCount := len(voters)/2 + 1
	for _, descriptor := range descriptors {
		// An even count includes a voter that is about to be removed.
		lostCount = min(lostCount, (descriptor.CountVoters()-1)/2*2)
	}
	s.isolateInstances("both", 1, drawDuration(10*time.Millisecond, 1500*time.Millisecond), voters[lostCount:]...)

	s.checkHistoryUnlessLost()
	runOnEach(voters[:lostCount], func(i *instance) {
		i.discard()
		time.Sleep(drawFaultDuration())
		s.addInstance(choose(i.address, s.allocateName("address")), newDisk())
	})
	s.followStatus()
}

// killNodeBesidePausingLeader requires that a node is marked dead, which starts its repair, although
// no control leader lasts for the dead timeout.
func (s *simulation) killNodeBesidePausingLeader(context.Context) {
	const maxPauseCount = 10
	recordMark("incident: dead node beside a pausing control leader")
	s.victim.killProcess()
	knowsDeath := func(i *instance) bool {
		if i.getNode() == nil {
			return false
		}
		member, _ := i.getNode().Mirror.GetMember(s.victim.disk.node)
		return member.Liveness == core.Dead
	}
	for pauseCount := 0; !slices.ContainsFunc(s.instances, knowsDeath); pauseCount++ {
		if pauseCount == maxPauseCount {
			s.reportViolation("a killed node is not marked dead after %d pauses of the control leader", pauseCount)
		}
		s.pauseControlLeader(4 * time.Second)
		time.Sleep(s.tunables.DeadTimeout * 2 / 3)
	}
	s.victim.startProcess()
}

func (s *simulation) pauseControlLeader(duration time.Duration) {
	runOnEach(s.selectLeaders(shard.Control), func(i *instance) { i.pauseProcess(duration) })
}

// selectLeaders returns the instances that believe that they lead a shard of kind.
func (s *simulation) selectLeaders(kind shard.Kind) []*instance {
	isLeader := func(status multiraft.Status) bool { return status.IsLeader && status.Descriptor.Kind == kind }
	return s.selectInstances(func(i *instance) bool {
		return i.getNode() != nil && slices.ContainsFunc(i.getNode().Shards.ListStatuses(), isLeader)
	})
}
