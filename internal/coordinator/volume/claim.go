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

// claimHandle is the holder's side of a claim. It reports the bytes that are read through it as progress.
type claimHandle struct {
	index     *index.Client
	claim     index.Claim
	body      io.Reader
	byteCount atomic.Int64
	isDrained atomic.Bool
}

func (v *Volume) newClaimHandle(claim index.Claim) *claimHandle {
	return &claimHandle{index: v.index, claim: claim}
}

// startRenewals puts h in front of *body, whose first byte is at offset in the upload. An upload that ends
// within one renewalInterval reports nothing. A later chunk reports at once, since each may be that short.
func (h *claimHandle) startRenewals(ctx context.Context, body *io.Reader, offset int64) (stopRenewals func()) {
	h.body, *body = *body, h
	h.byteCount.Store(offset)
	firstDelay := renewalInterval
	if offset > 0 {
		firstDelay = 0
	}
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(firstDelay, func() {
		for isRunning := true; isRunning; isRunning = core.Sleep(ctx, renewalInterval) {
			if h.isDrained.Load() {
				// The fsync and the commit have timeouts of their own, and count as progress.
				h.byteCount.Add(index.ClaimProgressBytes)
			}
			h.index.RenewClaim(ctx, h.claim.Fingerprint, h.claim.Claimant, h.byteCount.Load())
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

func (h *claimHandle) Read(buffer []byte) (int, error) {
	count, err := h.body.Read(buffer)
	h.byteCount.Add(int64(count))
	h.isDrained.Store(err == io.EOF)
	return count, err
}

// abandonClaim passes the claim to a waiter, also if ctx has ended. A Commit ends a claim by itself.
func (h *claimHandle) abandonClaim(ctx context.Context) {
	h.index.AbandonClaims(context.WithoutCancel(ctx), []index.Claim{h.claim}, h.byteCount.Load())
}

// CountClaimWaiters returns the number of saves that wait for another upload of their content.
func (v *Volume) CountClaimWaiters() int64 { return v.index.CountWaiters() }
