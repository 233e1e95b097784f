package index

import (
	"context"
	"iter"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/refsum"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// RefScanner reads all refs.
var RefScanner = refsum.NewScanner(shard.Index, 71)

// ListRefs yields the refs of one content that have an ID above after, in order. An error is the last item.
func (c *Client) ListRefs(ctx context.Context, fingerprint core.Fingerprint, after core.RefID) iter.Seq2[Ref, error] {
	return func(yield func(Ref, error) bool) {
		start := fsm.Row{Table: refTable, Key: EncodeKey(fingerprint), ID: after}
		for records, err := range fsm.ScanKey[refValue](ctx, c.router, shard.Index, start) {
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

// scanRefs is the refsum.Source of RefScanner.
func scanRefs(reader *fsm.Reader, first refsum.Position) iter.Seq2[refsum.Position, refsum.Ref] {
	return func(yield func(refsum.Position, refsum.Ref) bool) {
		var value refValue
		for row, data := range reader.Scan(fsm.Row{Table: refTable, Key: first.Key, ID: first.ID}) {
			reader.Decode(data, &value)
			if !yield(refsum.Position{Key: row.Key, ID: row.ID}, refsum.Ref(newRef(row, value))) {
				return
			}
		}
	}
}
