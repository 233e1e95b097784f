package oci

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/opencontainers/go-digest"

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
	claimRenewalPeriod  = 400 * time.Millisecond
	maxClaimsPerUpload  = 16
	// commitProgressBytes is credited per period to a chunk that waits only for its fsync and commit.
	commitProgressBytes = 1 << 20
)

// getClaimPrefix returns the prefix of the markers of this token, repository and client address.
func (c *call) getClaimPrefix() core.Path {
	host, _, _ := net.SplitHostPort(c.request.RemoteAddr)
	return c.joinPath("claims", c.token.ID+"@"+host, "")
}

// chooseClaimant gives each HEAD its own name, so that clients behind one address wait for each
// other. The containers/image library (skopeo, podman), recognized by versionHeader, repeats its
// HEAD before it uploads. It is named by its connection, or it would wait for its own claim.
func (c *call) chooseClaimant() string {
	if c.request.Header.Get(versionHeader) != "" {
		return c.token.ID + "@" + c.request.RemoteAddr
	}
	return rand.Text()
}

// linkOrClaim leases content that is stored elsewhere in the volume, after waiting for an upload of
// it in progress. Otherwise it takes the claim and returns errBlobUnknown.
func (c *call) linkOrClaim(ctx context.Context, blobDigest digest.Digest) (core.File, error) {
	errMiss := fmt.Errorf("%w: %s in repository %s", errBlobUnknown, blobDigest, c.name)
	fingerprint, err := c.resolveFingerprint(ctx, blobDigest)
	if errors.Is(err, core.ErrNotFound) {
		return core.File{}, errMiss
	} else if err != nil {
		return core.File{}, err
	}
	claimant := c.chooseClaimant()
	result, err := c.volume.Link(ctx, volume.LinkRequest{
		Target:      c.newLeaseTarget(blobDigest, unlessTombstone),
		Fingerprint: fingerprint,
		Size:        core.UnknownSize,
		Claimant:    claimant,
		IsReentrant: true,
		MaxWait:     maxClaimWait,
	})
	if errors.Is(err, core.ErrPrecondition) {
		return c.findBlob(ctx, blobDigest)
	} else if !errors.Is(err, core.ErrContentMissing) {
		return result.File, err
	}
	_, err = c.putMarker(ctx, volume.Target{Path: c.getClaimPrefix() + core.Path(fingerprint.String()), Attributes: core.Attributes{
		Metadata: map[string]string{keyClaimant: claimant},
		Expires:  computeExpiry(claimMarkerLifetime),
	}})
	if err != nil {
		return core.File{}, err
	}
	return core.File{}, errMiss
}

// listRecentClaims maps the fingerprints of this client's newest markers to their claimants.
func (c *call) listRecentClaims(ctx context.Context) (map[string]string, error) {
	if !c.token.HasGrant(auth.Link) {
		return nil, nil
	}
	listing, err := c.volume.List(ctx, core.ListRequest{Prefix: c.getClaimPrefix()})
	slices.SortFunc(listing.Files, func(a, b core.File) int { return cmp.Compare(b.Attributes.Expires, a.Attributes.Expires) })
	claims := map[string]string{}
	for _, marker := range listing.Files {
		if len(claims) == maxClaimsPerUpload || marker.Attributes.Expires < computeExpiry(0) {
			break
		}
		claims[path.Base(string(marker.Path))] = marker.Attributes.Metadata[keyClaimant]
	}
	return claims, err
}

// progressReader lets other goroutines observe how much of a body was read.
type progressReader struct {
	body      io.Reader
	byteCount atomic.Int64
	isDrained atomic.Bool
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	count, err := r.body.Read(buffer)
	r.byteCount.Add(int64(count))
	r.isDrained.Store(err == io.EOF)
	return count, err
}

// putRenewingClaims saves request.Body and meanwhile reports the upload's progress to its claims.
func (u *upload) putRenewingClaims(ctx context.Context, request volume.PutRequest) (volume.SaveResult, error) {
	progress := &progressReader{body: request.Body}
	request.Body = progress

	var renewals sync.WaitGroup
	defer renewals.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for encoded, claimant := range u.claims {
		fingerprint, err := core.ParseFingerprint(encoded)
		if err != nil {
			return volume.SaveResult{}, err
		}
		renewals.Go(func() {
			offset := u.size
			// A later chunk renews at once, because each may be shorter than the period.
			for isDue := u.size > 0; isDue || core.Sleep(ctx, claimRenewalPeriod); isDue = false {
				if progress.isDrained.Load() {
					offset += commitProgressBytes
				}
				u.volume.RenewClaim(ctx, fingerprint, claimant, offset+progress.byteCount.Load())
			}
		})
	}
	return u.volume.Put(ctx, request)
}
