package simulation

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/content/upload"
	"github.com/wutong-build/dedupvol/internal/testsupport/history"
	"github.com/wutong-build/dedupvol/internal/testsupport/simulation/scheduler"
)

// injectFaultsBesideCodedUploads disturbs some uploads and a pull storm while most hosts are still healthy.
func (s *simulation) injectFaultsBesideCodedUploads(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { s.injectFaults(ctx) })
	s.forceUploadsToFallBack()
	disturbPullStorm(choose(s.instances...))
	disturbCodedUpload(choose(s.instances...))
}

// forceUploadsToFallBack makes the index refuse the fragments of some uploads, and another lose two hosts at its seal.
func (s *simulation) forceUploadsToFallBack() {
	for range 2 {
		choose(s.instances...).saveConcurrently()
	}
	content := s.createContent(32*blockSize + rand.IntN(4*blockSize))
	choose(s.instances...).strikeDuringUpload(content, len(content), 2)
}

func (s *simulation) createCodedContent() []byte {
	return s.createContent(choose(4, 16, 16, 32, upload.MaxSpooledBlockCount)*blockSize + rand.IntN(4*blockSize))
}

// saveConcurrently saves one new content through several nodes, none of which waits for a claim.
func (i *instance) saveConcurrently() {
	content := i.createCodedContent()
	runOnEach(append(i.shuffleOthers(i)[:2], i), func(coordinator *instance) {
		coordinator.saveNewContent(content, volume.PutRequest{
			Body: bytes.NewReader(content), Size: choose(int64(len(content)), core.UnknownSize),
			HeldClaims: map[core.Fingerprint]string{sha256.Sum256(content): coordinator.name},
		})
	})
}

// disturbCodedUpload strikes other hosts in the middle or at the end of the body of a new content.
func disturbCodedUpload(i *instance) {
	content := i.createCodedContent()
	i.strikeDuringUpload(content, choose(len(content), len(content)*3/4), choose(1, 1, 2, 3))
}

// strikeDuringUpload kills, stalls or pauses targetCount other hosts once the upload of content has reached offset.
func (i *instance) strikeDuringUpload(content []byte, offset, targetCount int) {
	var running sync.WaitGroup
	defer running.Wait()
	// The faults start on this goroutine, because those of the reader end with the coordinator's process.
	reached := make(chan struct{}, 2)
	running.Go(func() {
		body := io.MultiReader(bytes.NewReader(content[:offset]), signalReader(reached), bytes.NewReader(content[offset:]))
		i.saveNewContent(content, volume.PutRequest{
			Body: body, Size: int64(len(content)), Fingerprint: sha256.Sum256(content), MaySkipBody: drawBool(0.85),
		})
		reached <- struct{}{}
	})
	<-reached
	others := i.shuffleOthers(i)
	for _, target := range others[:min(len(others), targetCount)] {
		running.Go(choose(
			func() { target.restartAfter(target.killProcess) },
			func() { holdUntil(&target.disk.stalledUntil) },
			func() { target.pauseProcess(drawFaultDuration()) },
		))
	}
}

// signalReader is an empty reader that signals once the bytes before it have reached their hosts.
type signalReader chan<- struct{}

func (r signalReader) Read([]byte) (int, error) {
	time.Sleep(100 * time.Millisecond)
	r <- struct{}{}
	time.Sleep(time.Nanosecond) // for the faults
	return 0, io.EOF
}

// saveNewContent saves content that no path had before at a new path, checks the disks, and reads it back.
func (i *instance) saveNewContent(content []byte, put volume.PutRequest) {
	sent, start := i.beginSave(core.Path(i.allocateName("build/new")), content), time.Now()
	put.Target = sent.target
	err := i.callNodeWithTimeout(context.Background(), time.Minute, func(ctx context.Context, n *node.Node) error {
		result, err := n.Volume.Put(ctx, put)
		if err == nil {
			i.checkDurability(result.File, start)
			i.checkFragmentMargin(result.File, start)
			i.checkSiteLoss(result.File, start)
			i.startCheck(func(ctx context.Context, n *node.Node) error { return i.checkLink(ctx, n, put.Path) })
		}
		return err
	})
	i.logger.Info("write", "at", i.name, "target", sent.target, "error", err)
	sent.finish(classifyError(err), history.Value{})
	_ = i.getFile(put.Path) // The history holds the outcome.
}

// checkFragmentMargin requires that content which was new at start has a replica, or else would survive the loss of any two
// machines and of any zone, if all lost their power now. It judges by the disks alone, and only if none is excused.
func (s *simulation) checkFragmentMargin(file core.File, start time.Time) {
	defer scheduler.SwapProcess(scheduler.SwapProcess(nil))
	holders, isVictimExcused := s.cloneDisks(start)
	if isVictimExcused || len(holders) < len(s.instances) || !s.twoHostsLostAt.Before(start) {
		return
	}
	for index := range holders {
		if holders[index].blobs = s.recoverBlobs(holders[index].image, file.Fingerprint); slices.Contains(holders[index].blobs, replicaIdentity) {
			return
		}
	}
	recordMark("fragments of a save were checked")
	hasZoneLimit := s.hasZoneLimit()
	for _, first := range holders {
		for _, second := range holders {
			if !isReadableWithout(holders, func(h holder) bool { return h.machine == first.machine || h.machine == second.machine }) {
				s.reportLoss("the fragments of an acknowledged save depend on two machines: path %s", file.Path)
			}
		}
		domain := first.machine.getFixedDomain()
		if hasZoneLimit && !isReadableWithout(holders, func(h holder) bool { return h.machine.getFixedDomain() == domain }) {
			s.reportLoss("the fragments of an acknowledged save depend on %s: path %s", domain, file.Path)
		}
	}
}

// getFixedDomain returns the widest failure domain of m, in a seed for which hasZoneLimit holds.
func (m *machine) getFixedDomain() string { return cmp.Or(m.site, m.zone) }

// hasZoneLimit reports whether codes have followed the present domains throughout, even beside a drain. An upgrade replaces
// the zones by the sites.
func (s *simulation) hasZoneLimit() bool {
	hostCounts := map[string]int{}
	for _, i := range s.instances {
		hostCounts[i.machine.getFixedDomain()]++
	}
	hasFixedDomains := !s.hasOperatorFaults && (len(s.sites) == 0 || s.tunables.InitialVersion >= core.Version5)
	return hasFixedDomains && len(s.instances)-slices.Max(slices.Collect(maps.Values(hostCounts))) >= 3
}
