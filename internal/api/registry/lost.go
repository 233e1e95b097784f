package registry

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/registry/descriptor"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

// checkContent is Volume.CheckContent for a file that may come from a listing.
func (r repository) checkContent(ctx context.Context, file core.File) error {
	return access.UseListedContent(ctx, r.volume, []core.File{file}, func() error {
		return r.volume.CheckContent(ctx, file.Fingerprint)
	})
}

func (r repository) isLost(ctx context.Context, file core.File) bool {
	return errors.Is(r.checkContent(ctx, file), core.ErrContentMissing)
}

// getVerificationTimeout bounds the wait for the hosts that hash a blob, after which the client uploads it. containerd
// and the clients that are built on it give up after 30 s, and common proxies after 60 s.
func (c *Call) getVerificationTimeout() time.Duration {
	if checksEachBlob(c.client.UserAgent) {
		return 15 * time.Second
	}
	return 50 * time.Second
}

// verifyContent is Volume.VerifyContent for a file that may come from a listing.
func (r repository) verifyContent(ctx context.Context, file core.File) error {
	return access.UseListedContent(ctx, r.volume, []core.File{file}, func() error {
		return r.volume.VerifyContent(ctx, file.Fingerprint)
	})
}

// needsUpload reports whether a writer's HEAD must miss the blob in link, because no host confirms intact bytes. A
// client skips whatever a HEAD finds, so no push could otherwise restore them.
func (c *Call) needsUpload(ctx context.Context, link core.File) bool {
	ctx, cancel := context.WithTimeout(ctx, c.getVerificationTimeout())
	defer cancel()
	return c.verifyContent(ctx, link) != nil
}

// checkImage returns core.ErrContentMissing if the bytes of the manifest in file are lost, or those of a blob or a
// manifest that it references at any depth. It returns core.ErrUnavailable while no host of one answers. check
// is checkContent or verifyContent.
func (r repository) checkImage(
	ctx context.Context, file core.File, check func(context.Context, core.File) error,
) error {
	checkFile := func(file core.File) error { return check(ctx, file) }
	isVisited := map[digest.Digest]bool{}
	for level := []digest.Digest{getDigest(file)}; len(level) > 0; {
		var mu sync.Mutex
		var nextLevel []digest.Digest
		err := runParallel(level, func(_ int, manifestDigest digest.Digest) error {
			children, err := r.checkManifestFiles(ctx, manifestDigest, checkFile)
			mu.Lock()
			defer mu.Unlock()
			for _, child := range children {
				if !isVisited[child.Digest] {
					isVisited[child.Digest], nextLevel = true, append(nextLevel, child.Digest)
				}
			}
			return access.IgnoreNotFound(err) // It was deleted meanwhile, or by disk format 1.
		})
		if level = nextLevel; err != nil {
			return err
		}
	}
	return nil
}

// checkManifestFiles calls checkFile for a manifest and each of its blobs. It returns the children.
func (r repository) checkManifestFiles(
	ctx context.Context, manifestDigest digest.Digest, checkFile func(core.File) error,
) ([]imagespec.Descriptor, error) {
	file, err := r.statManifest(ctx, manifestDigest)
	if err == nil {
		err = checkFile(file)
	}
	if err != nil {
		return nil, err
	}
	memory := admission.NewReservation(ctx)
	defer memory.Release()
	g, err := r.loadGeneration(ctx, file, &memory)
	if err != nil {
		return nil, err
	}
	if g.manifest.content == nil {
		return nil, newLostError(manifestDigest)
	}
	return g.manifest.children, runParallel(g.manifest.listBlobs(), func(_ int, blob imagespec.Descriptor) error {
		if len(g.manifest.Manifests) == 0 && !descriptor.IsForeign(blob) {
			pin, err := r.volume.Stat(ctx, g.getPinPath(blob.Digest))
			if errors.Is(err, core.ErrNotFound) || isPlaceholder(pin) { // A forced recovery has lost it.
				return fmt.Errorf("%w: manifest %s has no pin of %s", core.ErrContentMissing, manifestDigest, blob.Digest)
			} else if err != nil {
				return err
			}
			return checkFile(pin)
		}
		link, err := r.findBlob(ctx, blob.Digest)
		if err != nil {
			return access.IgnoreNotFound(err) // an omitted foreign layer, or an item that is only a child
		}
		return checkFile(link)
	})
}

func newLostError(lost digest.Digest) error {
	return fmt.Errorf("%w: the bytes of %s are lost", core.ErrContentMissing, lost)
}

// confirmManifest continues a repeated push of the manifest, which is committed as file. It restores the bytes
// of the manifest if they are lost, and fails if those of a blob or a child are.
func (g generation) confirmManifest(ctx context.Context, file core.File) error {
	if g.volume.CheckContent(ctx, file.Fingerprint) != nil {
		// The save of the intent replaces the replicas.
		if err := g.runWithIntent(ctx, func(core.File) error { return nil }); err != nil {
			return err
		}
	}
	if err := g.retainChildren(ctx); err != nil {
		return err
	}
	return runParallel(g.manifest.listBlobs(), func(_ int, descriptor imagespec.Descriptor) error {
		blob, err := g.findBlob(ctx, descriptor.Digest)
		if errors.Is(err, errBlobUnknown) { // an omitted foreign layer, or a delete that follows this push
			return nil
		} else if err != nil {
			return err
		}
		return wrapLostReference(g.checkContent(ctx, blob))
	})
}

// wrapLostReference turns the loss of content that a manifest references into the refusal of its push.
func wrapLostReference(err error) error {
	if errors.Is(err, core.ErrContentMissing) {
		return fmt.Errorf("%w: %w", errManifestBlobUnknown, err)
	}
	return err
}
