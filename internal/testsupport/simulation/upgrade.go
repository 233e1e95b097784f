package simulation

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/upgrade"
	"github.com/wutong-build/dedupvol/internal/testsupport/formats"
	"github.com/wutong-build/dedupvol/internal/testsupport/simulation/scheduler"
)

// Some seeds start at core.MinVersion, and finalize during a round. All nodes run the current code, so the checks in
// this file stand in for the previous release, which would misread or refuse what they report.

// upgradeProgress is what the operator has done to a cluster that started at core.MinVersion.
type upgradeProgress struct {
	// finalizationStart is zero before the first attempt.
	finalizationStart time.Time
	isActivated       bool
	isFinalized       bool
}

// drawInitialVersion also requires that no node stores or sends anything of core.MaxVersion before a finalization.
func (s *simulation) drawInitialVersion() {
	s.tunables.InitialVersion = choose(core.MinVersion, core.MaxVersion, core.MaxVersion)
	if s.isFinalized = s.tunables.InitialVersion == core.MaxVersion; s.isFinalized {
		s.isActivated = true
		return
	}
	codec.Inspector = func(message codec.Message) {
		if !s.finalizationStart.IsZero() {
			return
		}
		var violation error
		if scheduler.RunUnobserved(func() { violation = formats.CheckReleased(message) }); violation != nil {
			s.reportViolation("ungated change: %v", violation)
		}
	}
}

// finalizeDuringRound begins at a random time, which may follow the round, and repeats the command until it succeeds.
func (s *simulation) finalizeDuringRound(ctx context.Context) {
	if s.isFinalized || !core.Sleep(ctx, rand.N(s.roundDuration*5/4)) {
		return
	}
	for !s.isFinalized && s.tryFinalization() != nil && core.Sleep(ctx, drawDuration(10*time.Millisecond, time.Second)) {
		recordMark("finalization repeated")
	}
}

// completeFinalization repeats a finalization that the faults of a round have prevented.
func (s *simulation) completeFinalization() {
	if !s.isFinalized && !s.finalizationStart.IsZero() {
		s.waitUntil("the upgrade is finalized", s.tryFinalization)
	}
}

func (s *simulation) tryFinalization() error {
	if s.finalizationStart.IsZero() {
		s.finalizationStart = time.Now()
	}
	err := s.runCommand(func(ctx context.Context, n *node.Node) error {
		_, err := upgrade.Coordinator{Control: n.Control, Mirror: n.Mirror, Router: n.Router}.Finalize(ctx)
		return err
	})
	if s.logger.Info("operator finalized the upgrade", "error", err); err == nil {
		recordMark("upgrade finalized")
		s.isFinalized = true
	}
	return err
}

// checkActivation requires of the first node that activates core.MaxVersion that another can no longer roll back. A
// quorum has two nodes at least.
func (p *process) checkActivation() {
	i := p.instance
	if i.isActivated || p.node.Endpoint.Versions().WaitUntilActive(context.Background(), core.MaxVersion) != nil ||
		i.isActivated {
		return
	}
	i.isActivated = true
	isPrepared := func(other *instance) bool {
		// The victim may have lost its disk since, or left it unmounted.
		return other != i && (other == i.victim && i.mayHaveLostPreparation() ||
			other.disk.readDurableFormat() != formatVersion(core.MinVersion))
	}
	if !slices.ContainsFunc(i.instances, isPrepared) && !i.mayHaveLostData {
		i.reportViolation("%s has activated version %d while all other nodes can roll back", i.name, core.MaxVersion)
	}
}

func (s *simulation) mayHaveLostPreparation() bool {
	return s.lastLossAt.After(s.finalizationStart) || s.victim.unmountedDisk != nil
}

// checkStoredVersion requires that a replica applies an entry of core.MaxVersion only once a power cut would leave
// that version in FORMAT, which the previous release refuses.
func (r *observedReplica) checkStoredVersion() {
	if r.current.Version < core.MaxVersion || r.previous.Version == core.MaxVersion || r.process == nil ||
		r.process.hasStoredVersion {
		return
	}
	if format := r.disk.readDurableFormat(); format != formatVersion(core.MaxVersion) {
		r.reportRaftViolation("stored version", "the state has version %d, and FORMAT has %q", r.current.Version, format)
	}
	r.process.hasStoredVersion = true
}

func formatVersion(version core.ClusterVersion) string {
	return fmt.Sprint("dedupvol data format ", version)
}

// readDurableFormat returns the empty string if a power cut would leave no FORMAT.
func (d *disk) readDurableFormat() string {
	file, err := d.files.CrashClone(vfs.CrashCloneCfg{}).Open(dataDirectory + "/FORMAT")
	if err != nil {
		return ""
	}
	return strings.TrimSpace(string(must(io.ReadAll(file))))
}
