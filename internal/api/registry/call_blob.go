package registry

import (
	"context"
	"errors"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// ReadBlob passes the blob with the digest reference to send.
func (c *Call) ReadBlob(ctx context.Context, reference string, send Sender) error {
	blobDigest, err := parseDigest(reference)
	if err != nil {
		return err
	}
	for {
		link, err := c.findBlob(ctx, blobDigest)
		if err != nil {
			return err
		}
		// If this link was removed since it was listed, another may remain.
		if err := c.sendFile(send, link, blobDigest); !errors.Is(err, core.ErrNotFound) {
			return err
		}
	}
}

// CheckBlob is ReadBlob for a client that skips the upload of what it finds. For a writer, it verifies and renews the blob.
func (c *Call) CheckBlob(ctx context.Context, reference string, send Sender) error {
	blobDigest, err := parseDigest(reference)
	if err != nil {
		return err
	}
	link, lease, err := c.findBlobAndLease(ctx, blobDigest)
	switch {
	case err == nil && c.hasGrant(auth.Write) && c.needsUpload(ctx, link):
		err = fmt.Errorf("%w: no host confirms the bytes of %s", errBlobUnknown, blobDigest)
	case err == nil && c.hasGrant(auth.Write):
		// Pulls send HEAD too, and must succeed while the volume refuses writes.
		rule := c.findRule(c.registry.policies.ListPolicies())
		if err := c.renewLease(ctx, blobDigest, link, lease, rule); errors.Is(err, errBlobUnknown) {
			return err
		} else if err != nil {
			c.client.Errors.RecordError(err)
		}
	case errors.Is(err, errBlobUnknown) && !errors.Is(err, errBlobDeleted) && c.hasGrant(auth.Write|auth.Link):
		link, err = c.linkOrClaim(ctx, blobDigest)
	}
	if err != nil {
		return err
	}
	return c.sendFile(send, link, blobDigest)
}

// DeleteBlob deletes a blob that no manifest uses.
func (c *Call) DeleteBlob(ctx context.Context, reference string) error {
	blobDigest, err := parseDigest(reference)
	if err != nil {
		return err
	}
	if err := c.deleteBlob(ctx, blobDigest); err != nil {
		return err
	}
	// The volume logs only the deletes of paths that users can name.
	c.registry.logger.InfoContext(ctx, "delete", "path", c.name+"@"+blobDigest.String(), "token", c.token.ID)
	return nil
}

// MountBlob links a blob of the repository sourceName or, with the link grant, any stored content.
// A source that the token cannot read gives the same result as one without the blob.
func (c *Call) MountBlob(ctx context.Context, reference, sourceName string) (isMounted bool, _ error) {
	blobDigest, err := parseDigest(reference)
	if err != nil {
		return false, err
	}
	blob, err := core.File{}, errBlobUnknown
	source, nameErr := openRepository(c.volume, sourceName)
	if nameErr == nil && c.token.HasGrantOn(auth.Read, source.getPolicyPath()) {
		blob, err = source.findBlob(ctx, blobDigest)
	}
	if errors.Is(err, errBlobUnknown) && c.hasGrant(auth.Link) {
		blob = core.File{Size: core.UnknownSize}
		blob.Fingerprint, err = c.resolveFingerprint(ctx, blobDigest)
	}
	if err == nil {
		target := inheritUploadMark(c.newLeaseTarget(blobDigest, core.Precondition{}), blob)
		_, err = c.volume.Link(ctx, volume.LinkRequest{
			Target: target, Fingerprint: blob.Fingerprint, Size: blob.Size, Source: blob.Path, CanUpload: true,
			MaxVerificationWait: c.getVerificationTimeout(),
		})
	}
	if errors.Is(err, core.ErrNotFound) || errors.Is(err, core.ErrContentMissing) {
		return false, nil
	}
	return err == nil, err
}
