package index

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// LookupLocally is LookupEach in the replicas of this node, however old they are. Without a replica that can answer, the
// error is core.ErrUnavailable.
func (c *Client) LookupLocally(ctx context.Context, fingerprints []core.Fingerprint) []Answer {
	calls := batching.Map(fingerprints, func(fingerprint core.Fingerprint) *routing.Call {
		return followerLookupQuery.EncodeCall(fsm.Header{Key: EncodeKey(fingerprint)}, &codec.Empty{})
	})
	c.router.ExecuteLocally(ctx, shard.Index, calls)
	answers := make([]Answer, len(calls))
	for index, call := range calls {
		answers[index].Err = call.DecodeResult(&answers[index].Entry)
	}
	return answers
}
