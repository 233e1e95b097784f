package index

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// classPageSize is the number of entries in one read of a background scan.
	classPageSize = 64
	// maxClassPageRows bounds those that such a read examines, if it omits most.
	maxClassPageRows = 16 * classPageSize
)

// GetClass returns the properties on which the target scheme of the entry depends. Until the stored size
// is known, it assumes that the content does not compress.
func (e *Entry) GetClass() redundancy.Class {
	return redundancy.Class{
		Scheme:     e.ToContent(core.Fingerprint{}).GetScheme(),
		StoredSize: redundancy.RoundSize(cmp.Or(e.StoredSize, e.Size)),
		IsShared:   e.RefCount >= redundancy.SharedRefCount,
		IsReleased: e.RefCount == 0 && !e.IsNew,
	}
}

// The bit fields of a partition of classTable. The stored size takes the low bits.
const (
	dataCountShift = 56
	blobCountShift = 48
	sharedFlag     = 1 << 47
)

// encodeClass returns the partition of classTable for class, or zero if its entries have no row.
func encodeClass(class redundancy.Class) uint64 {
	if class.IsReleased {
		return 0
	}
	blobCount := min(class.Scheme.CountBlobs(), math.MaxUint8)
	partition := uint64(class.Scheme.DataCount)<<dataCountShift | uint64(blobCount)<<blobCountShift
	if class.IsShared {
		partition |= sharedFlag
	}
	return partition | uint64(class.StoredSize)
}

func decodeClass(partition uint64) redundancy.Class {
	dataCount, blobCount := int(partition>>dataCountShift), int(uint8(partition>>blobCountShift))
	return redundancy.Class{
		Scheme:     core.Scheme{DataCount: dataCount, ParityCount: blobCount - dataCount},
		StoredSize: int64(partition % sharedFlag),
		IsShared:   partition&sharedFlag != 0,
	}
}

// moveClassRow moves the row of entry in classTable to partition. The caller writes the entry.
func moveClassRow(tx *fsm.Transaction, key shard.Key, entry *Entry, partition uint64) {
	if partition == entry.ClassPartition {
		return
	}
	if entry.ClassPartition != 0 {
		tx.Delete(fsm.Row{Table: classTable, Partition: entry.ClassPartition, Key: key})
	}
	if partition != 0 {
		tx.Insert(fsm.Row{Table: classTable, Partition: partition, Key: key}, &codec.Empty{})
	}
	entry.ClassPartition = partition
}

// ListClasses returns the classes of the shard's entries. Those of one scheme are ordered by size. It omits released
// entries.
func ListClasses(reader *fsm.Reader) (classes []redundancy.Class) {
	for _, partition := range reader.ListPartitions(classTable) {
		classes = append(classes, decodeClass(partition))
	}
	return classes
}

// CountEntries returns the number of the shard's entries of class.
func CountEntries(reader *fsm.Reader, class redundancy.Class) (count int64) {
	for range scanClass(reader, class, "") {
		count++
	}
	return count
}

func scanClass(reader *fsm.Reader, class redundancy.Class, first shard.Key) iter.Seq2[fsm.Row, []byte] {
	start := fsm.Row{Table: classTable, Partition: encodeClass(class), Key: first}
	return reader.ScanUntil(start, fsm.Row{Table: classTable, Partition: start.Partition + 1})
}

// ClassPage is a part of the entries of one class.
type ClassPage struct {
	Contents []core.Content
	// Next is the key at which to continue, or "".
	Next shard.Key
	// OldestEpoch is the lowest in which an entry of the page was committed, and OldestOmittedEpoch that of an omitted
	// one. They are math.MaxUint64 without such an entry.
	OldestEpoch, OldestOmittedEpoch core.Epoch
}

// ReadClass returns a page of the content of class from the key first onward. It omits content that was committed in
// dueEpoch or later.
func ReadClass(reader *fsm.Reader, class redundancy.Class, first shard.Key, dueEpoch core.Epoch) ClassPage {
	page, rowCount := ClassPage{OldestEpoch: math.MaxUint64, OldestOmittedEpoch: math.MaxUint64}, 0
	for row := range scanClass(reader, class, first) {
		if rowCount++; len(page.Contents) == classPageSize || rowCount > maxClassPageRows {
			page.Next = row.Key
			break
		}
		entry, exists := getEntry(reader, row.Key)
		if !exists {
			continue
		}
		if page.OldestEpoch = min(page.OldestEpoch, entry.ReleaseEpoch); entry.ReleaseEpoch < dueEpoch {
			page.Contents = append(page.Contents, entry.ToContent(DecodeKey(row.Key)))
		} else {
			page.OldestOmittedEpoch = min(page.OldestOmittedEpoch, entry.ReleaseEpoch)
		}
	}
	return page
}

// ClassifyEntries gives a row in classTable to the leader's entries that format 1 has written. A marker
// then records the range that it has covered, so that later leaders skip the scan.
func ClassifyEntries(ctx context.Context, leader *multiraft.Leader) error {
	descriptor, hasMarker := leader.GetStatus().Descriptor, false
	err := leader.Read(func(reader *fsm.Reader) { hasMarker = isClassified(reader) })
	if err != nil || hasMarker {
		return err
	}
	pageCount := 0
	for next := descriptor.Start; pageCount == 0 || next != ""; pageCount++ {
		if next, err = classifyPage(ctx, leader, next); err != nil {
			return err
		}
	}
	if leader.GetStatus().Descriptor.Generation != descriptor.Generation {
		return fmt.Errorf("%w: shard %s changed during the scan", core.ErrUnavailable, descriptor.ID)
	}
	if pageCount > 1 { // or else the scan costs less than the marker
		_, err = markClassifiedCommand.Call(ctx, leader.Router(), fsm.Header{Key: descriptor.Start}, &descriptor.End)
	}
	return err
}

// isClassified reports whether a marker shows that every entry of the shard has its row in classTable.
func isClassified(reader *fsm.Reader) bool {
	var end shard.Key
	descriptor := reader.Descriptor()
	return reader.Get(fsm.Row{Table: classifiedTable, Key: descriptor.Start}, &end) && end == descriptor.End
}

func classifyPage(ctx context.Context, leader *multiraft.Leader, first shard.Key) (next shard.Key, _ error) {
	var calls []fsm.Call[codec.Empty, codec.Empty]
	err := leader.Read(func(reader *fsm.Reader) {
		rowCount := 0
		for row, value := range reader.Scan(fsm.Row{Table: entryTable, Key: first}) {
			if rowCount++; rowCount > classPageSize {
				next = row.Key
				return
			}
			var entry Entry
			if reader.Decode(value, &entry); entry.ClassPartition != encodeClass(entry.GetClass()) {
				calls = append(calls, fsm.Call[codec.Empty, codec.Empty]{Header: fsm.Header{Key: row.Key}})
			}
		}
	})
	classifyCommand.CallBatch(ctx, leader.Router(), calls)
	return next, cmp.Or(err, cmp.Or(fsm.ListErrors(calls)...), ctx.Err())
}

func applyClassify(tx *fsm.Transaction, key shard.Key, _ *codec.Empty) (codec.Empty, error) {
	if entry, exists := getEntry(&tx.Reader, key); exists {
		setEntry(tx, key, &entry)
	}
	return codec.Empty{}, nil
}

func applyMarkClassified(tx *fsm.Transaction, start shard.Key, end *shard.Key) (codec.Empty, error) {
	tx.Set(fsm.Row{Table: classifiedTable, Key: start}, end)
	return codec.Empty{}, nil
}
