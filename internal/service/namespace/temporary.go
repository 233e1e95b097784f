package namespace

import (
	"cmp"
	"context"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const markBatchSize = 256

// isTemporary returns the value that core.File.IsTemporary must have.
func isTemporary(path core.Path, attributes *core.Attributes) bool {
	return path.IsHidden() && attributes.Expires != 0
}

// needsTemporaryMark reports whether file is a temporary link that disk format 1 wrote, and counted.
func needsTemporaryMark(file *core.File) bool {
	return !file.IsTemporary && isTemporary(file.Path, &file.Attributes)
}

// markTemporaryLinks is the task that takes the temporary links of disk format 1 out of the counters.
// It ends after one pass over the shard's hidden links.
func markTemporaryLinks(ctx context.Context, leader *multiraft.Leader) {
	for start := shard.Key(core.HiddenPrefix); start != ""; {
		next, err := markTemporaryBatch(ctx, leader, start)
		leader.LogFailure(ctx, "mark temporary links", err)
		if err == nil {
			start = next
		} else if !core.Sleep(ctx, time.Second) {
			return
		}
	}
}

// markTemporaryBatch returns the start of the next batch, or the empty key at the end of the shard.
func markTemporaryBatch(ctx context.Context, leader *multiraft.Leader, start shard.Key) (next shard.Key, err error) {
	var calls []fsm.Call[codec.Empty, codec.Empty]
	err = leader.Read(func(reader *fsm.Reader) {
		for row, value := range reader.Scan(fsm.Row{Table: linkTable, Key: start}) {
			if len(calls) == markBatchSize {
				next = row.Key
				return
			}
			if file := decodeLink(reader, row.Key, value); needsTemporaryMark(&file) {
				calls = append(calls, fsm.Call[codec.Empty, codec.Empty]{Header: fsm.Header{Key: row.Key}})
			}
		}
	})
	markTemporaryCommand.CallBatch(ctx, leader.Router(), calls)
	return next, cmp.Or(err, cmp.Or(fsm.ListErrors(calls)...))
}

func applyMarkTemporary(tx *fsm.Transaction, key shard.Key, _ *codec.Empty) (codec.Empty, error) {
	if file := getLink(&tx.Reader, key); file != nil && needsTemporaryMark(file) {
		tx.Counters().Bytes -= file.Size
		file.Path, file.IsTemporary = "", true
		tx.Set(fsm.Row{Table: linkTable, Key: key}, file)
	}
	return codec.Empty{}, nil
}
