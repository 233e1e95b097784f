package index

import (
	"context"
	"iter"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// ListRefs yields the refs of one content that have an ID above after, in order. An error is the last item.
func (c *Client) ListRefs(ctx context.Context, fingerprint core.Fingerprint, after core.RefID) iter.Seq2[Ref, error] {
	return func(yield func(Ref, error) bool) {
		start := shard.Row{Table: refTable, Key: EncodeKey(fingerprint), ID: after}
		for records, err := range shard.ScanKey[refValue](ctx, c.router, shard.Index, start) {
			if err != nil {
				yield(Ref{}, err)
				return
			}
			for _, record := range records {
				if !yield(newRef(record.Row, record.Value), nil) {
					return
				}
			}
		}
	}
}
