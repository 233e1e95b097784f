package registry

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// leaseLifetime is how long a blob that no manifest references stays in its repository.
const leaseLifetime = 24 * time.Hour

func (r repository) getLeasePath(blobDigest digest.Digest) core.Path {
	return r.joinPath("blobs", blobDigest.String(), "lease")
}

func (r repository) newLeaseTarget(blobDigest digest.Digest, precondition core.Precondition) volume.Target {
	return volume.Target{Path: r.getLeasePath(blobDigest), Precondition: precondition, Lifetime: leaseLifetime}
}

// inheritUploadMark keeps the bytes of source in the quotas if no manifest has referenced them yet.
func inheritUploadMark(lease volume.Target, source core.File) volume.Target {
	if namespace.HasUploadMark(&source) {
		namespace.SetUploadMark(&lease.Attributes)
	}
	return lease
}

// clearUploadMarks follows the push of m, whose pins now count its blobs. The leases keep their times.
func (r repository) clearUploadMarks(ctx context.Context, m *manifest) error {
	return runParallel(m.listBlobs(), func(_ int, blob imagespec.Descriptor) error {
		for range maxPushAttempts { // A HEAD renews a lease with its mark.
			lease, err := r.volume.Stat(ctx, r.getLeasePath(blob.Digest))
			if err != nil || !namespace.HasUploadMark(&lease) {
				return access.IgnoreNotFound(err)
			}
			target := r.newLeaseTarget(blob.Digest, core.Precondition{Ref: lease.Ref})
			target.Modified, target.Attributes.Expires, target.Lifetime = lease.Modified, lease.Attributes.Expires, 0
			if err := r.linkContent(ctx, target, lease); !isConflict(err) {
				return err
			}
		}
		return nil
	})
}

// newLinkListing lists a blob's lease and pins, in small pages because the first usually decides.
func (r repository) newLinkListing(blobDigest digest.Digest) core.ListRequest {
	return core.ListRequest{Prefix: r.joinPath("blobs", blobDigest.String(), ""), Limit: 8}
}

// findBlob returns the lease or a pin of a blob, or errBlobUnknown.
func (r repository) findBlob(ctx context.Context, blobDigest digest.Digest) (core.File, error) {
	link, _, err := r.findBlobAndLease(ctx, blobDigest)
	return link, err
}

// findBlobAndLease is findBlob that also returns the lease or the tombstone, or else the zero value.
func (r repository) findBlobAndLease(ctx context.Context, blobDigest digest.Digest) (link, lease core.File, _ error) {
	for link, err := range walkFiles(ctx, r.volume, r.newLinkListing(blobDigest)) {
		if link.Path == r.getLeasePath(blobDigest) {
			lease = link
		}
		if err != nil || !isPlaceholder(link) {
			return link, lease, err
		}
	}
	cause := errBlobUnknown
	if isPlaceholder(lease) {
		cause = errBlobDeleted
	}
	return core.File{}, lease, fmt.Errorf("%w: %s in repository %s", cause, blobDigest, r.name)
}

// renewLease keeps a blob for at least half of leaseLifetime. A client that was told that the blob
// exists can then push its manifest, even if every other manifest is deleted first. link and lease are
// the results of findBlobAndLease. It returns errBlobUnknown if the blob was deleted since.
//
// Retention removes the leases that predate an expired manifest, so a shorter rule, if not nil, needs a
// new lease each time. That one stays for the rule's MaxAge. Such a rule can also be set after the call, so
// any lease is renewed once it is maxRuleRenewalSpacing old.
func (r repository) renewLease(
	ctx context.Context, blobDigest digest.Digest, link, lease core.File, rule *core.Policy,
) error {
	hasShortRule := rule != nil && rule.MaxAge < leaseLifetime
	isRecent := link.Path == lease.Path && lease.MeasureAge(lease.Modified) < maxRuleRenewalSpacing
	if !hasShortRule && isRecent {
		return nil
	}
	// A lease that another request has renewed meanwhile is as good as an own one.
	for firstModified := lease.Modified; isPlaceholder(lease) || lease.Modified <= firstModified; {
		precondition := core.Precondition{Ref: lease.Ref, MustNotExist: lease.Path == ""}
		err := r.linkContent(ctx, inheritUploadMark(r.newLeaseTarget(blobDigest, precondition), link), link)
		if !errors.Is(err, core.ErrPrecondition) {
			return err
		}
		if link, lease, err = r.findBlobAndLease(ctx, blobDigest); err != nil {
			return err
		}
	}
	return nil
}

