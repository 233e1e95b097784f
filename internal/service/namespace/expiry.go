package namespace

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func makeExpiryRow(file *core.File) shard.Row {
	return shard.Row{
		Table: expiryTable, Partition: uint64(max(file.Attributes.Expires, 0) / expiryPeriod),
		Key: shard.Key(file.Path),
	}
}

// expireLinks is the task that deletes links after Attributes.Expires, unless they were overwritten.
func expireLinks(ctx context.Context, leader *shard.Leader) {
	shard.Queue[UnlinkCall]{
		Table:       expiryTable,
		GetDueBound: func(ctx context.Context) uint64 { return getCurrentPeriod(ctx, leader) },
		Decode: func(reader *shard.Reader, row shard.Row, value []byte) UnlinkCall {
			call := UnlinkCall{Header: shard.Header{Key: row.Key}}
			reader.Decode(value, &call.Request.Ref)
			return call
		},
		Process: func(ctx context.Context, calls []UnlinkCall) { unlinkCommand.CallBatch(ctx, leader.Router(), calls) },
	}.Run(ctx, leader)
}

// getCurrentPeriod returns zero after an error, so that nothing is due.
func getCurrentPeriod(ctx context.Context, leader *shard.Leader) uint64 {
	now, _ := leader.ReadQuorumTime(ctx)
	return uint64(now / expiryPeriod)
}
