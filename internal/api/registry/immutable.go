package registry

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

// In an immutable repository, a push whose tag is refused could not delete the manifest that it has stored. So
// it checks its tags first, and holds a claim on each until it ends. The namespace still decides about the
// tag, so a claim that expires early costs only the space of that manifest.
const (
	tagClaimLifetime     = time.Minute
	tagClaimTimeout      = 10 * time.Second
	tagClaimPollInterval = 100 * time.Millisecond
)

// runWithTagClaims calls push, unless the repository is immutable and one of tags names another manifest than m.
// It permits the move of a signature tag that m extends, by setting its precondition in tags. tags must be sorted,
// which prevents a deadlock of two pushes.
func (r repository) runWithTagClaims(
	ctx context.Context, policies core.Policies, tags []volume.Target, m *manifest, push func() error,
) error {
	policy := policies.FindProtection(r.joinPath()).ImmutablePolicy
	if policy == nil {
		return push()
	}
	var claims []core.File
	defer func() {
		// A claim that remains expires.
		access.DeleteConcurrently(claims, func(claim core.File) error {
			return r.deleteIfCurrent(context.WithoutCancel(ctx), claim)
		})
	}()
	var extendedTags []string
	for index := range tags {
		tag := path.Base(string(tags[index].Path))
		claim, tagFile, err := r.claimTag(ctx, tag)
		if claim.Path != "" {
			claims = append(claims, claim)
		}
		if err != nil {
			return err
		}
		switch current := getDigest(tagFile); {
		case current == "" || current == m.digest:
		case tagFile.Path.IsSignatureTag():
			if err := r.checkSignaturesKept(ctx, tagFile, m); err != nil {
				return err
			}
			tags[index].Precondition.Ref, extendedTags = tagFile.Ref, append(extendedTags, tag)
		default:
			return fmt.Errorf("%w: tag %s:%s names %s, and nothing under the prefix %q can be changed or deleted",
				core.ErrImmutable, r.name, tag, current, policy.Prefix)
		}
	}
	err := push()
	if errors.Is(err, core.ErrPrecondition) && len(extendedTags) > 0 {
		return fmt.Errorf("%w: another push has changed tag %s:%s; sign again",
			core.ErrImmutable, r.name, strings.Join(extendedTags, " or "))
	}
	return err
}

// deleteOutdatedClaim does not wait for the claim's expiry, which is late if a fast clock could not be outvoted.
func (r repository) deleteOutdatedClaim(ctx context.Context, claimPath core.Path) error {
	claim, err := r.volume.Stat(ctx, claimPath)
	if err != nil || claim.MeasureAge(claim.Modified) <= tagClaimLifetime {
		return access.IgnoreNotFound(err)
	}
	return r.deleteIfCurrent(ctx, claim)
}

// claimTag waits until it holds the claim on tag or the tag can no longer change. It returns the claim, if it has
// taken it, and the tag, if it exists.
func (r repository) claimTag(ctx context.Context, tag string) (claim, tagFile core.File, _ error) {
	claimPath := r.joinPath("claims", "tags", tag)
	for deadline := time.Now().Add(tagClaimTimeout); time.Now().Before(deadline); {
		// A canceled save could apply without an answer, and nothing would release that claim.
		claim, err := r.putExpiringPlaceholder(context.WithoutCancel(ctx), claimPath,
			core.Precondition{MustNotExist: true}, tagClaimLifetime)
		isHeldByOther := errors.Is(err, core.ErrPrecondition)
		if err != nil && !isHeldByOther {
			return core.File{}, core.File{}, err
		}
		if isHeldByOther {
			claim = core.File{}
		}
		// A previous holder wrote the tag before it released the claim.
		tagFile, err := r.volume.Stat(ctx, r.joinPath("tags", tag))
		mayChange := errors.Is(err, core.ErrNotFound) || tagFile.Path.IsSignatureTag()
		if !isHeldByOther || !mayChange {
			return claim, tagFile, access.IgnoreNotFound(err)
		}
		if err := r.deleteOutdatedClaim(ctx, claimPath); err != nil {
			return core.File{}, core.File{}, err
		}
		if !core.Sleep(ctx, tagClaimPollInterval) {
			break
		}
	}
	return core.File{}, core.File{}, fmt.Errorf("%w: another push of %s:%s is in progress",
		core.ErrUnavailable, r.name, tag)
}
