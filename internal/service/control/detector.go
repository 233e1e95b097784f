package control

import (
	"maps"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/traffic"
)

const (
	// When more than massFailureHosts hosts and more than a quarter of all hosts are silent, the
	// cause is more likely the network or the power than the disks, and copying their data would
	// overload the rest. The dead timeout is then massFailureFactor times as long, and outlasts a member's maintenance.
	massFailureHosts  = 2
	massFailureFactor = 10
	// freeSpaceSteps makes a change of free space worth recording once it exceeds that fraction.
	freeSpaceSteps = core.FreeSpaceSteps
)

// detector derives the members' health from the heartbeats of one leadership term.
type detector struct {
	suspectTimeout time.Duration
	deadTimeout    time.Duration
	deposed        <-chan struct{}
	// livenessChanged signals a heartbeat that contradicts the recorded liveness.
	livenessChanged chan struct{}
	traffic         *traffic.History

	mu         sync.Mutex
	heartbeats map[core.NodeID]heartbeat
	checkedAt  time.Time
	// observingSince is the start of the period in which this node has run without a pause.
	observingSince time.Time
	// silences holds the total observed silence of each member that is not yet dead, and
	// earlierSilences its part from before observingSince, under this leader or others.
	silences, earlierSilences map[core.NodeID]time.Duration
}

type heartbeat struct {
	report     *Report
	receivedAt time.Time
	// isRelayed means that a relay still receives the heartbeats, and passes on only their changes.
	isRelayed bool
}

func (h heartbeat) getAge(now time.Time) time.Duration {
	if h.isRelayed {
		return 0
	}
	return now.Sub(h.receivedAt)
}

func (r *Report) getLiveness() core.Liveness {
	if r.IsStopping {
		return core.Suspect
	}
	return core.Alive
}

func newDetector(suspectTimeout, deadTimeout time.Duration, inherited []silence, deposed <-chan struct{}) *detector {
	silences := map[core.NodeID]time.Duration{}
	for _, observed := range inherited {
		silences[observed.Node] = observed.Duration
	}
	return &detector{
		suspectTimeout: suspectTimeout, deadTimeout: deadTimeout, deposed: deposed,
		traffic:         traffic.NewHistory(time.Now()),
		livenessChanged: make(chan struct{}, 1), heartbeats: map[core.NodeID]heartbeat{}, silences: silences,
	}
}

func (d *detector) recordHeartbeat(report *Report, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.storeHeartbeat(heartbeat{report: report, receivedAt: now})
}

// recordSubtree records the relayed reports. The silence of a node starts when it leaves the subtree,
// which gives the descendants of a failed relay the whole suspect timeout to bypass it.
func (d *detector) recordSubtree(received *subtree, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for node, last := range d.heartbeats {
		if last.isRelayed {
			d.heartbeats[node] = heartbeat{report: last.report, receivedAt: now}
		}
	}
	for node, report := range received.reports {
		if _, isChild := received.descendantCounts[node]; isChild {
			continue
		}
		if last := d.heartbeats[node].report; report.isOlderThan(last) {
			report = last
		}
		d.storeHeartbeat(heartbeat{report: report, receivedAt: now, isRelayed: true})
	}
}

func (d *detector) storeHeartbeat(next heartbeat) {
	if previous := d.heartbeats[next.report.Node].report; previous != nil && previous != next.report {
		d.traffic.AddIncrease(next.receivedAt, &previous.Traffic, &next.report.Traffic)
	}
	d.heartbeats[next.report.Node] = next
	delete(d.silences, next.report.Node)
	delete(d.earlierSilences, next.report.Node)
}

// recordObservation notes that this node is running. A gap between two calls counts as nobody's silence.
func (d *detector) recordObservation(now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now.Sub(d.checkedAt) > d.suspectTimeout*3/5 {
		d.observingSince, d.earlierSilences = now, maps.Clone(d.silences)
	}
	d.checkedAt = now
}

// getLastReport returns nil if node has sent no heartbeat in this term.
func (d *detector) getLastReport(node core.NodeID) *Report {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.heartbeats[node].report
}

// listUpdates returns the members whose records need to change, with their new values. Only a
// heartbeat improves a member's liveness, and only silence that a leader observed worsens it.
//
// After an election or a pause of the leader, a healthy member needs time to reach it. A period of
// observation therefore counts only once the member has been silent in it for more than a heartbeat interval.
func (d *detector) listUpdates(members []core.Member, now time.Time) []core.Member {
	d.recordObservation(now)
	d.mu.Lock()
	defer d.mu.Unlock()
	measureSilence := func(member core.Member) time.Duration {
		current := min(d.heartbeats[member.ID].getAge(now), now.Sub(d.observingSince))
		if member.Liveness == core.Dead || current < d.suspectTimeout*2/5 {
			return 0
		}
		return d.earlierSilences[member.ID] + current
	}
	hosts, silentHosts := map[string]bool{}, map[string]bool{}
	for _, member := range members {
		hosts[member.Host] = true
		total := measureSilence(member)
		if total > 0 {
			d.silences[member.ID] = total
		}
		if total >= d.suspectTimeout {
			silentHosts[member.Host] = true
		}
	}
	deadTimeout, isMassFailure := d.deadTimeout, len(silentHosts) > max(massFailureHosts, len(hosts)/4)
	if isMassFailure {
		deadTimeout *= massFailureFactor
	}

	var updates []core.Member
	for _, member := range members {
		updated := member
		switch last, total := d.heartbeats[member.ID], measureSilence(member); {
		case member.IsDisplaced(): // only a registration revives it
		case total >= deadTimeout && (!isMassFailure || member.MaintenanceUntil == 0):
			updated.Liveness = core.Dead
		case total >= d.suspectTimeout:
			updated.Liveness = core.Suspect
		case last.getAge(now) < d.suspectTimeout:
			updated.Liveness, updated.RepairDeferredUntil = last.report.getLiveness(), 0
			if usage := &last.report.Usage; hasSpaceChanged(&member, usage) {
				updated.CapacityBytes, updated.FreeBytes = usage.CapacityBytes, usage.FreeBytes
				updated.Space = usage.Space
			}
		}
		if updated != member {
			updates = append(updates, updated)
		}
	}
	return updates
}

// listSilences returns the total silence of those of members that are silent and not yet dead.
func (d *detector) listSilences(members []core.Member) (silences []silence) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, member := range members {
		if duration, isSilent := d.silences[member.ID]; isSilent && member.Liveness != core.Dead {
			silences = append(silences, silence{Node: member.ID, Duration: duration})
		}
	}
	return silences
}

func hasSpaceChanged(recorded *core.Member, usage *Usage) bool {
	return differsByStep(usage.FreeBytes, recorded.FreeBytes, freeSpaceSteps) ||
		differsByStep(usage.Space.DataFreeBytes, recorded.Space.DataFreeBytes, freeSpaceSteps) ||
		differsByStep(usage.Space.DiskFreeBytes, recorded.Space.DiskFreeBytes, freeSpaceSteps) ||
		usage.Space.IsReserveLow != recorded.Space.IsReserveLow
}

// differsByStep reports whether a and b differ by more than the larger one divided by stepCount.
func differsByStep(a, b, stepCount int64) bool { return max(a, b)-min(a, b) > max(a, b)/stepCount }
