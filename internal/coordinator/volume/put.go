package volume

import (
	"context"
	"errors"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// Put saves a body.
func (v *Volume) Put(ctx context.Context, request PutRequest) (SaveResult, error) {
	if err := v.validateTarget(&request.Target); err != nil {
		return SaveResult{}, err
	}
	claim := index.Claim{Fingerprint: request.Fingerprint, Claimant: string(request.Path), HasBody: true}
	if request.isDigestFirst() {
		if result, err := v.linkOrClaim(ctx, &request.Target, request.Size, true, claim); !errors.Is(err, core.ErrContentMissing) {
			return result, err
		}
	} else if request.Size != core.UnknownSize && request.Size < index.ClaimProgressBytes {
		// A small save is slow only in an overloaded cluster, to which its renewals would add load.
		claim = index.Claim{}
	}
	return v.uploadClaimed(ctx, &request, claim)
}

// isDigestFirst reports whether the body is read only after its declared hash has missed the index.
func (r *PutRequest) isDigestFirst() bool { return r.MaySkipBody && !r.Fingerprint.IsZero() }

// uploadClaimed saves the body of request and keeps claim alive meanwhile, if it has a fingerprint.
func (v *Volume) uploadClaimed(ctx context.Context, request *PutRequest, claim index.Claim) (result SaveResult, err error) {
	if !claim.Fingerprint.IsZero() {
		renewer := v.startRenewer(ctx, claim, request.Body)
		defer func() { renewer.stopRenewals(ctx, err != nil) }()
		request.Body = renewer
	}
	stage := v.config.Content.Stage
	if request.isDigestFirst() {
		stage = v.config.Content.StageNew
	}
	upload, err := stage(ctx, request.Body, request.Size)
	if err != nil {
		return SaveResult{}, err
	}
	defer upload.Close()
	// Safety rule 8: only the computed hash names new bytes.
	fingerprint := upload.Fingerprint()
	if !request.Fingerprint.IsZero() && request.Fingerprint != fingerprint {
		return SaveResult{}, fmt.Errorf("%w: declared SHA-256 %s, but the %d bytes received have %s",
			core.ErrHashMismatch, request.Fingerprint, upload.Size(), fingerprint)
	}
	if request.AmendAttributes != nil {
		request.AmendAttributes(&request.Attributes)
	}
	stored, err := v.findContent(ctx, index.Claim{Fingerprint: fingerprint})
	if err != nil && !errors.Is(err, core.ErrContentMissing) {
		return SaveResult{}, err
	}
	stored.Fingerprint, stored.Size = fingerprint, upload.Size()
	request.omitsMD5 = request.GetMD5 == nil && !request.MaySkipBody
	if stored.MD5.IsZero() && request.GetMD5 != nil {
		stored.MD5 = request.GetMD5()
	}
	return (&save{Volume: v, target: &request.Target, content: stored, upload: upload}).runAttempts(ctx)
}

// Link saves stored content by hash.
func (v *Volume) Link(ctx context.Context, request LinkRequest) (SaveResult, error) {
	if err := v.validateTarget(&request.Target); err != nil {
		return SaveResult{}, err
	}
	return v.linkOrClaim(ctx, &request.Target, request.Size, request.CanUpload || request.Claimant != "", index.Claim{
		Fingerprint: request.Fingerprint, Claimant: request.Claimant, IsReentrant: request.IsReentrant, MaxWait: request.MaxWait,
	})
}

// linkOrClaim returns core.ErrContentMissing if the caller must supply the bytes.
func (v *Volume) linkOrClaim(ctx context.Context, target *Target, size int64, canUpload bool, claim index.Claim) (SaveResult, error) {
	for isCached := v.locations.Contains(claim.Fingerprint); ; isCached = false {
		stored, err := v.findContent(ctx, claim)
		if errors.Is(err, core.ErrContentMissing) && !claim.HasBody {
			// The miss may come from a deposed leader. With a body, that costs only an upload, but this
			// caller reports it to a client.
			stored, err = v.refreshLocations(ctx, claim.Fingerprint)
		}
		if err != nil {
			return SaveResult{}, fmt.Errorf("SHA-256 %s: %w", claim.Fingerprint, err)
		}
		if size != core.UnknownSize && size != stored.Size {
			return SaveResult{}, fmt.Errorf("%w: declared size %d, but the content with SHA-256 %s has %d bytes",
				core.ErrSizeMismatch, size, claim.Fingerprint, stored.Size)
		}
		// After a miss on a cached location, the second pass takes the claim.
		if result, err := (&save{Volume: v, target: target, content: stored, canUpload: canUpload}).runAttempts(ctx); !isCached || !errors.Is(err, core.ErrContentMissing) {
			return result, err
		}
	}
}

// findContent returns where content seems to be stored, or core.ErrContentMissing.
func (v *Volume) findContent(ctx context.Context, claim index.Claim) (core.Content, error) {
	if claim.Fingerprint == core.EmptyFingerprint {
		return core.Content{Fingerprint: core.EmptyFingerprint}, nil
	}
	if cached, ok := v.locations.Get(claim.Fingerprint); ok {
		return cached, nil
	}
	entry, err := v.index.FindOrClaim(ctx, claim)
	if err != nil {
		return core.Content{}, err
	}
	if entry == nil {
		return core.Content{}, core.ErrContentMissing
	}
	return entry.ToContent(claim.Fingerprint), nil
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
