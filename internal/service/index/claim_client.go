package index

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Claim asks who should upload some content.
type Claim struct {
	Fingerprint core.Fingerprint
	// Claimant names the caller. If it is empty, the caller neither waits nor takes the claim.
	Claimant string
	// HasBody means that the caller uploads at once, and takes over an unused claim of its name.
	HasBody bool
	// IsReentrant means that no other caller uses this name, so it never waits for its own claim.
	IsReentrant bool
	// MaxWait, if nonzero, ends the wait for another holder.
	MaxWait time.Duration
	// IsSmall means that the content has less than ClaimProgressBytes.
	IsSmall bool
	// IsStaged means that the local node has the whole body. The claim then ends if this node is silent.
	IsStaged bool
	// OperationKey, if not empty, is shared by all attempts of one save.
	OperationKey string
}

// FindOrClaim returns the entry of the content, as soon as it exists, or nil when the caller should
// upload. The answer may be stale: only a link with its LinkEpoch proves that the content is stored.
func (c *Client) FindOrClaim(ctx context.Context, claim Claim) (*Entry, error) {
	header := shard.Header{Key: EncodeKey(claim.Fingerprint)}
	request := &claimRequest{
		Claimant: claim.Claimant, HasBody: claim.HasBody, IsReentrant: claim.IsReentrant,
		IsSmall: claim.IsSmall, OperationKey: claim.OperationKey, CallID: rand.Uint64() | 1,
	}
	if claim.IsStaged {
		request.StagedOn = c.router.Endpoint().Self()
	}
	response, err := claimQuery.Call(ctx, c.router, header, request)
	request.ShouldWait = true
	for start := time.Now(); err == nil && response == (claimResponse{}) && claim.Claimant != ""; {
		if claim.MaxWait > 0 && time.Since(start) >= claim.MaxWait {
			break
		}
		if err := admission.YieldSlot(ctx); err != nil {
			return nil, err
		}
		response, err = c.pollClaim(ctx, header, request)
	}
	return response.Entry, err
}

// pollClaim lets the node's waiters for one content share one query. A grant goes to the waiter
// that sent it.
func (c *Client) pollClaim(ctx context.Context, header shard.Header, request *claimRequest) (claimResponse, error) {
	isGranted := false
	shared, err, _ := c.claimPolls.Do(string(header.Key), func() (any, error) {
		response, err := claimQuery.Call(ctx, c.router, header, request)
		if isGranted = response.IsGranted; ctx.Err() != nil {
			err = nil // the other waiters continue
		}
		return response.Entry, err
	})
	if ctx.Err() != nil {
		err = fmt.Errorf("%w: wait for another upload: %w", core.ErrUnavailable, ctx.Err())
	}
	return claimResponse{Entry: shared.(*Entry), IsGranted: isGranted}, err
}

// RenewClaim reports that claimant has uploaded byteCount bytes. A failure only shortens the claim.
func (c *Client) RenewClaim(ctx context.Context, fingerprint core.Fingerprint, claimant string, byteCount int64) {
	c.sendRenewal(ctx, fingerprint, &renewRequest{Claimant: claimant, ByteCount: byteCount})
}

// AbandonClaim promotes a waiter without waiting for the claim to time out.
func (c *Client) AbandonClaim(ctx context.Context, fingerprint core.Fingerprint, claimant string, byteCount int64) {
	c.sendRenewal(ctx, fingerprint, &renewRequest{Claimant: claimant, ByteCount: byteCount, IsAbandoned: true})
}

func (c *Client) sendRenewal(ctx context.Context, fingerprint core.Fingerprint, request *renewRequest) {
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	_, _ = renewQuery.Call(ctx, c.router, shard.Header{Key: EncodeKey(fingerprint)}, request)
}
