package blob

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

const catalogVersion = 3

// catalog holds the rows that locate every blob. Its memory follows the number of extents, and not that of blobs.
type catalog struct {
	config  *Config
	failure *failureLatch
	// catalogLock is held for a transaction. No other ioLock is acquired under it.
	catalogLock ioLock
	// keySums has the rows of tableKeySums, and requires catalogLock.
	keySums KeySums

	// These fields are written under catalogLock and mu.
	mu         sync.Mutex
	state      catalogState
	extents    map[disk.ID]map[uint64]extentUsage
	diskTotals map[disk.ID]diskTotals
}

// loadCatalog leaves state.Version at zero if there is no catalog.
func loadCatalog(config *Config) (*catalog, error) {
	c := &catalog{
		config:      config,
		failure:     &failureLatch{config: config},
		catalogLock: make(ioLock, 1),
		state:       catalogState{BlockSize: config.BlockSize},
		extents:     map[disk.ID]map[uint64]extentUsage{},
		diskTotals:  map[disk.ID]diskTotals{},
	}
	exists, err := database.Get(config.DB, []byte(tableState), &c.state)
	switch {
	case err != nil:
		return nil, err
	case !exists:
		c.state.HasFileRows, c.state.HasKeySums = true, true
	case c.state.Version > catalogVersion:
		return nil, fmt.Errorf("blob catalog version %d is not supported: expected 1 to %d",
			c.state.Version, catalogVersion)
	case c.state.BlockSize != config.BlockSize:
		return nil, fmt.Errorf("BlockSize is %d, but the store was written with %d",
			config.BlockSize, c.state.BlockSize)
	}
	c.keySums, err = readKeySums(config.DB, 0, BucketCount)
	if err := errors.Join(err, c.loadExtents(), c.loadDiskTotals()); err != nil {
		return nil, err
	}
	return c, c.upgradeVersion()
}

func (c *catalog) loadExtents() error {
	return c.scanRows(tableExtents, nil, func(suffix, value []byte) error {
		var usage extentUsage
		err := codec.Decode(value, &usage)
		id, extent := decodeExtentKey(suffix)
		c.storeExtent(extentID{id, extent}, usage)
		return err
	})
}

func (c *catalog) loadDiskTotals() error {
	return c.scanRows(tableDisks, nil, func(suffix, value []byte) error {
		var totals diskTotals
		err := codec.Decode(value, &totals)
		c.diskTotals[disk.ID(binary.BigEndian.Uint64(suffix))] = totals
		return err
	})
}

// upgradeVersion takes one transaction. Version 1 removed the files in tableUnlink at each start, but a row may be
// left from a seal that was later acknowledged.
func (c *catalog) upgradeVersion() error {
	if c.state.Version == 0 || c.state.Version == catalogVersion {
		return nil
	}
	return c.updateCatalog(func(t *transaction) error {
		keys, err := c.listKeys(tableUnlink)
		for _, key := range keys {
			t.deleteRow(encodeRowKey(tableUnlink, key))
		}
		t.state.Version = catalogVersion
		return err
	})
}

// storeExtent requires mu. A zero usage removes the extent.
func (c *catalog) storeExtent(id extentID, usage extentUsage) {
	if c.extents[id.disk] == nil {
		c.extents[id.disk] = map[uint64]extentUsage{}
	}
	storeRow(c.extents[id.disk], id.number, usage)
}

func storeRow[ID, Row comparable](rows map[ID]Row, id ID, row Row) {
	var absent Row
	if rows[id] = row; row == absent {
		delete(rows, id)
	}
}

func (c *catalog) getRecord(key Key) (row record, exists bool, err error) {
	exists, err = database.Get(c.config.DB, encodeRowKey(tableBlobs, key), &row)
	return row, exists, err
}

func (c *catalog) getState() catalogState {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state
}

func (c *catalog) getDiskTotals(id disk.ID) diskTotals {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.diskTotals[id]
}

// listUsedDisks returns the disks that have blobs, in ascending order.
func (c *catalog) listUsedDisks() (ids []disk.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, totals := range c.diskTotals {
		if totals.BlobCount > 0 {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// getExtent returns zero for an extent without a row.
func (c *catalog) getExtent(id extentID) extentUsage {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.extents[id.disk][id.number]
}

// listExtents returns the extents of disk id whose usage satisfies isSelected, in ascending order. Nil selects all.
func (c *catalog) listExtents(id disk.ID, isSelected func(extent uint64, usage extentUsage) bool) []uint64 {
	var extents []uint64
	c.mu.Lock()
	for extent, usage := range c.extents[id] {
		if isSelected == nil || isSelected(extent, usage) {
			extents = append(extents, extent)
		}
	}
	c.mu.Unlock()
	slices.Sort(extents)
	return extents
}

// syncCatalog makes all earlier transactions durable.
func (c *catalog) syncCatalog() error {
	return c.failure.checkSync(c.config.DB.LogData(nil, pebble.Sync))
}

// Confirm clears the pending state of the blobs that exist. A crash may undo it.
func (c *catalog) Confirm(keys []Key) error {
	return c.updateRecords(keys, func(t *transaction, key Key, current record) {
		confirmed := current
		confirmed.Pending = false
		if current.Epoch == UnknownEpoch {
			// The caller has fenced all commands for an adopted blob. No later fence could pass UnknownEpoch.
			confirmed.Epoch = 0
		}
		t.replaceRecord(key, &current, &confirmed)
	})
}

// markCorrupt is setCorrupt, and returns cause.
func (c *catalog) markCorrupt(damaged storedBlob, cause error) error {
	return errors.Join(cause, c.setCorrupt(damaged, cause))
}

// setCorrupt adds the blob to ListCorrupt if its row names the damaged copy.
func (c *catalog) setCorrupt(damaged storedBlob, cause error) error {
	return c.updateRecords([]Key{damaged.key}, func(t *transaction, key Key, current record) {
		if marked := current; !current.Corrupt && current.getPosition() == damaged.getPosition() {
			c.config.Logger.Error("blob is corrupt", "blob", key, "error", cause)
			coverage.Mark("corrupt blob found")
			marked.Corrupt = true
			t.replaceRecord(key, &current, &marked)
		}
	})
}

// completeFileRows lists the files of an upgraded catalog in tableFiles and tableResident.
func (c *catalog) completeFileRows(ctx context.Context) error {
	if c.getState().HasFileRows {
		return nil
	}
	err := c.visitBlobs(tableBlobs, Key{}, func(b storedBlob) error {
		if b.Extent != 0 || b.Disk != 0 {
			return ctx.Err()
		}
		return errors.Join(ctx.Err(), c.updateRecords([]Key{b.key}, func(t *transaction, key Key, current record) {
			t.replaceRecord(key, &current, &current)
		}))
	})
	if err != nil {
		return err
	}
	return c.updateCatalog(func(t *transaction) error {
		t.state.HasFileRows = true
		return nil
	})
}
