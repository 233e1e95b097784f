package registry

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"path"
	"slices"
	"time"

	"github.com/opencontainers/go-digest"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// An upload names its digest only at the end. So a HEAD that takes a claim leaves a marker, and an
// upload that the same client starts soon after, on any node, renews that claim while it receives
// bytes. A wrong association costs only time.
const (
	// maxClaimWait bounds the wait of a HEAD, to stay below a client's response timeout.
	maxClaimWait = 25 * time.Second
	// claimMarkerLifetime is the longest delay between a HEAD and an upload that renews its claim.
	claimMarkerLifetime = 10 * time.Second
	maxClaimsPerUpload  = 16
)

// getClaimPrefix returns the prefix of the markers of this token, repository and client address.
func (c *Call) getClaimPrefix() core.Path {
	host, _, _ := net.SplitHostPort(c.client.Address)
	return c.joinPath("claims", c.token.ID+"@"+host, "")
}

// chooseClaimant gives each HEAD its own name, so that clients behind one address wait for each
// other. The containers/image library (skopeo, podman) repeats its
// HEAD before it uploads. It is named by its connection, or it would wait for its own claim.
func (c *Call) chooseClaimant() string {
	if c.client.RepeatsCheck {
		return c.token.ID + "@" + c.client.Address
	}
	return rand.Text()
}

// linkOrClaim leases content that is stored elsewhere in the volume, after waiting for an upload of
// it in progress. Otherwise it takes the claim and returns errBlobUnknown.
func (c *Call) linkOrClaim(ctx context.Context, blobDigest digest.Digest) (core.File, error) {
	errMiss := fmt.Errorf("%w: %s in repository %s", errBlobUnknown, blobDigest, c.name)
	fingerprint, err := c.resolveFingerprint(ctx, blobDigest)
	if errors.Is(err, core.ErrNotFound) {
		return core.File{}, errMiss
	} else if err != nil {
		return core.File{}, err
	}
	claimant := c.chooseClaimant()
	result, err := c.volume.Link(ctx, volume.LinkRequest{
		Target:      c.newLeaseTarget(blobDigest, core.Precondition{MustNotExist: true}),
		Fingerprint: fingerprint,
		Size:        core.UnknownSize,
		Claimant:    claimant,
		IsReentrant: true,
		MaxWait:     maxClaimWait,

		MaxVerificationWait: c.getVerificationTimeout(),
	})
	if errors.Is(err, core.ErrPrecondition) {
		return c.findBlob(ctx, blobDigest)
	} else if !errors.Is(err, core.ErrContentMissing) {
		return result.File, err
	}
	_, err = access.SaveMarker(ctx, c.volume, volume.Target{
		Path:       c.getClaimPrefix() + core.Path(fingerprint.String()),
		Attributes: core.Attributes{Metadata: map[string]string{keyClaimant: claimant}},
		Lifetime:   claimMarkerLifetime,
	})
	if err != nil {
		return core.File{}, err
	}
	return core.File{}, errMiss
}

// listRecentClaims maps the fingerprints of this client's newest markers to their claimants.
func (c *Call) listRecentClaims(ctx context.Context) (map[string]string, error) {
	if !c.hasGrant(auth.Link) {
		return nil, nil
	}
	listing, err := c.volume.List(ctx, core.ListRequest{Prefix: c.getClaimPrefix()})
	slices.SortFunc(listing.Files, func(a, b core.File) int {
		return cmp.Compare(b.Attributes.Expires, a.Attributes.Expires)
	})
	claims := map[string]string{}
	for _, marker := range listing.Files {
		// An outdated marker can be the first, if a fast clock has dated it.
		if len(claims) < maxClaimsPerUpload && marker.MeasureAge(marker.Modified) <= claimMarkerLifetime {
			claims[path.Base(string(marker.Path))] = marker.Attributes.Metadata[keyClaimant]
		}
	}
	return claims, err
}
