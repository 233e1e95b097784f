package registry

import (
	"cmp"
	"context"
	_ "crypto/sha512" // registers SHA-512 for package digest
	"fmt"

	"github.com/opencontainers/go-digest"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

const aliasPrefix = rootPrefix + ":aliases/"

func parseDigest(text string) (digest.Digest, error) {
	parsed, err := digest.Parse(text)
	if err != nil {
		return "", fmt.Errorf("%w: %.200q: %w", errDigestInvalid, text, err)
	}
	return parsed, nil
}

func compareDigests(declared, actual digest.Digest) error {
	if actual != declared {
		return fmt.Errorf("%w: declared %s, received %s", errDigestInvalid, declared, actual)
	}
	return nil
}

// verifyDigest checks that file has the declared digest. The volume already knows its SHA-256. Another algorithm
// rereads the file. That continues if ctx ends, so that a retry after a timeout finds the result.
func (c *Call) verifyDigest(ctx context.Context, file core.File, declared digest.Digest) error {
	if declared.Algorithm() == digest.SHA256 {
		return compareDigests(declared, digest.NewDigestFromBytes(digest.SHA256, file.Fingerprint[:]))
	}
	_, err, _ := c.registry.digestChecks.Do(fmt.Sprint(file.Path, file.Fingerprint, declared), func() (any, error) {
		return nil, c.recordDigest(context.WithoutCancel(ctx), file, declared)
	})
	return cmp.Or(err, ctx.Err())
}

// recordDigest saves or renews the alias of declared for resolveFingerprint, if that is the digest of file.
func (r repository) recordDigest(ctx context.Context, file core.File, declared digest.Digest) error {
	known, err := r.resolveFingerprint(ctx, declared)
	if err = access.IgnoreNotFound(err); err == nil && known != file.Fingerprint {
		err = r.compareContent(ctx, file, declared)
	}
	if err != nil {
		return err
	}
	target := volume.Target{Path: aliasPrefix + core.Path(declared), Lifetime: leaseLifetime}
	target.Attributes.Metadata = map[string]string{keyFingerprint: file.Fingerprint.String()}
	_, err = access.SaveMarker(ctx, r.volume, target)
	return err
}

func (r repository) compareContent(ctx context.Context, file core.File, declared digest.Digest) error {
	_, reader, err := fileView{r.volume, file}.Get(ctx, file.Path, nil)
	if err != nil {
		return err
	}
	defer reader.Close()
	actual, err := declared.Algorithm().FromReader(reader)
	if err != nil {
		return err
	}
	return compareDigests(declared, actual)
}

// resolveFingerprint returns the SHA-256 of the content with blobDigest, or core.ErrNotFound.
func (r repository) resolveFingerprint(ctx context.Context, blobDigest digest.Digest) (core.Fingerprint, error) {
	encoded := blobDigest.Encoded()
	if blobDigest.Algorithm() != digest.SHA256 {
		alias, err := r.volume.Stat(ctx, aliasPrefix+core.Path(blobDigest))
		if err != nil {
			return core.Fingerprint{}, err
		}
		encoded = alias.Attributes.Metadata[keyFingerprint]
	}
	fingerprint, err := core.ParseFingerprint(encoded)
	if err != nil {
		return fingerprint, fmt.Errorf("%w: no content has the digest %s", core.ErrNotFound, blobDigest)
	}
	return fingerprint, nil
}
