package volume

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/service/content"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

const (
	// maxAttempts bounds the restarts of an operation that was fenced or that lost a race.
	maxAttempts = 8
	// cleanupTimeout bounds a removal that only anticipates the resolver.
	cleanupTimeout = 500 * time.Millisecond
)

var errKeyReused = fmt.Errorf("%w: the idempotency key was already used for other content", core.ErrInvalid)

// save creates blobs, a ref and a link, in that order (safety rule 1). It removes what it created
// only after a recorded result proves that nothing can name it (safety rule 4).
type save struct {
	*Volume
	target *Target
	// content has the replicas that the index listed when last asked, or none.
	content core.Content
	// upload holds the client's bytes. It is nil in a save by hash.
	upload *content.Upload
	// canUpload has the meaning of LinkRequest.CanUpload.
	canUpload bool

	// The remaining fields belong to one attempt.
	ref index.Ref
	// sealed lists the blobs made from upload, and sealedEpoch is their lowest epoch.
	sealed      []core.Location
	sealedEpoch core.Epoch
}

// retryFenced repeats attempt while it is definitely fenced (safety rule 10).
func retryFenced(attempt func() error) error {
	for range maxAttempts {
		if err := attempt(); !errors.Is(err, core.ErrFenced) {
			return err
		}
	}
	return fmt.Errorf("%w: the operation was fenced %d times", core.ErrUnavailable, maxAttempts)
}

func (s *save) runAttempts(ctx context.Context) (SaveResult, error) {
	defer s.config.Content.PrioritizeSave(s.upload)()
	result := SaveResult{Deduplicated: s.content.Size > 0}
	err := retryFenced(func() (err error) {
		s.sealed = nil
		s.renewRef(s.epochs.Now())
		if s.content.Size > 0 {
			if err := s.acquireRef(ctx); err != nil {
				s.locations.Remove(s.content.Fingerprint)
				return refuseUnknown(err)
			}
			s.locations.Add(s.content.Fingerprint, s.content)
			result.Deduplicated = result.Deduplicated && !slices.Equal(s.content.Replicas, s.sealed)
		}
		result.File, err = s.linkPath(ctx)
		return err
	})
	return result, err
}

// refuseUnknown reclassifies a failure before the link: whatever became of the ref, no path changed.
func refuseUnknown(err error) error {
	if errors.Is(err, core.ErrOutcomeUnknown) {
		return fmt.Errorf("%w: the index did not confirm the content (%s)", core.ErrUnavailable, err.Error())
	}
	return err
}

func (s *save) renewRef(epoch core.Epoch) {
	s.ref = index.Ref{Fingerprint: s.content.Fingerprint, ID: core.NewID[core.RefID](), Path: s.target.Path, Epoch: epoch}
}

// acquireRef returns once the index holds s.ref and two hosts are known to hold the content.
func (s *save) acquireRef(ctx context.Context) error {
	if s.upload == nil || len(s.content.Replicas) > 0 {
		err := s.addRef(ctx)
		if s.upload == nil || !errors.Is(err, core.ErrContentMissing) {
			return err
		}
	}
	return s.commitUpload(ctx)
}

// addRef references stored content. The hosts confirm their replicas during the log write.
func (s *save) addRef(ctx context.Context) error {
	expected := s.content
	probed := make(chan []core.Location, 1)
	go func() { probed <- s.probeReplicas(ctx, expected) }()
	entry, err := s.index.AddRef(ctx, s.ref, s.content.MD5)
	present := <-probed
	if err != nil {
		return err
	}
	s.content = entry.ToContent(s.content.Fingerprint)
	if !slices.Equal(entry.Replicas, expected.Replicas) {
		present = s.probeReplicas(ctx, s.content)
	}
	return s.ensureRedundancy(ctx, present)
}

// commitUpload stores the upload and creates its entry, unless another upload was faster.
func (s *save) commitUpload(ctx context.Context) error {
	if err := s.sealUpload(ctx); err != nil {
		return err
	}
	s.renewRef(s.sealedEpoch)
	entry, err := s.index.Commit(ctx, s.ref, core.Content{Size: s.content.Size, Replicas: s.sealed, MD5: s.content.MD5})
	if err != nil {
		return err
	}
	if s.content.Replicas = entry.Replicas; slices.Equal(entry.Replicas, s.sealed) {
		return nil
	}
	coverage.Mark("upload lost to a concurrent one")
	return s.ensureRedundancy(ctx, s.probeReplicas(ctx, s.content))
}

// sealUpload makes the upload durable, once in each attempt.
func (s *save) sealUpload(ctx context.Context) (err error) {
	if s.sealed == nil {
		s.sealed, s.sealedEpoch, err = s.upload.Seal(ctx)
	}
	return err
}

func (s *save) linkPath(ctx context.Context) (core.File, error) {
	header := s.target.Idempotency.buildHeader("save", s.target.Path, s.ref.Epoch)
	file := core.File{Fingerprint: s.content.Fingerprint, Size: s.content.Size, Ref: s.ref.ID, Attributes: s.target.Attributes, MD5: s.content.MD5}
	if s.target.omitsMD5 {
		file.MD5 = core.MD5{}
	}
	linked, err := s.namespace.Link(ctx, header, file, s.target.Precondition)
	isRepeat := err == nil && linked.Ref != s.ref.ID
	if isRejected := errors.Is(err, core.ErrPrecondition) || errors.Is(err, core.ErrFenced); (isRepeat || isRejected) && file.Size > 0 {
		ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
		defer cancel()
		s.index.ReleaseRefs(ctx, []index.Ref{s.ref})
	}
	if isRepeat && linked.Fingerprint != file.Fingerprint {
		err = errKeyReused
	}
	return linked, err
}
