package volume

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/content"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// stagedClaimTimeout bounds the wait of a small, staged body for another upload of its content.
const stagedClaimTimeout = time.Second

// Put saves a body.
func (v *Volume) Put(ctx context.Context, request PutRequest) (SaveResult, error) {
	if err := v.validateTarget(&request.Target); err != nil {
		return SaveResult{}, err
	}
	if err := v.checkQuota(ctx, &request.Target, request.Size); err != nil {
		return SaveResult{}, err
	}
	if !request.PrefixHash.IsZero() {
		return v.putByPrefix(ctx, &request)
	}
	for fingerprint, claimant := range request.HeldClaims {
		handle := v.newClaimHandle(index.Claim{Fingerprint: fingerprint, Claimant: claimant})
		defer handle.startRenewals(ctx, &request.Body, request.UploadOffset)()
	}
	claim := index.Claim{Fingerprint: request.Fingerprint, Claimant: string(request.Path), HasBody: true}
	if request.isDigestFirst() {
		s := v.newSave(&request.Target, bytesInBody, claim, request.Size)
		if ended, err := s.runSteps(ctx); err != nil || ended == linked {
			return s.result, err
		}
	}
	// A small save is slow only in an overloaded cluster, to which its renewals would add load.
	if request.Fingerprint.IsZero() || isSmallSize(request.Size) && !request.isDigestFirst() {
		return v.uploadClaimed(ctx, &request, nil)
	}
	handle := v.newClaimHandle(claim)
	result, err := v.uploadClaimed(ctx, &request, handle)
	if err != nil {
		handle.abandonClaim(ctx)
	}
	return result, err
}

// isDigestFirst reports whether the body is read only after its declared hash has missed the index.
func (r *PutRequest) isDigestFirst() bool { return r.MaySkipBody && !r.Fingerprint.IsZero() }

// uploadClaimed saves the body of request, and renews the claim of handle meanwhile, unless that is nil.
func (v *Volume) uploadClaimed(ctx context.Context, request *PutRequest, handle *claimHandle) (SaveResult, error) {
	if handle != nil {
		defer handle.startRenewals(ctx, &request.Body, 0)()
	}
	stage := v.config.Content.Stage
	if request.isDigestFirst() || !request.PrefixHash.IsZero() {
		stage = v.config.Content.StageNew
	} else if v.newUploads.isExpected() {
		stage = v.config.Content.StageDirect
	}
	upload, err := stage(ctx, request.Body, request.Size)
	if err != nil {
		return SaveResult{}, err
	}
	defer upload.Close()
	if request.GetTrailingFingerprint != nil {
		if request.Fingerprint, err = request.GetTrailingFingerprint(); err != nil {
			return SaveResult{}, err
		}
	}
	if upload.Size() >= minMarkedSize && upload.PrefixHash() != request.PrefixHash {
		defer v.recordMarker(ctx, computeMarkerKey(upload.Size(), upload.PrefixHash()))
	}
	// Safety rule 8: only the computed hash names new bytes.
	fingerprint := upload.Fingerprint()
	if !request.Fingerprint.IsZero() && request.Fingerprint != fingerprint {
		return SaveResult{}, fmt.Errorf("%w: declared SHA-256 %s, but the %d bytes received have %s",
			core.ErrHashMismatch, request.Fingerprint, upload.Size(), fingerprint)
	}
	if request.Size == core.UnknownSize {
		if err := v.checkQuota(ctx, &request.Target, upload.Size()); err != nil {
			return SaveResult{}, err
		}
	}
	if request.AmendAttributes != nil {
		request.AmendAttributes(&request.Attributes)
	}
	return v.saveUpload(ctx, request, upload, handle != nil || request.HeldClaims[fingerprint] != "")
}

// saveUpload saves the staged body of request. hasClaim means that the caller holds or renews a claim.
func (v *Volume) saveUpload(ctx context.Context, request *PutRequest, upload *content.Upload, hasClaim bool) (SaveResult, error) {
	claim := index.Claim{Fingerprint: upload.Fingerprint()}
	isSmall := isSmallSize(upload.Size())
	if isSmall && !hasClaim {
		// Every blob that a save seals is listed. Without a claim, a burst of one new small file would
		// list thousands. The wait is short, because this save could proceed at once.
		claim.Claimant, claim.MaxWait = string(request.Path), stagedClaimTimeout
		claim.HasBody, claim.IsStaged = true, true
	}
	request.omitsMD5 = request.GetMD5 == nil && !request.MaySkipBody
	s := v.newSave(&request.Target, bytesStaged, claim, upload.Size())
	s.upload, s.getMD5 = upload, request.GetMD5
	if isSmall && request.isDigestFirst() {
		s.next = stepSeal // the lookup has just missed
	}
	_, err := s.runSteps(ctx)
	if err != nil && claim.Claimant != "" && s.next == stepSeal {
		v.newClaimHandle(claim).abandonClaim(ctx)
	}
	if err == nil && !isSmall && !request.isDigestFirst() {
		v.newUploads.recordOutcome(!s.result.Deduplicated)
	}
	return s.result, err
}

// Link saves stored content by hash.
func (v *Volume) Link(ctx context.Context, request LinkRequest) (SaveResult, error) {
	if err := v.validateTarget(&request.Target); err != nil {
		return SaveResult{}, err
	}
	source := bytesUnavailable
	if request.CanUpload || request.Claimant != "" {
		source = bytesOnRequest
	}
	claim := index.Claim{
		Fingerprint: request.Fingerprint, Claimant: request.Claimant, IsReentrant: request.IsReentrant, MaxWait: request.MaxWait,
	}
	s := v.newSave(&request.Target, source, claim, request.Size)
	switch ended, err := s.runSteps(ctx); {
	case err != nil || ended == linked:
		return s.result, err
	case ended == unconfirmed:
		return SaveResult{}, fmt.Errorf("%w of %s", ErrUnconfirmed, request.Fingerprint)
	}
	return SaveResult{}, fmt.Errorf("SHA-256 %s: %w", request.Fingerprint, core.ErrContentMissing)
}

// Copy links the content of source at another path.
func (v *Volume) Copy(ctx context.Context, source core.Path, chooseTarget func(core.File) (Target, error)) (result SaveResult, err error) {
	err = v.useContent(ctx, source, func(file core.File) error {
		target, err := chooseTarget(file)
		target.omitsMD5 = file.MD5.IsZero()
		if err == nil {
			result, err = v.Link(ctx, LinkRequest{Target: target, Fingerprint: file.Fingerprint, Size: file.Size})
		}
		if errors.Is(err, errKeyReused) {
			return nil // an earlier attempt copied the source before it changed
		}
		return err
	})
	return result, err
}
