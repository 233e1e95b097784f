package blob

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

const (
	noLimit      = -1
	scanPageSize = 256
)

// errStopScan ends a scan without a failure.
var errStopScan = errors.New("scan stopped")

func ignoreStop(err error) error {
	if errors.Is(err, errStopScan) {
		return nil
	}
	return err
}

// Scan returns up to limit sealed blobs whose keys follow after, in Key order.
func (c *catalog) Scan(after Key, limit int) ([]Info, error) {
	return describeBlobs(c.listBlobs(tableBlobs, after, limit, nil))
}

// ListPending is Scan for the blobs that are not confirmed. Its cost follows their number.
func (c *catalog) ListPending(after Key, limit int) ([]Info, error) {
	if c.getState().Totals.PendingCount == 0 {
		return nil, nil // skips the tombstones of confirmed blobs
	}
	return describeBlobs(c.listBlobs(tablePending, after, limit, nil))
}

// ListCorrupt is Scan for the blobs that failed verification or lost their bytes.
func (c *catalog) ListCorrupt(after Key, limit int) ([]Info, error) {
	return describeBlobs(c.listBlobs(tableCorrupt, after, limit, nil))
}

// ScanDisk is Scan for the blobs on disk id. It reads the rows of the other disks too, which spares every blob a row.
func (c *catalog) ScanDisk(id disk.ID, after Key, limit int) ([]Info, error) {
	if id != 0 && c.getDiskTotals(id).BlobCount == 0 {
		return nil, nil
	}
	return describeBlobs(c.listBlobs(tableBlobs, after, limit, func(row record) bool { return row.Disk == id }))
}

func describeBlobs(blobs []storedBlob, err error) ([]Info, error) {
	infos := slices.Grow([]Info(nil), len(blobs))
	for _, b := range blobs {
		infos = append(infos, b.getInfo(b.key))
	}
	return infos, err
}

// listBlobs returns up to limit rows of t that follow after and satisfy isSelected. Nil selects all.
func (c *catalog) listBlobs(t table, after Key, limit int, isSelected func(record) bool) ([]storedBlob, error) {
	var blobs []storedBlob
	var start []byte
	var b storedBlob // escapes to the heap once, and not for each row
	if after != (Key{}) {
		start = append(encodeRowKey("", after), 0)
	}
	err := c.scanRows(t, start, func(suffix, value []byte) error {
		if len(blobs) == limit {
			return errStopScan
		}
		b = storedBlob{key: decodeLastKey(suffix)}
		err := codec.Decode(value, &b.record)
		if isSelected == nil || isSelected(b.record) {
			blobs = append(blobs, b)
		}
		return err
	})
	return blobs, ignoreStop(err)
}

// visitBlobs calls visit for each row of t whose key follows after. It holds no iterator during a call.
func (c *catalog) visitBlobs(t table, after Key, visit func(storedBlob) error) error {
	for {
		page, err := c.listBlobs(t, after, scanPageSize, nil)
		if err != nil {
			return err
		}
		for _, b := range page {
			if err := visit(b); err != nil {
				return err
			}
			after = b.key
		}
		if len(page) < scanPageSize {
			return nil
		}
	}
}

func (c *catalog) listKeys(t table) ([]Key, error) {
	var keys []Key
	err := c.scanRows(t, nil, func(suffix, _ []byte) error {
		keys = append(keys, decodeLastKey(suffix))
		return nil
	})
	return keys, err
}

// listMembers returns the live records of an extent, in the order of their offsets.
func (c *catalog) listMembers(id extentID) ([]storedBlob, error) {
	keys, err := c.listKeys(tableMembers.appendExtent(id.disk, id.number))
	members := make([]storedBlob, 0, len(keys))
	for _, key := range keys {
		row, _, err := c.getRecord(key)
		if err != nil {
			return nil, err
		}
		if row.getExtentID() == id {
			members = append(members, storedBlob{key, row})
		}
	}
	return members, err
}

// findLastMember returns the key of the last live record of an extent, if it has one.
func (c *catalog) findLastMember(id extentID) (key Key, exists bool, err error) {
	members := tableMembers.appendExtent(id.disk, id.number)
	bounds := &pebble.IterOptions{LowerBound: []byte(members), UpperBound: members.getUpperBound()}
	iterator, err := c.config.DB.NewIter(bounds)
	if err != nil {
		return key, false, err
	}
	if exists = iterator.Last(); exists {
		key = decodeLastKey(iterator.Key())
	}
	return key, exists, iterator.Close()
}

// listErasures returns the deleted records that an extent still holds, in the order of their offsets.
func (c *catalog) listErasures(id extentID) ([]storedBlob, error) {
	return c.listBlobs(tableErasures.appendExtent(id.disk, id.number), Key{}, noLimit, nil)
}

// scanRows visits the rows of t from the key suffix start.
func (c *catalog) scanRows(t table, start []byte, visit func(suffix, value []byte) error) error {
	return database.Scan(c.config.DB, append([]byte(t), start...), t.getUpperBound(), func(rowKey, value []byte) error {
		return visit(rowKey[len(t):], value)
	})
}
