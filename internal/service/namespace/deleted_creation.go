package namespace

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A directory's creation is the lowest of its files', which a delete must not raise. Under a rule that counts directories,
// each shard therefore keeps a row for each one from which it has deleted a file, until that directory has been empty.

//go:generate go tool msgp -file deleted_creation.go -o deleted_creation_gen.go -io=false -tests=false -unexported
//msgp:vartuple deletedCreation

const (
	// deletedCreationTable maps a key within a directory to a deletedCreation.
	deletedCreationTable fsm.Table = 13
	// forgetEpochCount is the number of epochs between two searches for obsolete rows.
	forgetEpochCount = 6
)

// forgetCreationCommand removes a row of deletedCreationTable that still equals the request.
var forgetCreationCommand = fsm.NewCommand[deletedCreation, codec.Empty](shard.Namespace, 74).RequireVersion(core.Version5)

// deletedCreation describes the deleted files of a directory. The zero value describes none.
type deletedCreation struct {
	// Created is the lowest core.File.GetCreated of the files, and LastDelete the time of the last delete.
	Created, LastDelete core.Timestamp
	// DirectoryLength is the length of the directory's path. It is set only in a row.
	DirectoryLength int
}

func (d deletedCreation) merge(other deletedCreation) deletedCreation {
	switch {
	case d.LastDelete == 0:
		return other
	case other.LastDelete == 0:
		return d
	}
	return deletedCreation{min(d.Created, other.Created), max(d.LastDelete, other.LastDelete), other.DirectoryLength}
}

// isObsolete reports whether the directory with the files of remaining has been empty since the last delete.
func (d deletedCreation) isObsolete(remaining core.RetentionItem) bool {
	return d.LastDelete == 0 || remaining.LastWrite == 0 || d.LastDelete < remaining.Created
}

// recordDeletedCreation takes a file that has left the directory of the first directoryLength bytes of its path.
func recordDeletedCreation(tx *fsm.Transaction, file *core.File, directoryLength int) {
	key, descriptor := shard.Key(file.Path), tx.Descriptor()
	directory := key[:min(len(file.Path.GetStripe())+directoryLength, len(key))]
	row := fsm.Row{Table: deletedCreationTable, Key: max(directory, descriptor.Start)}
	if descriptor.IsStriped(row.Key) {
		row.Key = key
	}
	var recorded deletedCreation
	tx.Get(row, &recorded)
	tx.Set(row, new(recorded.merge(deletedCreation{file.GetCreated(), tx.Time(), directoryLength})))
}

// sumDeletedCreations merges the shard's rows in keys.
func sumDeletedCreations(reader *fsm.Reader, keys keyRange) (sum deletedCreation) {
	first, end := fsm.Row{Table: deletedCreationTable, Key: keys.start}, fsm.Row{Table: deletedCreationTable, Key: keys.end}
	for _, value := range reader.ScanUntil(first, end) {
		var recorded deletedCreation
		reader.Decode(value, &recorded)
		sum = sum.merge(recorded)
	}
	return sum
}

func applyForgetCreation(tx *fsm.Transaction, key shard.Key, obsolete *deletedCreation) (codec.Empty, error) {
	var recorded deletedCreation
	if row := (fsm.Row{Table: deletedCreationTable, Key: key}); tx.Get(row, &recorded) && recorded == *obsolete {
		tx.Delete(row)
	}
	return codec.Empty{}, nil
}

type forgetCall = fsm.Call[deletedCreation, codec.Empty]

// forgetCreations is the task that removes the obsolete rows of deletedCreationTable.
func forgetCreations(ctx context.Context, leader *multiraft.Leader) {
	interval := forgetEpochCount * leader.Router().Endpoint().Epochs().Interval()
	multiraft.Queue[forgetCall]{
		Table: deletedCreationTable, IsSerial: true,
		Decode: func(reader *fsm.Reader, row fsm.Row, value []byte) forgetCall {
			call := forgetCall{Header: fsm.Header{Key: row.Key}}
			reader.Decode(value, &call.Request)
			return call
		},
		Process: func(ctx context.Context, calls []forgetCall) {
			leader.LogFailure(ctx, "forget the creations of deleted files", NewClient(leader.Router()).forgetObsolete(ctx, calls))
		},
		FinishPass: func() { core.Sleep(ctx, interval) },
	}.Run(ctx, leader)
}

func (c Client) forgetObsolete(ctx context.Context, calls []forgetCall) error {
	times, err := c.queryTimes(ctx, batching.Map(calls, func(call forgetCall) []keyRange {
		path := core.Path(call.Key).TrimStripe()
		return []keyRange{makePrefixRange(path[:min(call.Request.DirectoryLength, len(path))])}
	}))
	var obsolete []forgetCall
	for index, directory := range times {
		if directory.deleted.isObsolete(directory.remaining) {
			coverage.Mark("creation of deleted files forgotten")
			obsolete = append(obsolete, calls[index])
		}
	}
	forgetCreationCommand.CallBatch(ctx, c.router, obsolete) // The next pass repeats a failed call.
	return err
}
