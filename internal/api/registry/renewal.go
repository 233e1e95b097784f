package registry

import (
	"bytes"
	"context"
	"errors"
	"path"
	"time"

	"github.com/opencontainers/go-digest"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
)

const (
	// A HEAD does not renew a tag or a manifest that was written within maxRenewalSpacing or, under a retention
	// rule, within maxRuleRenewalSpacing.
	maxRenewalSpacing     = time.Minute
	maxRuleRenewalSpacing = time.Second
	// optionalRenewalTimeout bounds the delay of a HEAD that is answered even if its renewal fails.
	optionalRenewalTimeout = time.Second
)

// renewalCause decides which times of a manifest its rewrite changes, besides that of the last write.
type renewalCause int

const (
	// causePush modifies the manifest, and creates it anew for core.Policy.KeepLastCount.
	causePush renewalCause = iota
	// causeRestore keeps the manifest from counting as created.
	causeRestore
	// causeFence changes no other time.
	causeFence
)

// renewal describes a rewrite of a manifest.
type renewal struct {
	cause renewalCause
	// tagPaths are the tags that the manifest gains or loses. If there are any, they decide keyIsReferrer.
	tagPaths []core.Path
	// content, if not nil, has the bytes of the manifest, which replace damaged replicas.
	content []byte
}

func (m *manifest) newRenewal() renewal {
	if m.restoredTime != 0 {
		return renewal{cause: causeRestore}
	}
	return renewal{cause: causePush}
}

// newTarget describes the version that follows the manifest in file.
func (n renewal) newTarget(file core.File) volume.Target {
	target := newRewriteTarget(file)
	switch n.cause {
	case causePush:
		target.Modified = 0
	case causeRestore:
		target.Created = core.NeverCreated
	case causeFence:
	}
	if len(n.tagPaths) > 0 {
		tags := batching.Map(n.tagPaths, func(tagPath core.Path) string { return path.Base(string(tagPath)) })
		target.Attributes.Metadata[keyIsReferrer] = formatReferrerMark(tags, getDigest(file))
	}
	return target
}

// isAppliedIn reports whether the write that replaced previous with current had the effect of n. One that keeps
// the modification time may be that of a restore, whose rollback spares only the manifests that other requests have written.
func (n renewal) isAppliedIn(previous, current core.File) bool {
	expectedMark := n.newTarget(current).Attributes.Metadata[keyIsReferrer]
	return current.Attributes.Metadata[keyIsReferrer] == expectedMark && current.Modified > previous.Modified
}

// fenceDeletes rewrites a manifest. That fails every delete that has read it so far, confirms its bytes,
// and restarts its age under a retention rule.
func (r repository) fenceDeletes(ctx context.Context, manifestDigest digest.Digest, change renewal) (core.File, error) {
	file, err := r.statManifest(ctx, manifestDigest)
	for err == nil {
		if target := change.newTarget(file); change.content == nil {
			err = r.linkContent(ctx, target, file)
		} else {
			body := bytes.NewReader(change.content)
			_, err = r.volume.Put(ctx, volume.PutRequest{Target: target, Body: body, Size: body.Size()})
		}
		if !errors.Is(err, core.ErrPrecondition) {
			break
		}
		// A version that another request has written since is an equally good fence.
		previous := file
		if file, err = r.statManifest(ctx, manifestDigest); change.isAppliedIn(previous, file) {
			break
		}
	}
	return file, err
}

func mayRollBack(link core.File) bool { return link.Attributes.Metadata[keyMayRollBack] != "" }

// renewAfterHead restarts the age of the tag or manifest in link, because a client may skip its push after this HEAD.
// Pulls send the same request, so it creates nothing, and a failure is returned only if link is close to its
// expiry. It returns core.ErrPrecondition if link is no longer current.
func (c *Call) renewAfterHead(ctx context.Context, link core.File) error {
	policies := c.registry.policies.ListPolicies()
	if policies.FindProtection(link.Path).ImmutablePolicy != nil {
		return nil
	}
	rule, spacing := c.findRule(policies), maxRenewalSpacing
	if rule != nil {
		spacing = min(rule.MaxAge/passesPerMaxAge, maxRuleRenewalSpacing)
	}
	age := link.MeasureAge(link.GetLastWrite())
	if age < spacing && !mayRollBack(link) || c.client.KeepsLastRead {
		return nil
	}
	isOptional := rule == nil || age < rule.MaxAge/2
	if isOptional {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, optionalRenewalTimeout)
		defer cancel()
	}
	target := newRewriteTarget(link)
	delete(target.Attributes.Metadata, keyMayRollBack)
	keepTrashMark(&target, link)
	err := c.linkContent(volume.MarkAuxiliary(ctx), target, link)
	if err != nil && isOptional && !errors.Is(err, core.ErrPrecondition) {
		c.client.Errors.RecordError(err)
		return nil
	}
	return err
}
