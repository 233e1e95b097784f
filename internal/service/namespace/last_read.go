package namespace

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// RecordReads sets core.File.LastRead of each of paths to the present. An absent path gets core.ErrNotFound.
func (c Client) RecordReads(ctx context.Context, paths []core.Path) []error {
	calls := make([]fsm.Call[codec.Empty, codec.Empty], len(paths))
	for index, path := range paths {
		calls[index].Key = shard.Key(path)
	}
	recordReadCommand.CallBatch(ctx, c.router, calls)
	return fsm.ListErrors(calls)
}

func applyRecordRead(tx *fsm.Transaction, key shard.Key, _ *codec.Empty) (codec.Empty, error) {
	var file core.File
	row := fsm.Row{Table: linkTable, Key: key}
	if !tx.Get(row, &file) {
		return codec.Empty{}, newNotFoundError(key)
	}
	file.LastRead = max(file.LastRead, tx.Time())
	tx.Set(row, &file)
	return codec.Empty{}, nil
}
