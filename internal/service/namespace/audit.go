package namespace

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/refsum"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Everything in this file counts trashed links as links. It reads the trash second, so it cannot miss a link
// that moves there meanwhile.

// RefScanner reads the refs that links name.
var RefScanner = refsum.NewScanner(shard.Namespace, 70)

// ScanLinks yields all links, hidden and trashed ones too. A record's Key is the path.
func (c Client) ScanLinks(ctx context.Context) iter.Seq2[[]fsm.Record[core.File], error] {
	return func(yield func([]fsm.Record[core.File], error) bool) {
		for links, err := range fsm.ScanTable[core.File](ctx, c.router, shard.Namespace, linkTable) {
			if !yield(links, err) || err != nil {
				return
			}
		}
		for page, err := range fsm.ScanTable[TrashedFile](ctx, c.router, shard.Namespace, trashTable) {
			links := make([]fsm.Record[core.File], len(page))
			for index, trashed := range page {
				links[index] = fsm.Record[core.File]{Row: trashed.Row, Value: trashed.Value.File}
			}
			if !yield(links, err) {
				return
			}
		}
	}
}

// IsTrashed reports whether row, which ScanLinks has yielded, is in the trash.
func IsTrashed(row fsm.Row) bool { return row.Table == trashTable }

// ReadLinks returns the links of about limit paths of one shard, in order from the path first onward, and
// the key at which to continue, or "" at the shard's end.
func ReadLinks(reader *fsm.Reader, first shard.Key, limit int) (links []fsm.Record[core.File], next shard.Key) {
	links = make([]fsm.Record[core.File], 0, limit)
	for row, value := range reader.Scan(fsm.Row{Table: linkTable, Key: first}) {
		if len(links) == limit {
			next = row.Key
			break
		}
		links = append(links, fsm.Record[core.File]{Row: row, Value: decodeLink(reader, row.Key, value)})
	}
	end := makeTrashRow(cmp.Or(next, maxKey), core.RefID{})
	for row, value := range reader.ScanUntil(makeTrashRow(first, core.RefID{}), end) {
		if len(links) >= 2*limit && row.Key != links[len(links)-1].Key {
			next = row.Key
			links = slices.DeleteFunc(links, func(link fsm.Record[core.File]) bool { return link.Key >= next })
			break
		}
		var trashed TrashedFile
		reader.Decode(value, &trashed)
		links = append(links, fsm.Record[core.File]{Row: row, Value: trashed.File})
	}
	slices.SortFunc(links, func(a, b fsm.Record[core.File]) int { return cmp.Compare(a.Key, b.Key) })
	return links, next
}

// scanRefs is the refsum.Source of RefScanner. The versions of a path share a position.
func scanRefs(reader *fsm.Reader, first refsum.Position) iter.Seq2[refsum.Position, refsum.Ref] {
	const pageSize = 256
	return func(yield func(refsum.Position, refsum.Ref) bool) {
		for key, hasNext := first.Key, true; hasNext; hasNext = key != "" {
			var links []fsm.Record[core.File]
			links, key = ReadLinks(reader, key, pageSize)
			for index := range links {
				path, file := links[index].Key, &links[index].Value
				if file.Size > 0 && !yield(refsum.Position{Key: path}, newSummedRef(file, 0)) {
					return
				}
			}
		}
	}
}

// ResolveRefs returns the link that has each of refs at the corresponding path, or the zero value.
func (c Client) ResolveRefs(ctx context.Context, paths []core.Path, refs []core.RefID) ([]Resolution, error) {
	calls := make([]fsm.Call[core.RefID, Resolution], len(paths))
	for index, path := range paths {
		calls[index].Key, calls[index].Request = shard.Key(path), refs[index]
	}
	resolveRefQuery.CallBatch(ctx, c.router, calls)
	return collectResolutions(calls)
}

func collectResolutions[Request any](calls []fsm.Call[Request, Resolution]) ([]Resolution, error) {
	resolutions := make([]Resolution, len(calls))
	for index, call := range calls {
		if call.Err != nil && !errors.Is(call.Err, core.ErrNotFound) {
			return nil, call.Err
		}
		resolutions[index] = call.Response
	}
	return resolutions, nil
}

func serveResolveRef(ctx context.Context, reader *fsm.Reader, key shard.Key, ref *core.RefID) (Resolution, error) {
	if live, err := serveStat(ctx, reader, key, nil); err == nil && live.File.Ref == *ref {
		return live, nil
	}
	return serveFindTrashed(ctx, reader, key, ref)
}

// hasRef reports whether a link, a hold or a child list of key names ref.
func hasRef(reader *fsm.Reader, key shard.Key, ref [16]byte) bool {
	if IsGroup(core.Path(key)) {
		_, exists := findGroupRef(reader, key, ref)
		return exists
	}
	current := getLink(reader, key)
	return current != nil && current.Ref == ref || reader.Has(makeTrashRow(key, ref))
}
