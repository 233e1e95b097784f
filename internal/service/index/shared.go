package index

import (
	"cmp"
	"context"
	"math/bits"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// minRankedRefCount keeps most entries out of sharedTable. It is a power of two.
	minRankedRefCount = 4
	// rankingLength is the number of entries that ListMostShared returns.
	rankingLength = 20
	// maxRankedRows bounds the rows that one shard reads for a ranking.
	maxRankedRows = 256
)

// getShareClass returns the partition of sharedTable for refCount, or zero if it has none. Higher
// powers of two get lower partitions, so a scan meets them first.
func getShareClass(refCount int64) uint64 {
	if refCount < minRankedRefCount {
		return 0
	}
	return uint64(bits.LeadingZeros64(uint64(refCount)))
}

// updateShareClass writes only when the refcount crosses a power of two.
func updateShareClass(tx *fsm.Transaction, key shard.Key, oldRefCount, newRefCount int64) {
	oldClass, newClass := getShareClass(oldRefCount), getShareClass(newRefCount)
	if oldClass == newClass {
		return
	}
	if oldClass != 0 {
		tx.Delete(fsm.Row{Table: sharedTable, Partition: oldClass, Key: key})
	}
	if newClass != 0 {
		tx.Insert(fsm.Row{Table: sharedTable, Partition: newClass, Key: key}, &codec.Empty{})
	}
}

func serveRanking(_ context.Context, reader *fsm.Reader, _ shard.Key, _ *codec.Empty) (ranking, error) {
	var contents []SharedContent
	for row := range reader.Scan(fsm.Row{Table: sharedTable}) {
		entry, _ := getEntry(reader, row.Key)
		contents = append(contents, SharedContent{
			Fingerprint: DecodeKey(row.Key), Size: entry.Size, RefCount: entry.RefCount,
		})
		if len(contents) == maxRankedRows {
			break
		}
	}
	contents = selectMostShared(contents)
	for position := range contents {
		key := EncodeKey(contents[position].Fingerprint)
		first, end := fsm.Row{Table: refTable, Key: key}, fsm.Row{Table: refTable, Key: key + "\x01"}
		for row, value := range reader.ScanUntil(first, end) {
			contents[position].ExamplePath = decodeRef(reader, row, value).Path
			break
		}
	}
	return ranking{Contents: contents, End: reader.Descriptor().End}, nil
}

func selectMostShared(contents []SharedContent) []SharedContent {
	// A shard answers twice if the caller has missed a merge.
	slices.SortFunc(contents, func(a, b SharedContent) int {
		return slices.Compare(a.Fingerprint[:], b.Fingerprint[:])
	})
	contents = slices.CompactFunc(contents, func(a, b SharedContent) bool { return a.Fingerprint == b.Fingerprint })
	slices.SortStableFunc(contents, func(a, b SharedContent) int {
		return cmp.Or(cmp.Compare(b.RefCount, a.RefCount), cmp.Compare(b.Size, a.Size))
	})
	return contents[:min(len(contents), rankingLength)]
}

// ListMostShared returns the entries with the most refs, in descending order, by one bounded query
// of each shard. If a shard has more than maxRankedRows candidates, an omitted entry can have more
// refs than a returned one, but fewer than twice as many.
func (c *Client) ListMostShared(ctx context.Context) (contents []SharedContent, _ error) {
	calls, err := rankingQuery.CallAllShards(ctx, c.router, codec.Empty{}, func(r ranking) shard.Key { return r.End })
	if err != nil {
		return nil, err
	}
	for _, call := range calls {
		contents = append(contents, call.Response.Contents...)
	}
	return selectMostShared(contents), nil
}
