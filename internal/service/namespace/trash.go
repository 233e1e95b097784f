package namespace

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A trashed link is a link in another table. It keeps its path and its ref, so the index never learns of the
// move, and its rows follow the path through splits and merges. Only the purge queues the release. A link never
// moves back: a restore is a new save.

// TrashCursor is a position in a listing of the trash. The zero value is its start, and follows its last page.
type TrashCursor struct {
	Path core.Path
	Ref  core.RefID
}

// getPosition returns the position of c in an orderedScan.
func (c TrashCursor) getPosition() shard.Key {
	if c.Ref == (core.RefID{}) {
		return shard.Key(c.Path)
	}
	return shard.Key(c.Path) + "\x00" + shard.Key(c.Ref[:])
}

func parseTrashPosition(position shard.Key) (cursor TrashCursor) {
	path, ref, _ := strings.Cut(string(position), "\x00")
	cursor.Path = core.Path(path)
	copy(cursor.Ref[:], ref)
	return cursor
}

// ListTrash returns a page of the trashed links of the files and repositories under prefix, in path order.
// It holds memory as List does.
func (c Client) ListTrash(
	ctx context.Context, prefix core.Path, cursor TrashCursor,
) ([]TrashedFile, TrashCursor, error) {
	memory := pageMemory{Reservation: admission.NewReservation(ctx)}
	defer memory.Release()
	if err := memory.resize(ctx, queryCostFactor*maxListResponseSize); err != nil {
		return nil, cursor, err
	}
	files, next, err := c.queryTrashPage(ctx, prefix, cursor, &memory)
	if err != nil || len(files) == 0 {
		return nil, next, err
	}
	for index := range files {
		memory.addFile(&files[index].File)
	}
	return files, next, memory.keepUsed(ctx)
}

func (c Client) queryTrashPage(
	ctx context.Context, prefix core.Path, cursor TrashCursor, memory *pageMemory,
) ([]TrashedFile, TrashCursor, error) {
	position := cursor.getPosition()
	for _, keys := range listCoveredRanges(prefix) {
		scan := orderedScan[TrashedFile]{
			getPosition: func(trashed TrashedFile) shard.Key {
				return TrashCursor{trashed.File.Path, trashed.File.Ref}.getPosition()
			},
			queryPage: func(ctx context.Context, stripe core.Path, start shard.Key) (orderedPage[TrashedFile], error) {
				return c.queryTrash(ctx, stripe, parseTrashPosition(start), keys.end)
			},
			prepareStripes: func(ctx context.Context) error {
				return memory.resize(ctx, queryCostFactor*(maxListResponseSize+core.StripeCount*maxRowSize))
			},
		}
		for position = max(position, keys.start); position < keys.end; {
			page, err := scan.readPage(ctx, c, keyRange{position, keys.end})
			if position = page.next; err != nil || len(page.items) > 0 {
				return page.items, parseTrashPosition(position), err
			}
		}
	}
	return nil, TrashCursor{}, nil
}

// queryTrash is the orderedScan.queryPage of the trash up to the path end.
func (c Client) queryTrash(
	ctx context.Context, stripe core.Path, start TrashCursor, end shard.Key,
) (orderedPage[TrashedFile], error) {
	request := &trashRequest{FirstRef: start.Ref, End: shard.Key(stripe) + end}
	if stripe != "" {
		request.PageDivisor = core.StripeCount
	}
	page, err := listTrashQuery.Call(ctx, c.router, fsm.Header{Key: shard.Key(stripe + start.Path)}, request)
	for index := range page.Files {
		page.Files[index].File.Path = page.Files[index].File.Path.TrimStripe()
	}
	return orderedPage[TrashedFile]{page.Files, trimStripe(stripe, TrashCursor{page.NextPath, page.NextRef}.getPosition())}, err
}

// FindTrashed returns the trashed link of path that has ref, or for a zero ref the last one to be trashed.
func (c Client) FindTrashed(ctx context.Context, path core.Path, ref core.RefID) (Resolution, error) {
	return findTrashedQuery.Call(ctx, c.router, fsm.Header{Key: shard.Key(path)}, &ref)
}

// Purge removes the trashed link of path that has ref, if there is one, and releases the ref.
func (c Client) Purge(ctx context.Context, path core.Path, ref core.RefID) error {
	_, err := purgeCommand.Call(ctx, c.router, fsm.Header{Key: shard.Key(path)}, &ref)
	return err
}

func makeTrashRow(key shard.Key, ref core.RefID) fsm.Row {
	return fsm.Row{Table: trashTable, Key: key, ID: ref}
}

func (t *TrashedFile) makeExpiryRow() fsm.Row {
	partition := uint64(t.Expires / expiryPeriod)
	return fsm.Row{Table: trashExpiryTable, Partition: partition, Key: shard.Key(t.File.Path), ID: t.File.Ref}
}

