package control

import (
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/traffic"
)

const (
	// When more than massFailureHosts hosts and more than a quarter of all hosts are silent, the
	// cause is more likely the network or the power than the disks, and copying their data would
	// overload the rest. The dead timeout is then massFailureFactor times as long.
	massFailureHosts  = 2
	massFailureFactor = 10
	// freeSpaceSteps makes a change of free space worth recording once it exceeds that fraction.
	freeSpaceSteps = 16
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
}

type heartbeat struct {
	report     *Report
	receivedAt time.Time
}

func (r *Report) getLiveness() core.Liveness {
	if r.IsStopping {
		return core.Suspect
	}
	return core.Alive
}

func newDetector(suspectTimeout, deadTimeout time.Duration, deposed <-chan struct{}) *detector {
	return &detector{
		suspectTimeout: suspectTimeout, deadTimeout: deadTimeout, deposed: deposed, traffic: traffic.NewHistory(time.Now()),
		livenessChanged: make(chan struct{}, 1), heartbeats: map[core.NodeID]heartbeat{},
	}
}

func (d *detector) recordHeartbeat(report *Report, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if previous := d.heartbeats[report.Node].report; previous != nil {
		d.traffic.AddIncrease(now, &previous.Traffic, &report.Traffic)
	}
	d.heartbeats[report.Node] = heartbeat{report: report, receivedAt: now}
}

// getLastReport returns nil if node has sent no heartbeat in this term.
func (d *detector) getLastReport(node core.NodeID) *Report {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.heartbeats[node].report
}

// listUpdates returns the members whose records need to change, with their new values. Only a
// heartbeat improves a member's liveness, and only silence that this node observed worsens it.
func (d *detector) listUpdates(members []core.Member, now time.Time) []core.Member {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now.Sub(d.checkedAt) > d.suspectTimeout*3/5 {
		d.observingSince = now
	}
	d.checkedAt = now
	measureSilence := func(member core.Member) time.Duration {
		return min(now.Sub(d.heartbeats[member.ID].receivedAt), now.Sub(d.observingSince))
	}
	hosts, silentHosts := map[string]bool{}, map[string]bool{}
	for _, member := range members {
		hosts[member.Host] = true
		if member.Liveness != core.Dead && measureSilence(member) >= d.suspectTimeout {
			silentHosts[member.Host] = true
		}
	}
	deadTimeout := d.deadTimeout
	if len(silentHosts) > max(massFailureHosts, len(hosts)/4) {
		deadTimeout *= massFailureFactor
	}

	var updates []core.Member
	for _, member := range members {
		updated := member
		switch last, silence := d.heartbeats[member.ID], measureSilence(member); {
		case silence >= deadTimeout:
			updated.Liveness = core.Dead
		case silence >= d.suspectTimeout:
			updated.Liveness = max(member.Liveness, core.Suspect)
		case now.Sub(last.receivedAt) < d.suspectTimeout:
			updated.Liveness = last.report.getLiveness()
			usage := &last.report.Usage
			if low, high := min(usage.FreeBytes, member.FreeBytes), max(usage.FreeBytes, member.FreeBytes); high-low > high/freeSpaceSteps {
				updated.CapacityBytes, updated.FreeBytes = usage.CapacityBytes, usage.FreeBytes
			}
		}
		if updated != member {
			updates = append(updates, updated)
		}
	}
	return updates
}
