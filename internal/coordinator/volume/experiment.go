package volume

import (
	"context"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/experiment"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// runExperimentalStep holds prototypes that do the work of a design, but handle none of its failures.
func (s *save) runExperimentalStep(ctx context.Context) (step, error) {
	var parallel sync.WaitGroup
	defer parallel.Wait()
	switch {
	case s.source != bytesStaged || s.size == 0 || s.size > 128<<10:
	case s.next == stepProbe && experiment.IsOn("probe-beside-link"):
		probed := *s
		parallel.Go(func() { probed.probeReplicas(ctx) })
		s.confirmed = s.entry.Replicas
		return s.linkStored(ctx)
	case s.next == stepLookUp && experiment.IsOn("seal-beside-lookup") && !s.entries.Contains(s.claim.Fingerprint):
		sealing := *s
		var sealErr error
		parallel.Go(func() { _, sealErr = sealing.sealUpload(ctx) })
		next, err := s.lookUpEntry(ctx)
		if err != nil || next != stepSeal {
			return next, err
		}
		parallel.Wait()
		s.entry = sealing.entry
		return stepCommit, sealErr
	case s.next == stepSeal && experiment.IsOn("bytes-in-link") && s.size <= 16<<10:
		// The Link entry and its acquisition row carry as many bytes as the file has. The seal and the
		// Commit, which the outbox would perform, run in the background.
		detached, data := s.upload.Detach()
		ref := index.Ref{Fingerprint: s.claim.Fingerprint, ID: core.NewID[core.RefID](), Epoch: s.epochs.Now()}
		s.entry = index.Entry{Size: s.size, LinkEpoch: ref.Epoch}
		err := s.sendLink(ctx, ref.ID, namespace.Evidence{Data: data})
		go func() {
			defer detached.Close()
			ctx := context.WithoutCancel(ctx)
			if blobs, _, err := detached.Seal(ctx); err == nil {
				sealed := core.Content{Fingerprint: ref.Fingerprint, Size: s.size, Replicas: blobs}
				_, _ = s.index.Commit(ctx, index.Acquisition{Ref: ref, Sealed: sealed})
			}
		}()
		return linked, err
	}
	return s.runStep(ctx)
}
