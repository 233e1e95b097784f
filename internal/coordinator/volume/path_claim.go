package volume

import (
	"context"
	"crypto/sha256"
	"io"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// pathClaimPrefix separates the claim to upload to a path from the claims on contents.
const pathClaimPrefix = core.HiddenPrefix + "upload/"

// ClaimPath waits while another caller makes progress with an upload to path, and then reports the reads of *body as the
// progress of this one, until release. It suits a path that determines its content. Unlike the claim on that content, it
// reveals nothing about other paths. The claim only saves bytes, so the error is that of ctx.
func (v *Volume) ClaimPath(ctx context.Context, path core.Path, body *io.Reader) (release func(), _ error) {
	handle := v.newClaimHandle(index.Claim{
		Fingerprint: sha256.Sum256([]byte(pathClaimPrefix + path)), Claimant: core.NewID[core.RefID]().String(), HasBody: true,
	})
	if _, err := v.index.FindOrClaim(ctx, handle.claim); err != nil {
		return func() {}, ctx.Err()
	}
	stopRenewals := handle.startRenewals(context.WithoutCancel(ctx), body, 0) // The save may outlast its request.
	return func() {
		stopRenewals()
		go handle.abandonClaim(ctx) // No entry ever ends this claim.
	}, nil
}