func moveToTrash(tx *fsm.Transaction, file *core.File, age time.Duration) {
	coverage.Mark("link moved to the trash")
	trashed := &TrashedFile{
		File: *file, Deleted: tx.Time(), Expires: tx.Time().Add(age), Sequence: countTrashed(tx, file.Path),
	}
	tx.Set(makeTrashRow(shard.Key(file.Path), file.Ref), trashed)
	tx.Set(trashed.makeExpiryRow(), &codec.Empty{})
}

// countTrashed returns the TrashedFile.Sequence of the next trashed link of path.
func countTrashed(tx *fsm.Transaction, path core.Path) uint64 {
	if tx.Version() < core.Version3 {
		return 0
	}
	var counter trashCounter
	row := fsm.Row{Table: trashCounterTable, Key: shard.Key(path)}
	tx.Get(row, &counter)
	counter.LastSequence++
	counter.LinkCount++
	tx.Set(row, &counter)
	return counter.LastSequence
}

// applyPurge may be repeated at any time, because a ref enters the trash only once.
func (w linkWriter) applyPurge(tx *fsm.Transaction, key shard.Key, ref *core.RefID) (codec.Empty, error) {
	var trashed TrashedFile
	if row := makeTrashRow(key, *ref); tx.Get(row, &trashed) {
		coverage.Mark("trashed link purged")
		tx.Delete(row)
		tx.Delete(trashed.makeExpiryRow())
		uncountTrashed(tx, &trashed)
		releaseRef(tx, &trashed.File)
		w.usage.recordChange(tx, &trashed.File, summarizePurge)
	}
	return codec.Empty{}, nil
}

// uncountTrashed removes the counter of a path together with the last link that it has numbered.
func uncountTrashed(tx *fsm.Transaction, trashed *TrashedFile) {
	var counter trashCounter
	row := fsm.Row{Table: trashCounterTable, Key: shard.Key(trashed.File.Path)}
	if trashed.Sequence == 0 || !tx.Get(row, &counter) {
		return
	}
	if counter.LinkCount--; counter.LinkCount > 0 {
		tx.Set(row, &counter)
	} else {
		tx.Delete(row)
	}
}

// purgeExpired is the task that purges trashed links after TrashedFile.Expires.
func purgeExpired(ctx context.Context, leader *multiraft.Leader) {
	type purgeCall = fsm.Call[core.RefID, codec.Empty]
	multiraft.Queue[purgeCall]{
		Table:       trashExpiryTable,
		GetDueBound: func(ctx context.Context) uint64 { return getCurrentPeriod(ctx, leader) },
		Decode: func(_ *fsm.Reader, row fsm.Row, _ []byte) purgeCall {
			return purgeCall{Header: fsm.Header{Key: row.Key}, Request: row.ID}
		},
		Process: func(ctx context.Context, calls []purgeCall) { purgeCommand.CallBatch(ctx, leader.Router(), calls) },
	}.Run(ctx, leader)
}

func serveFindTrashed(_ context.Context, reader *fsm.Reader, key shard.Key, ref *core.RefID) (Resolution, error) {
	if *ref == (core.RefID{}) {
		*ref = findLastTrashed(reader, key)
	}
	var trashed TrashedFile
	if !reader.Get(makeTrashRow(key, *ref), &trashed) {
		return Resolution{}, fmt.Errorf("%w: %q is not in the trash", core.ErrNotFound, core.Path(key).GetDisplayName())
	}
	return newResolution(reader, key, &trashed.File), nil
}

func findLastTrashed(reader *fsm.Reader, key shard.Key) core.RefID {
	var last TrashedFile
	for _, value := range reader.ScanUntil(makeTrashRow(key, core.RefID{}), makeTrashRow(key+"\x01", core.RefID{})) {
		var next TrashedFile
		reader.Decode(value, &next)
		order := cmp.Or(cmp.Compare(next.Sequence, last.Sequence),
			cmp.Compare(next.Deleted, last.Deleted), cmp.Compare(next.File.Modified, last.File.Modified))
		if order >= 0 {
			last = next
		}
	}
	return last.File.Ref
}

func serveListTrash(
	_ context.Context, reader *fsm.Reader, key shard.Key, request *trashRequest,
) (trashResponse, error) {
	page, responseSize := trashResponse{NextPath: core.Path(min(request.End, getShardEnd(reader)))}, 0
	first, divisor := makeTrashRow(key, request.FirstRef), max(request.PageDivisor, 1)
	for row, value := range reader.ScanUntil(first, makeTrashRow(request.End, core.RefID{})) {
		if len(page.Files) == core.MaxListLimit/divisor || responseSize >= maxListResponseSize/divisor {
			page.NextPath, page.NextRef = core.Path(row.Key), row.ID
			break
		}
		var trashed TrashedFile
		reader.Decode(value, &trashed)
		page.Files = append(page.Files, trashed)
		responseSize += len(value)
	}
	return page, nil
}
