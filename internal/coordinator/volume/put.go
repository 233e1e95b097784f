package volume

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/tracing"
	"github.com/wutong-build/dedupvol/internal/service/content"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// stagedClaimTimeout is the time after which only one of a node's small, staged bodies still waits for a claim.
const stagedClaimTimeout = time.Second

// Put saves a body.
func (v *Volume) Put(ctx context.Context, request PutRequest) (SaveResult, error) {
	result, err := v.putBody(ctx, &request)
	if request.SourcePrefix != "" && errors.Is(err, errKeyReused) {
		return v.recallPart(ctx, &request)
	}
	return result, err
}

func (v *Volume) putBody(ctx context.Context, request *PutRequest) (SaveResult, error) {
	if err := v.validateTarget(&request.Target); err != nil {
		return SaveResult{}, err
	}
	if err := v.checkQuota(ctx, &request.Target, request.Size); err != nil {
		return SaveResult{}, err
	}
	if !request.PrefixHash.IsZero() {
		return v.putByPrefix(ctx, request)
	}
	for fingerprint, claimant := range request.HeldClaims {
		handle := v.newClaimHandle(index.Claim{Fingerprint: fingerprint, Claimant: claimant})
		defer handle.startRenewals(ctx, &request.Body, request.UploadOffset)()
	}
	if request.isDigestFirst() {
		result, err := v.putRangePart(ctx, request, request.Fingerprint, request.Size, request.VerifyStored)
		if !errors.Is(err, core.ErrContentMissing) {
			return result, err
		}
	}
	claim := index.Claim{Fingerprint: request.Fingerprint, Claimant: string(request.Path), HasBody: true}
	if maySkip, err := v.maySkipBody(ctx, request, claim); err != nil {
		return SaveResult{}, err
	} else if maySkip {
		s := v.newSave(&request.Target, bytesInBody, claim, request.Size)
		if v.runSaves(ctx, s); s.next == linked || s.next == failed {
			return s.result, s.err
		}
	}
	// A small save is slow only in an overloaded cluster, to which its renewals would add load.
	if request.Fingerprint.IsZero() || isSmallSize(request.Size) && !request.isDigestFirst() {
		return v.uploadClaimed(ctx, request, nil)
	}
	handle := v.newClaimHandle(claim)
	result, err := v.uploadClaimed(ctx, request, handle)
	if _, isRange := ParsePartRange(result.File); err != nil || isRange {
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
	span := tracing.StartStep(ctx, "stage")
	upload, err := v.stageBody(ctx, request)
	span.End()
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
	if err := checkDeclaredHash(request.Fingerprint, upload); err != nil {
		return SaveResult{}, err
	}
	if request.Size == core.UnknownSize {
		if err := v.checkQuota(ctx, &request.Target, upload.Size()); err != nil {
			return SaveResult{}, err
		}
	}
	if request.AmendAttributes != nil {
		request.AmendAttributes(&request.Attributes)
	}
	if request.computedFingerprint = upload.Fingerprint(); !request.isDigestFirst() {
		if result, err := v.putRangePart(ctx, request, upload.Fingerprint(), upload.Size(), nil); !errors.Is(err, core.ErrContentMissing) {
			v.newUploads.recordOutcome(false)
			return result, err
		}
	}
	return v.saveUpload(ctx, request, upload, handle != nil || request.HeldClaims[upload.Fingerprint()] != "")
}

// checkDeclaredHash implements safety rule 8: only the computed hash names new bytes.
func checkDeclaredHash(declared core.Fingerprint, upload *content.Upload) error {
	if !declared.IsZero() && declared != upload.Fingerprint() {
		return fmt.Errorf("%w: declared SHA-256 %s, but the %d bytes received have %s",
			core.ErrHashMismatch, declared, upload.Size(), upload.Fingerprint())
	}
	return nil
}

// saveUpload saves the staged body of request. hasClaim means that the caller holds or renews a claim.
func (v *Volume) saveUpload(
	ctx context.Context, request *PutRequest, upload *content.Upload, hasClaim bool,
) (SaveResult, error) {
	request.omitsMD5 = request.GetMD5 == nil && !request.MaySkipBody
	isSmall := isSmallSize(upload.Size())
	s := v.newStagedSave(&request.Target, upload, hasClaim)
	s.getMD5, s.hasMissed = request.GetMD5, isSmall && request.isDigestFirst()
	if upload.HasIncompleteTee() {
		var err error
		if s.getMD5, err = v.deferMD5(ctx, upload, request.GetMD5); err != nil {
			return SaveResult{}, err
		}
	}
	v.runStagedSaves(ctx, s)
	if s.err == nil && !isSmall && !request.isDigestFirst() {
		v.newUploads.recordOutcome(!s.result.Deduplicated)
	}
	return s.result, s.err
}

func (v *Volume) newStagedSave(target *Target, upload *content.Upload, hasClaim bool) *save {
	claim := index.Claim{Fingerprint: upload.Fingerprint()}
	if isSmallSize(upload.Size()) && !hasClaim {
		// Every blob that a save seals is listed. Without a claim, a burst of one new small file would
		// list thousands.
		claim.Claimant, claim.MaxWait = string(target.Path), stagedClaimTimeout
		claim.HasBody, claim.IsStaged = true, true
	}
	s := v.newSave(target, bytesStaged, claim, upload.Size())
	s.upload = upload
	return s
}

// runStagedSaves is runSaves, and then passes on the claims of the saves that will not commit.
func (v *Volume) runStagedSaves(ctx context.Context, saves ...*save) {
	v.runSaves(ctx, saves...)
	var abandoned []index.Claim
	for _, s := range saves {
		wasToSeal := s.runCounts[stepSeal]+s.runCounts[stepAwaitSeal] > 0 || s.afterQuota == stepSeal ||
			s.awaitedLock != nil
		if s.err != nil && s.claim.Claimant != "" && wasToSeal && s.runCounts[stepCommit] == 0 {
			abandoned = append(abandoned, s.claim)
		}
	}
	if len(abandoned) > 0 {
		v.index.AbandonClaims(context.WithoutCancel(ctx), abandoned, 0)
	}
}
