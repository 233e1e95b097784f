package index

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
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
	// HasRival means that an offer, which takes no claim, has sealed the content. It counts as the first holder.
	HasRival bool
	// AcceptsFollower lets RequestClaimsHedged answer with the hit of a follower.
	AcceptsFollower bool
}

// ClaimAnswer has an Entry if the content is stored. That may be stale: only a link with its LinkEpoch proves it.
// Without an Entry, an Err or IsHeld, the caller should upload.
type ClaimAnswer struct {
	Entry *Entry
	// IsHeld means that another claimant uploads the content, for which AwaitClaim waits.
	IsHeld bool
	// HasTimedOut means that Claim.MaxWait has passed, and another claimant still holds the claim.
	HasTimedOut bool
	// HasBacklog means that the leader is far behind with its conversions.
	HasBacklog bool
	Err        error

	callID     uint64
	receivedAt time.Time
}

// FindOrClaim returns the entry of the content, as soon as it exists, or nil when the caller should upload.
func (c *Client) FindOrClaim(ctx context.Context, claim Claim) (*Entry, error) {
	answer := c.AwaitClaim(ctx, claim, c.RequestClaims(ctx, []Claim{claim})[0])
	return answer.Entry, answer.Err
}

// RequestClaims looks up the contents of claims with one request for each shard, and takes the claims that are free.
// It never waits for a holder.
func (c *Client) RequestClaims(ctx context.Context, claims []Claim) []ClaimAnswer {
	calls := make([]fsm.Call[claimRequest, claimResponse], len(claims))
	for index := range claims {
		calls[index].Key = EncodeKey(claims[index].Fingerprint)
		calls[index].Request = c.buildClaimRequest(&claims[index], rand.Uint64()|1)
	}
	claimQuery.CallBatch(ctx, c.router, calls)
	answers, now := make([]ClaimAnswer, len(calls)), time.Now()
	for index := range calls {
		call := &calls[index]
		answers[index] = ClaimAnswer{
			Entry: call.Response.Entry, Err: call.Err, callID: call.Request.CallID, receivedAt: now,
			HasBacklog: call.Response.HasBacklog,
		}
		answers[index].IsHeld = call.Err == nil && call.Response == claimResponse{} && call.Request.Claimant != ""
	}
	return answers
}

func (c *Client) buildClaimRequest(claim *Claim, callID uint64) claimRequest {
	request := claimRequest{
		Claimant: claim.Claimant, HasBody: claim.HasBody, IsReentrant: claim.IsReentrant,
		IsSmall: claim.IsSmall, OperationKey: claim.OperationKey, CallID: callID, HasRival: claim.HasRival,
	}
	if claim.IsStaged {
		request.StagedOn = c.router.Endpoint().Self()
	}
	return request
}

// AwaitClaim continues from the first answer to claim, and returns one without IsHeld.
func (c *Client) AwaitClaim(ctx context.Context, claim Claim, answer ClaimAnswer) ClaimAnswer {
	c.waiterCount.Add(1)
	defer c.waiterCount.Add(-1)
	header, request := fsm.Header{Key: EncodeKey(claim.Fingerprint)}, c.buildClaimRequest(&claim, answer.callID)
	for answer.IsHeld {
		// A late waiter of a batch still asks once, because the holder has probably finished.
		request.ShouldWait = claim.MaxWait == 0 || time.Since(answer.receivedAt) < claim.MaxWait
		if err := admission.YieldSlot(ctx); err != nil {
			return ClaimAnswer{Err: err}
		}
		var response claimResponse
		if request.ShouldWait {
			response, answer.Err = c.pollClaim(ctx, header, &request)
		} else {
			response, answer.Err = claimQuery.Call(ctx, c.router, header, &request)
		}
		answer.Entry = response.Entry
		isHeld := answer.Err == nil && response == claimResponse{}
		answer.IsHeld, answer.HasTimedOut = isHeld && request.ShouldWait, isHeld && !request.ShouldWait
	}
	return answer
}

// CountWaiters returns the number of callers that wait for the claim of another.
func (c *Client) CountWaiters() int64 { return c.waiterCount.Load() }

// pollClaim lets the node's waiters for one content share one query. A grant goes to the waiter
// that sent it.
func (c *Client) pollClaim(ctx context.Context, header fsm.Header, request *claimRequest) (claimResponse, error) {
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
	c.sendRenewals(ctx, []Claim{{Fingerprint: fingerprint, Claimant: claimant}}, renewRequest{ByteCount: byteCount})
}

// AbandonClaims promotes a waiter for each of claims, whose holders have uploaded byteCount bytes, without a timeout.
func (c *Client) AbandonClaims(ctx context.Context, claims []Claim, byteCount int64) {
	c.sendRenewals(ctx, claims, renewRequest{ByteCount: byteCount, IsAbandoned: true})
}

func (c *Client) sendRenewals(ctx context.Context, claims []Claim, request renewRequest) {
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	calls := make([]fsm.Call[renewRequest, codec.Empty], len(claims))
	for index, claim := range claims {
		request.Claimant = claim.Claimant
		calls[index].Key, calls[index].Request = EncodeKey(claim.Fingerprint), request
	}
	renewQuery.CallBatch(ctx, c.router, calls)
}
