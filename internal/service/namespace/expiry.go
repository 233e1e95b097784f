package namespace

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

func makeExpiryRow(file *core.File) fsm.Row {
	return fsm.Row{
		Table: expiryTable, Partition: uint64(max(file.Attributes.Expires, 0) / expiryPeriod),
		Key: shard.Key(file.Path),
	}
}

// expireLinks is the task that deletes links after Attributes.Expires, unless they were overwritten.
func expireLinks(ctx context.Context, leader *multiraft.Leader) {
	multiraft.Queue[UnlinkCall]{
		Table:       expiryTable,
		GetDueBound: func(ctx context.Context) uint64 { return getCurrentPeriod(ctx, leader) },
		Decode: func(reader *fsm.Reader, row fsm.Row, value []byte) UnlinkCall {
			call := UnlinkCall{Header: fsm.Header{Key: row.Key}}
			reader.Decode(value, &call.Request.Ref)
			return call
		},
		Process: func(ctx context.Context, calls []UnlinkCall) { unlinkCommand.CallBatch(ctx, leader.Router(), calls) },
	}.Run(ctx, leader)
}

// getCurrentPeriod returns zero after an error, so that nothing is due.
func getCurrentPeriod(ctx context.Context, leader *multiraft.Leader) uint64 {
	now, _ := leader.ReadQuorumTime(ctx)
	return uint64(now / expiryPeriod)
}
