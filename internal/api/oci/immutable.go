package oci

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/api"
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
// It moves the signature tags that m extends itself, and passes the other tags to push.
func (c *call) runWithTagClaims(ctx context.Context, tags []string, m *manifest, push func(tags []string) error) error {
	policy := c.handler.config.Policies.ListPolicies().FindProtection(c.joinPath()).ImmutablePolicy
	if policy == nil {
		return push(tags)
	}
	var claims []core.File
	defer func() {
		// A claim that remains expires.
		api.DeleteConcurrently(claims, func(claim core.File) error {
			return c.deleteIfCurrent(context.WithoutCancel(ctx), claim)
		})
	}()
	var plainTags []string
	var extendedTags []core.File
	// The order prevents a deadlock of two pushes.
	for _, tag := range slices.Compact(slices.Sorted(slices.Values(tags))) {
		claim, tagFile, err := c.claimTag(ctx, tag)
		if claim.Path != "" {
			claims = append(claims, claim)
		}
		if err != nil {
			return err
		}
		switch current := getDigest(tagFile); {
		case current == "" || current == m.digest:
			plainTags = append(plainTags, tag)
		case tagFile.Path.IsSignatureTag():
			if err := c.checkSignaturesKept(ctx, tagFile, m); err != nil {
				return err
			}
			extendedTags = append(extendedTags, tagFile)
		default:
			return fmt.Errorf("%w: tag %s:%s names %s, and nothing under the prefix %q can be changed or deleted",
				core.ErrImmutable, c.name, tag, current, policy.Prefix)
		}
	}
	if err := push(plainTags); err != nil {
		return err
	}
	return runParallel(extendedTags, func(_ int, tagFile core.File) error {
		return c.extendSignatureTag(ctx, tagFile, m)
	})
}

// claimTag waits until it holds the claim on tag or the tag exists. It returns the claim, if it has taken it,
// and the tag, if it exists.
func (r repository) claimTag(ctx context.Context, tag string) (claim, tagFile core.File, _ error) {
	claimPath := r.joinPath("claims", "tags", tag)
	for deadline := time.Now().Add(tagClaimTimeout); time.Now().Before(deadline); {
		claim, err := r.putExpiringPlaceholder(ctx, claimPath, core.Precondition{MustNotExist: true}, tagClaimLifetime)
		isHeldByOther := errors.Is(err, core.ErrPrecondition)
		if err != nil && !isHeldByOther {
			return core.File{}, core.File{}, err
		}
		if isHeldByOther {
			claim = core.File{}
		}
		// A previous holder wrote the tag before it released the claim.
		tagFile, err := r.volume.Stat(ctx, r.joinPath("tags", tag))
		if !isHeldByOther || !errors.Is(err, core.ErrNotFound) {
			return claim, tagFile, api.IgnoreNotFound(err)
		}
		if !core.Sleep(ctx, tagClaimPollInterval) {
			break
		}
	}
	return core.File{}, core.File{}, fmt.Errorf("%w: another push of %s:%s is in progress",
		core.ErrUnavailable, r.name, tag)
}
