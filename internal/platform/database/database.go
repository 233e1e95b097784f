// Package database opens a node's one Pebble store.
//
// The first byte of a key names its owner:
//
//	0x01-0x03  rows of the control, namespace and index shards (package shard)
//	h l s t    Raft hard states, log entries, applied states and tombstones (package shard)
//	i          the highest known incarnation of each node (package shard)
//	r          remnants of former replicas (package shard)
//	b          the blob catalog (package blob)
//	c          the cached copy of the control state (package control)
//	d          the registry of the node's disks (package disk)
//	m          the marker of the last placement audit (package maintenance), and the progress of a scrub (package fsck)
//	n          the node's identity, its epoch and the lost nodes (package node)
package database

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core/codec"
)

// Config configures Open. A zero size selects its default.
type Config struct {
	FS        vfs.FS
	Directory string
	// CacheBytes bounds the block cache, from which Pebble also reserves the memtables.
	CacheBytes    int64
	MemTableBytes uint64
	Logger        *slog.Logger
	// OnFatal is called when Pebble cannot continue, as after a failed fsync. It must not return,
	// because Pebble would then report the write as successful.
	OnFatal func(error)
}

// Open opens or creates the store.
func Open(config Config) (*pebble.DB, error) {
	onLogError := func(err error) { config.OnFatal(fmt.Errorf("metadata store: write-ahead log: %w", err)) }
	onReadError := func(err error) { config.OnFatal(fmt.Errorf("metadata store: %w", err)) }
	listener := &pebble.EventListener{
		BackgroundError: newBackgroundErrorHandler(config),
		WALCreated: func(info pebble.WALCreateInfo) {
			if info.Err != nil {
				onLogError(info.Err)
			}
		},
	}
	options := &pebble.Options{
		FS:                 &walFS{FS: &readCheckingFS{config.FS, onReadError}, onError: onLogError},
		FormatMajorVersion: pebble.FormatValueSeparation,
		CacheSize:          cmp.Or(config.CacheBytes, 256<<20),
		MemTableSize:       cmp.Or(config.MemTableBytes, chooseMemTableSize(config)),
		// A higher threshold for compacting level 0 halves the rewrites of the level below it.
		L0CompactionThreshold: 8,
		// A write stall would also stall every Raft log, so tolerate a long compaction backlog.
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		Logger:                      pebbleLogger{config},
		EventListener:               listener,
	}
	// The default scheduler polls every 100 ms, which was most of an idle node's CPU time. Without the
	// polling, a higher concurrency limit takes effect when the next compaction ends.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	// An ingested file can then go between the keys of a file in the last level.
	options.Experimental.IngestSplit = func() bool { return true }
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
	}
	db, err := pebble.Open(config.Directory, options)
	if errors.Is(err, syscall.EAGAIN) {
		return nil, fmt.Errorf("metadata store %s is locked by another process: %w", config.Directory, err)
	}
	if err != nil {
		return nil, fmt.Errorf("open metadata store %s: %w", config.Directory, err)
	}
	return db, nil
}

// Get decodes the value of key into value and reports whether the key exists.
func Get(reader pebble.Reader, key []byte, value codec.Message) (bool, error) {
	data, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, fmt.Errorf("read key %q: %w", key, err)
	}
	return true, errors.Join(codec.Decode(data, value), closer.Close())
}

// Scan calls visit for each key from lower up to but excluding upper. The slices are valid only
// during the call.
func Scan(reader pebble.Reader, lower, upper []byte, visit func(key, value []byte) error) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		err = visit(iterator.Key(), iterator.Value())
	}
	return errors.Join(err, iterator.Close())
}

type pebbleLogger struct{ config Config }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.config.Logger.Debug("pebble", "message", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.config.Logger.Error("pebble", "message", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Fatalf(format string, args ...any) {
	err := fmt.Errorf("metadata store: %s", fmt.Sprintf(format, args...))
	l.config.OnFatal(err)
	panic(err)
}
