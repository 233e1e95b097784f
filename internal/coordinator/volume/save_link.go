package volume

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// The steps in this file write the link.

func (s *save) linkStored(ctx context.Context) (step, error) {
	s.completeMD5()
	s.entries.Add(s.claim.Fingerprint, s.entry)
	s.result.Deduplicated = s.entry.Size > 0 && s.runCounts[stepSeal] == 0
	err := s.sendLink(ctx, core.NewID[core.RefID](), namespace.Evidence{Blobs: s.confirmed})
	switch {
	case !errors.Is(err, core.ErrFenced):
		return linked, err
	case s.entry.Size == 0:
		return stepLookUp, nil
	}
	coverage.Mark("link of stored content was fenced")
	return stepRenew, nil
}

// sealUpload creates new blobs each time, because those of a fenced attempt may be removed.
func (s *save) sealUpload(ctx context.Context) (step, error) {
	blobs, epoch, err := s.upload.Seal(ctx)
	s.entry = index.Entry{Size: s.size, Replicas: blobs, LinkEpoch: epoch, MD5: s.entry.MD5}
	return stepCommit, err
}

// linkSealed writes the logs of the namespace and the index in parallel. The link alone keeps the
// blobs, through its acquisition. The Commit lets later saves find them at once.
func (s *save) linkSealed(ctx context.Context) (step, error) {
	s.completeMD5()
	s.result.Deduplicated = false
	ref := index.Ref{Fingerprint: s.claim.Fingerprint, ID: core.NewID[core.RefID](), Epoch: s.entry.LinkEpoch}
	acquisition := index.Acquisition{Ref: ref, Sealed: s.entry.ToContent(ref.Fingerprint)}
	var outcome index.CommitOutcome
	var commitErr error
	var commit sync.WaitGroup
	commit.Go(func() { outcome, commitErr = s.index.Commit(ctx, acquisition) })
	err := s.sendLink(ctx, ref.ID, namespace.Evidence{Blobs: s.entry.Replicas, IsSealed: true})
	commit.Wait()

	switch {
	case errors.Is(err, core.ErrFenced) && outcome == index.Listed:
		return stepRenew, nil
	case errors.Is(err, core.ErrFenced):
		return stepSeal, nil
	case err != nil:
		return 0, err
	case outcome == index.Listed:
		s.entries.Add(ref.Fingerprint, s.entry)
	case commitErr == nil: // the entry may lack a blob
		_, commitErr = s.index.AwaitRepair(ctx, ref.Fingerprint)
	}
	if commitErr != nil {
		return 0, fmt.Errorf("%w: the path is linked, but the index has not confirmed two replicas (%s)",
			core.ErrOutcomeUnknown, commitErr.Error())
	}
	return linked, nil
}

func (s *save) completeMD5() {
	if s.entry.MD5.IsZero() && s.getMD5 != nil {
		s.entry.MD5 = s.getMD5()
	}
}

// sendLink carries the epoch of s.entry and never the current one, which would vouch for an entry or
// for blobs that may be gone. core.ErrFenced means that the link never applies.
func (s *save) sendLink(ctx context.Context, ref core.RefID, evidence namespace.Evidence) (err error) {
	if err := core.CheckCaller(ctx); err != nil {
		return err
	}
	file := core.File{Fingerprint: s.claim.Fingerprint, Size: s.entry.Size, Ref: ref, Attributes: s.target.Attributes}
	file.Modified = s.target.Modified
	if !s.target.omitsMD5 {
		file.MD5 = s.entry.MD5
	}
	header := s.target.Idempotency.buildHeader("save", s.target.Path, s.entry.LinkEpoch)
	s.result.File, err = s.linkWithinQuota(ctx, s.target, file.Size, func() (namespace.Linked, error) {
		return s.namespace.Link(ctx, header, file, evidence, s.target.Precondition)
	})
	if err == nil && s.result.File.Fingerprint != file.Fingerprint {
		return errKeyReused
	}
	return err
}