// deleteBlob replaces the lease with a tombstone, which keeps HEAD from linking the content again.
// It returns errBlobInUse if a manifest references the blob.
func (r repository) deleteBlob(ctx context.Context, blobDigest digest.Digest) error {
	ctx = volume.MarkAuxiliary(ctx)
	for {
		link, err := r.findBlob(ctx, blobDigest)
		if err == nil {
			err = r.checkNoPin(ctx, blobDigest)
		}
		if err != nil {
			return err
		}
		if link.Path != r.getLeasePath(blobDigest) { // a pin that was deleted between the two listings
			continue
		}
		if err := r.deleteLease(ctx, blobDigest, link); !errors.Is(err, core.ErrPrecondition) {
			return err
		}
	}
}

// deleteLease writes the tombstone last, so that a refusal or a crash leaves the lease as it was.
func (r repository) deleteLease(ctx context.Context, blobDigest digest.Digest, lease core.File) error {
	marked, err := r.markLease(ctx, lease)
	if err != nil {
		return err
	}
	// A push reserves its pin before it looks for the blob, so it either removes the mark or has
	// its placeholder listed here. The preconditions then let only one of the two succeed.
	err = r.visitReservedPins(ctx, blobDigest, func(pin core.File) error {
		if err := r.deleteIfCurrent(ctx, pin); err != nil {
			return err
		}
		if _, err := r.volume.Stat(ctx, pin.Path); err != nil {
			return access.IgnoreNotFound(err)
		}
		return fmt.Errorf("%w: %s is referenced by a concurrent push", errBlobInUse, blobDigest)
	})
	if err == nil {
		_, err = r.putPlaceholder(ctx, lease.Path, core.Precondition{Ref: marked.Ref})
	}
	return err
}

// markLease returns a version of lease with keyIsDeleting. A lost blob needs none, because no push can pin it.
func (r repository) markLease(ctx context.Context, lease core.File) (core.File, error) {
	if lease.Attributes.Metadata[keyIsDeleting] != "" {
		return lease, nil
	}
	target := newRewriteTarget(lease)
	target.Attributes.Metadata[keyIsDeleting] = "true"
	marked, err := r.saveLink(ctx, target, lease)
	if errors.Is(err, core.ErrContentMissing) {
		return lease, nil
	}
	return marked, err
}

// retainBlob is findBlob for a push that has reserved its pin. It fails a delete that has missed the reservation.
func (r repository) retainBlob(ctx context.Context, blobDigest digest.Digest) (core.File, error) {
	for {
		link, err := r.findBlob(ctx, blobDigest)
		if link.Attributes.Metadata[keyIsDeleting] == "" {
			return link, err
		}
		target := newRewriteTarget(link)
		delete(target.Attributes.Metadata, keyIsDeleting)
		if err := r.linkContent(ctx, target, link); !errors.Is(err, core.ErrPrecondition) {
			return link, wrapLostReference(err)
		}
	}
}

// checkNoPin returns errBlobInUse if a manifest references the blob.
func (r repository) checkNoPin(ctx context.Context, blobDigest digest.Digest) error {
	return r.visitReservedPins(ctx, blobDigest, func(core.File) error { return nil })
}

// visitReservedPins visits the placeholders of a blob's pins. A filled pin is errBlobInUse.
func (r repository) visitReservedPins(
	ctx context.Context, blobDigest digest.Digest, visit func(core.File) error,
) error {
	request := r.newLinkListing(blobDigest)
	request.After = r.getLeasePath(blobDigest)
	for pin, err := range walkFiles(ctx, r.volume, request) {
		if err != nil {
			return err
		}
		if !isPlaceholder(pin) {
			return fmt.Errorf("%w: %s is referenced by manifest %s", errBlobInUse, blobDigest, getDigest(pin))
		}
		if err := visit(pin); err != nil {
			return err
		}
	}
	return nil
}
