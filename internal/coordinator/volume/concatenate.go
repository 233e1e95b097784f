package volume

import (
	"context"
	"crypto/sha256"
	"errors"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// An alias records that a list of part fingerprints concatenates to some fingerprint. It is an
// empty, expiring file, written only after the concatenation was hashed. It keeps no content stored.
const (
	aliasPrefix      = core.HiddenPrefix + "alias/"
	aliasMetadataKey = "sha256"
	aliasLifetime    = 7 * 24 * time.Hour
)

// Concatenate saves the bytes of parts, which may be range parts, as one file.
// Once it has the claim, it finishes even if ctx ends: the retry of a
// request that a client or proxy has timed out then waits for that claim, and finds the alias.
func (v *Volume) Concatenate(ctx context.Context, target Target, parts []core.File) (SaveResult, error) {
	if len(parts) == 1 && ResolvePart(parts[0]).Size == parts[0].Size {
		return v.Link(ctx, NewRelink(target, parts[0]))
	}
	if err := v.validateTarget(&target); err != nil {
		return SaveResult{}, err
	}
	listHash, size := sha256.New(), int64(0)
	listHash.Write([]byte(aliasPrefix))
	resolved := batching.Map(parts, ResolvePart)
	for _, part := range resolved {
		listHash.Write(part.Fingerprint[:])
		size += part.Size
	}
	if target.SkipsMD5 { // Its content may lack the MD5 that a link by the other alias must have.
		listHash.Write([]byte{0})
	}
	claim := index.Claim{Fingerprint: core.Fingerprint(listHash.Sum(nil)), Claimant: string(target.Path), HasBody: true}
	aliasPath := aliasPrefix + core.Path(claim.Fingerprint.String())
	if result, err := v.linkAlias(ctx, target, aliasPath, size); !errors.Is(err, core.ErrContentMissing) {
		return result, err
	}

	if _, err := v.index.FindOrClaim(ctx, claim); err != nil {
		return SaveResult{}, err
	}
	ctx = context.WithoutCancel(ctx)
	// No entry ever ends this claim. The waiters that it passes to find the alias.
	handle := v.newClaimHandle(claim)
	defer handle.abandonClaim(ctx)
	if result, err := v.linkAlias(ctx, target, aliasPath, size); !errors.Is(err, core.ErrContentMissing) {
		return result, err
	}
	body := v.openParts(ctx, parts)
	defer body.close()
	request := PutRequest{Target: target, Body: body, Size: size, parts: body}
	if !target.SkipsMD5 {
		defer request.AttachMD5Hasher(ctx).Release()
	}
	result, err := v.uploadClaimed(ctx, &request, handle)
	if err == nil {
		v.saveHint(ctx, aliasPath, map[string]string{aliasMetadataKey: result.File.Fingerprint.String()}, aliasLifetime)
		if len(parts) > 1 {
			v.recordRangeHints(ctx, result.File.Fingerprint, resolved)
		}
	}
	return result, err
}

// linkAlias returns core.ErrContentMissing if the alias or its content does not exist.
func (v *Volume) linkAlias(ctx context.Context, target Target, aliasPath core.Path, size int64) (SaveResult, error) {
	alias, err := v.Stat(ctx, aliasPath)
	if errors.Is(err, core.ErrNotFound) {
		err = core.ErrContentMissing
	}
	if err != nil {
		return SaveResult{}, err
	}
	fingerprint, err := core.ParseFingerprint(alias.Attributes.Metadata[aliasMetadataKey])
	if err != nil {
		return SaveResult{}, err
	}
	// An earlier attempt has hashed these bytes. To hash them again could time out each retry.
	if earlier, err := v.Stat(ctx, target.Path); err == nil && earlier.Fingerprint == fingerprint {
		return v.Link(ctx, NewRelink(target, earlier))
	}
	return v.Link(ctx, LinkRequest{Target: target, Fingerprint: fingerprint, Size: size, CanUpload: true})
}
