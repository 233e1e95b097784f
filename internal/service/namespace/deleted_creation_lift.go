package namespace

import (
	"context"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// The leader lifts each queued row of deletedCreationTable to the deepest directory of its path that still has files. The
// table therefore has about one row for each existing directory that has lost a file.

// liftEpochCount is the number of epochs between two passes over liftQueueTable.
const liftEpochCount = 6

var liftCommand = fsm.NewCommand[liftRequest, codec.Empty](shard.Namespace, 74).RequireVersion(core.Version5)

type liftCall = fsm.Call[liftRequest, codec.Empty]

func applyLift(tx *fsm.Transaction, key shard.Key, request *liftRequest) (codec.Empty, error) {
	var lifted deletedCreation
	length := request.Expected.DirectoryLength
	row := fsm.Row{Table: deletedCreationTable, Key: key, ID: makeDirectoryRow(&tx.Reader, 0, key, length).ID}
	if !tx.Get(row, &lifted) || !slices.Equal(lifted.Lifetimes, request.Expected.Lifetimes) {
		return codec.Empty{}, nil
	}
	removeDeletedCreation(tx, row)
	for length > request.DirectoryLength {
		length = findParentLength(key, length-1)
		var passed deletedCreation
		row := makeDirectoryRow(&tx.Reader, deletedCreationTable, key, length)
		// A later delete may have followed the observation that this directory is empty.
		if length > request.DirectoryLength && tx.Get(row, &passed) && passed.getLastDelete() <= lifted.getLastDelete() {
			lifted.addLifetimes(passed.Lifetimes)
			removeDeletedCreation(tx, row)
		}
	}
	if lifted.DirectoryLength = length; length > 0 {
		addDeletedCreation(tx, key, lifted, request.StaysQueued)
	}
	return codec.Empty{}, nil
}

func removeDeletedCreation(tx *fsm.Transaction, row fsm.Row) {
	tx.Delete(row)
	row.Table = liftQueueTable
	tx.Delete(row)
}

// liftCreations is the task that processes liftQueueTable.
func liftCreations(ctx context.Context, leader *multiraft.Leader) {
	interval := liftEpochCount * leader.Router().Endpoint().Epochs().Interval()
	core.Sleep(ctx, interval)
	multiraft.Queue[*liftCall]{
		Table: liftQueueTable, IsSerial: true,
		Decode: func(reader *fsm.Reader, row fsm.Row, _ []byte) *liftCall {
			call := &liftCall{Header: fsm.Header{Key: row.Key}}
			row.Table = deletedCreationTable
			reader.Get(row, &call.Request.Expected)
			call.Request.DirectoryLength = call.Request.Expected.DirectoryLength
			return call
		},
		Process: func(ctx context.Context, calls []*liftCall) {
			leader.LogFailure(ctx, "lift the creations of deleted files", liftRows(ctx, leader, calls))
		},
		FinishPass: func() { core.Sleep(ctx, interval) },
	}.Run(ctx, leader)
}

func liftRows(ctx context.Context, leader *multiraft.Leader, calls []*liftCall) error {
	for climbing := slices.Clone(calls); len(climbing) > 0; {
		err := leader.Read(func(reader *fsm.Reader) {
			climbing = slices.DeleteFunc(climbing, func(call *liftCall) bool { return climbWithinShard(reader, call) })
		})
		if err != nil {
			return err
		}
		directories := batching.Map(climbing, func(call *liftCall) core.Path {
			return getStoredDirectory(call.Key, call.Request.DirectoryLength).TrimStripe()
		})
		isEmpty, err := findEmptyDirectories(ctx, directories, NewClient(leader.Router()).queryHistories)
		if err != nil {
			return err
		}
		for index, call := range climbing {
			if call.Request.StaysQueued = !isEmpty[directories[index]]; !call.Request.StaysQueued {
				call.Request.DirectoryLength = findParentLength(call.Key, call.Request.DirectoryLength-1)
			}
		}
		climbing = slices.DeleteFunc(climbing, func(call *liftCall) bool { return call.Request.StaysQueued })
	}
	var changes []liftCall
	for _, call := range calls {
		isLifted := call.Request.DirectoryLength < call.Request.Expected.DirectoryLength
		if isLifted {
			coverage.Mark("creation of deleted files lifted")
		}
		if isLifted || !call.Request.StaysQueued {
			changes = append(changes, *call)
		}
	}
	liftCommand.CallBatch(ctx, leader.Router(), changes) // The next pass repeats a failed call.
	return nil
}

// findEmptyDirectories returns those of directories that had no file at some instant of the call. One query cannot show that,
// because a save in a shard that has answered can precede a delete in one that has not. A second finds that file or its delete.
func findEmptyDirectories(
	ctx context.Context, directories []core.Path, queryHistories func(context.Context, []core.Path) ([]directoryHistory, error),
) (map[core.Path]bool, error) {
	histories, err := queryHistories(ctx, directories)
	if err != nil {
		return nil, err
	}
	var candidates []core.Path
	var lastDeletes []core.Timestamp
	for index, history := range histories {
		if !history.hasLinks {
			candidates, lastDeletes = append(candidates, directories[index]), append(lastDeletes, history.deleted.getLastDelete())
		}
	}
	if histories, err = queryHistories(ctx, candidates); err != nil {
		return nil, err
	}
	isEmpty := map[core.Path]bool{}
	for index, history := range histories {
		isEmpty[candidates[index]] = !history.hasLinks && history.deleted.getLastDelete() <= lastDeletes[index]
	}
	return isEmpty, nil
}

// climbWithinShard shortens the DirectoryLength of call while that directory is empty. It returns false at one that has no
// link in this shard, and may have some in another.
func climbWithinShard(reader *fsm.Reader, call *liftCall) (isFinal bool) {
	descriptor := reader.Descriptor()
	for length := &call.Request.DirectoryLength; *length > 0; *length = findParentLength(call.Key, *length-1) {
		directory := getStoredDirectory(call.Key, *length)
		keys := makePrefixRange(directory)
		if hasLinks(reader, keys) {
			call.Request.StaysQueued = makeDirectoryRow(reader, liftQueueTable, call.Key, *length).Key != keys.start
			return true
		}
		if directory.GetStripe() != "" || keys.start < descriptor.Start || keys.end > getShardEnd(reader) ||
			len(shard.ClipRanges(descriptor.StripedRanges, keys.start, keys.end)) > 0 {
			return false
		}
	}
	return true
}
