package volume

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

const renewalInterval = 400 * time.Millisecond

// renewer reads a body and reports its progress to a claim. An upload that ends within one
// renewalInterval reports nothing.
type renewer struct {
	index     *index.Client
	claim     index.Claim
	body      io.Reader
	byteCount atomic.Int64
	isDrained atomic.Bool
	timer     *time.Timer
	cancel    context.CancelFunc
}

// RenewClaim reports the progress of an upload that does not go through Put with a declared hash.
func (v *Volume) RenewClaim(ctx context.Context, fingerprint core.Fingerprint, claimant string, byteCount int64) {
	v.index.RenewClaim(ctx, fingerprint, claimant, byteCount)
}

func (v *Volume) startRenewer(ctx context.Context, claim index.Claim, body io.Reader) *renewer {
	ctx, cancel := context.WithCancel(ctx)
	r := &renewer{index: v.index, claim: claim, body: body, cancel: cancel}
	r.timer = time.AfterFunc(renewalInterval, func() {
		for isRunning := true; isRunning; isRunning = core.Sleep(ctx, renewalInterval) {
			if r.isDrained.Load() {
				// The fsync and the commit have timeouts of their own, and count as progress.
				r.byteCount.Add(index.ClaimProgressBytes)
			}
			r.index.RenewClaim(ctx, claim.Fingerprint, claim.Claimant, r.byteCount.Load())
		}
	})
	return r
}

func (r *renewer) Read(buffer []byte) (int, error) {
	count, err := r.body.Read(buffer)
	r.byteCount.Add(int64(count))
	r.isDrained.Store(err == io.EOF)
	return count, err
}

// stopRenewals ends the renewals. A successful commit has ended the claim already.
func (r *renewer) stopRenewals(ctx context.Context, hasFailed bool) {
	r.timer.Stop()
	r.cancel()
	if hasFailed {
		r.index.AbandonClaim(context.WithoutCancel(ctx), r.claim.Fingerprint, r.claim.Claimant, r.byteCount.Load())
	}
}
