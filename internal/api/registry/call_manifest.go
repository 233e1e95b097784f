package registry

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

func isDigest(reference string) bool { return strings.Contains(reference, ":") }

// resolveManifest returns the manifest that reference names, and the link that it names: a tag or that manifest.
func (c *Call) resolveManifest(ctx context.Context, reference string) (file, link core.File, _ error) {
	if !isDigest(reference) {
		return c.resolveTag(ctx, reference)
	}
	manifestDigest, err := parseDigest(reference)
	if err == nil {
		file, err = c.statManifest(ctx, manifestDigest)
	}
	return file, file, err
}

// ReadManifest passes the manifest that a tag or a digest names to send. isCheck means that the client requests no bytes.
func (c *Call) ReadManifest(ctx context.Context, reference string, isCheck bool, send Sender) error {
	// A client may skip the push of whatever a HEAD finds, so such a HEAD has the duties of a repeated push.
	mayBePush := isCheck && c.hasGrant(auth.Write)
	for needsRenewal := mayBePush; ; {
		file, link, err := c.resolveManifest(ctx, reference)
		if err != nil {
			return err
		}
		if mayBePush {
			err = c.checkSkippedContent(ctx, reference, file)
		}
		if lostErr := err; errors.Is(lostErr, core.ErrContentMissing) {
			// The bytes are also missing if the manifest was deleted since it was resolved.
			if current, _, err := c.resolveManifest(ctx, reference); err != nil {
				return err
			} else if current.Ref == file.Ref {
				return fmt.Errorf("%w: %s", ErrImageDamaged, lostErr.Error())
			}
			continue
		} else if err != nil {
			return err
		}
		if needsRenewal || mayBePush && mayRollBack(link) {
			needsRenewal = false // After a conflict, the other write has restarted the age.
			if err := c.renewAfterHead(ctx, link); errors.Is(err, core.ErrPrecondition) {
				continue
			} else if err != nil {
				return err
			}
		}
		if err = c.recordPull(ctx, file, link); err == nil {
			err = c.sendFile(send, file, getDigest(file))
		}
		// If the manifest was deleted since it was resolved, a tag may name another by now.
		if !errors.Is(err, core.ErrNotFound) {
			return err
		}
	}
}

// checkSkippedContent checks what the client does not push if its HEAD finds the manifest in file. oras skips layers
// only after a HEAD by digest, and skips the delete of an image whose tag gets 404.
func (c *Call) checkSkippedContent(ctx context.Context, reference string, file core.File) error {
	if !isDigest(reference) && strings.HasPrefix(c.client.UserAgent, "oras/") {
		return c.verifyContent(ctx, file)
	}
	if checksEachBlob(c.client.UserAgent) {
		return c.checkImage(ctx, file, c.checkContent)
	}
	return c.checkImage(ctx, file, c.verifyContent)
}

// checksEachBlob reports whether the client with userAgent sends a HEAD for each blob of every push, which verifies
// that blob. The pulls of these clients start with a HEAD of the manifest, and time out while large layers are hashed.
func checksEachBlob(userAgent string) bool {
	product, _, _ := strings.Cut(userAgent, "/")
	return product == "containerd" || product == "docker" || product == "buildkit"
}

// recordPull takes the results of resolveManifest. Retention deletes a tag on a condition of the tag's own link, so
// that gets a record too.
func (r repository) recordPull(ctx context.Context, file, link core.File) error {
	if link.Path != file.Path {
		if err := r.volume.RecordRead(ctx, link); err != nil {
			return err
		}
	}
	return r.volume.RecordRead(ctx, file)
}

// DeleteManifest deletes a tag, or the manifest with a digest.
func (c *Call) DeleteManifest(ctx context.Context, reference string) error {
	file, _, err := c.resolveManifest(ctx, reference)
	if err != nil {
		return err
	}
	if isDigest(reference) {
		return c.deleteManifest(ctx, file)
	}
	return c.deleteTag(ctx, reference)
}
