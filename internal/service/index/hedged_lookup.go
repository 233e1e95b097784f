package index

import (
	"context"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const nearLeaderDelay = time.Millisecond

// followerLookupQuery is lookupQuery on any prefix of the log. Its LinkEpoch is that which the leader gave at the end of
// that prefix, so a hit is as safe as one from a cache. A miss says nothing.
var followerLookupQuery = fsm.NewQuery[codec.Empty, Entry](shard.Index, 61).AskFollower().RequireVersion(core.Version5)

// hedgedLookup passes on the first answer to each claim.
type hedgedLookup struct {
	deliver func(indexes []int, answers []ClaimAnswer)

	mu           sync.Mutex
	isDelivered  []bool
	pendingCount int
}

// RequestClaimsHedged is RequestClaims that also takes the hits of a follower, for the claims with AcceptsFollower, if the
// leader is late. It passes each answer to deliver once, with the index of its claim. The calls of deliver do not
// overlap, and precede the return.
func (c *Client) RequestClaimsHedged(
	ctx context.Context, claims []Claim, deliver func(indexes []int, answers []ClaimAnswer),
) {
	if len(claims) == 0 {
		return
	}
	lookup := &hedgedLookup{deliver: deliver, isDelivered: make([]bool, len(claims)), pendingCount: len(claims)}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(c.computeFollowerDelay(), func() {
		hits := c.findFollowerHits(ctx, claims)
		if lookup.deliverAnswers(hits, func(index int) bool { return hits[index].Entry != nil }) {
			cancel()
		}
	})
	defer timer.Stop()
	lookup.deliverAnswers(c.RequestClaims(ctx, claims), func(int) bool { return true })
}

// computeFollowerDelay gives a leader in the local site the time to answer, but none in a distant one.
func (c *Client) computeFollowerDelay() time.Duration {
	silence := c.router.Endpoint().Silence()
	if silence.HasDistantSites() {
		return nearLeaderDelay + silence.GetExcessDelay()
	}
	return silence.GetSuspicionDelay()
}

// findFollowerHits returns an empty answer for each other claim.
func (c *Client) findFollowerHits(ctx context.Context, claims []Claim) []ClaimAnswer {
	var calls []entryCall
	var indexes []int
	for index, claim := range claims {
		if claim.AcceptsFollower {
			calls, indexes = append(calls, entryCall{Header: fsm.Header{Key: EncodeKey(claim.Fingerprint)}}), append(indexes, index)
		}
	}
	followerLookupQuery.CallBatch(ctx, c.router, calls)
	answers := make([]ClaimAnswer, len(claims))
	for callIndex, index := range indexes {
		if call := &calls[callIndex]; call.Err == nil {
			coverage.Mark("follower answered a late lookup")
			answers[index].Entry = &call.Response
		}
	}
	return answers
}

// deliverAnswers reports whether all claims have their answers.
func (l *hedgedLookup) deliverAnswers(answers []ClaimAnswer, isFinal func(index int) bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	indexes, delivered := make([]int, 0, l.pendingCount), make([]ClaimAnswer, 0, l.pendingCount)
	for index, answer := range answers {
		if !l.isDelivered[index] && isFinal(index) {
			l.isDelivered[index], indexes, delivered = true, append(indexes, index), append(delivered, answer)
		}
	}
	if l.pendingCount -= len(indexes); len(indexes) > 0 {
		l.deliver(indexes, delivered)
	}
	return l.pendingCount == 0
}
