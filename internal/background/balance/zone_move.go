package balance

import (
	"math/rand/v2"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// zoneMoveSchedule times a move that spreads a shard's voters over the zones, or adds one. The cluster tolerates less until
// the last of those, so each shard draws its position in the window once, and all are due by its end.
// See journal/zone-change.md.
type zoneMoveSchedule struct {
	plannedAt      time.Time // zero while no such move is planned
	windowFraction float64
}

// computeDelay returns the time until the move is due. The window shrinks as hosts join the zone.
func (s *zoneMoveSchedule) computeDelay(window time.Duration) time.Duration {
	if s.plannedAt.IsZero() {
		s.plannedAt, s.windowFraction = time.Now(), rand.Float64()
	}
	return time.Duration(s.windowFraction*float64(window)) - time.Since(s.plannedAt)
}

// isZoneMove reports whether next adds a replica in a site or a zone that has too few of the voters.
func (p *planInput) isZoneMove(next action) bool {
	if next.operation != addLearner || !next.isOptional {
		return false
	}
	var voters []core.Member
	for _, replica := range p.descriptor.Replicas {
		voters = append(voters, p.members[replica.Node])
	}
	return hasBetterZone(voters, [][]core.Member{{p.members[next.node]}})
}

// computeZoneMoveWindow returns the time in which the nodes in the zone of next can take a voter of every shard.
func (p *planInput) computeZoneMoveWindow(next action, shardCount int) time.Duration {
	targetCount := 0
	for _, member := range p.members {
		targetCount += toInt(member.AcceptsReplicas() && member.GetDomain() == p.members[next.node].GetDomain())
	}
	return p.getTargetSpacing() * time.Duration(shardCount) / time.Duration(targetCount)
}
