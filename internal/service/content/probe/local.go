package probe

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// VerifyLocalBlob reports whether this node has the small blob of key, and has hashed it within verificationPollTimeout.
func (p *Prober) VerifyLocalBlob(ctx context.Context, key blob.Key) bool {
	response, err := p.serveProbe(ctx, &probeRequest{Keys: []blob.Key{key}, VerifiesBytes: true})
	return err == nil && response.Presence[0] == core.Present && len(response.Unverified) == 0
}
