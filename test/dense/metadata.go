//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/command/bench"
	"github.com/wutong-build/dedupvol/internal/platform/database"
)

// The first two bytes of the keys that are counted; docs/internals/formats.md has the layout.
const (
	namespacePrefix, indexPrefix, catalogPrefix = 0x02, 0x03, 'b'
	// The tables from firstResultTable on hold the results of commands, which expire.
	firstResultTable, tableNumberMask = 48, 0x3f
)

// metadataSize is in bytes over all nodes, so it includes every voter of a shard.
type metadataSize struct{ shards, catalogs float64 }

// measureMetadata prints the lasting metadata of -pool coded files, and of a duplicate of each.
func measureMetadata(ctx context.Context, t *testbed) error {
	cluster, isDedupvol := t.system.(*dedupvol)
	if !isDedupvol || len(rates) == 0 {
		return errors.New("metadata needs dedupvol and -rates")
	}
	session, count := bench.NewSession(t.store, bench.Parameters{Seed: *seed}), float64(*poolCount)
	var previous metadataSize
	printIncrease := func(name string, report bench.Report, err error) error {
		if err := errors.Join(err, checkReport(report)); err != nil {
			return err
		}
		if err := errors.Join(cluster.waitUntilCoded(ctx), stopServers(syscall.SIGTERM)); err != nil {
			return err
		}
		var size metadataSize
		for node := 1; node <= *nodeCount; node++ {
			if err := size.addDatabase(t.getNodePath(node, "data/metadata")); err != nil {
				return err
			}
		}
		fmt.Printf("%g MB %s: %.0f bytes in shards, %.0f in blob catalogs\n", fileMegabytes[0], name,
			(size.shards-previous.shards)/count, (size.catalogs-previous.catalogs)/count)
		previous = size
		_, err = cluster.startNodes(ctx)
		return err
	}
	report, err := session.SaveFiles(ctx, *poolCount, int64(fileMegabytes[0]*1e6), rates[0])
	if err := printIncrease("save", report, err); err != nil {
		return err
	}
	report, err = session.SaveDuplicates(ctx, rates[0])
	if err := printIncrease("duplicate", report, err); err != nil {
		return err
	}
	return session.VerifyFiles(ctx)
}

// addDatabase adds the rows of a stopped node.
func (s *metadataSize) addDatabase(directory string) error {
	db, err := openDatabase(vfs.Default, directory)
	if err != nil {
		return err
	}
	shards, shardsErr := measureCompactedSize(db, func(key []byte) bool {
		return (key[0] == namespacePrefix || key[0] == indexPrefix) && key[1]&tableNumberMask < firstResultTable
	})
	catalog, catalogErr := measureCompactedSize(db, func(key []byte) bool { return key[0] == catalogPrefix })
	s.shards, s.catalogs = s.shards+shards, s.catalogs+catalog
	return errors.Join(shardsErr, catalogErr, db.Close())
}

// measureCompactedSize copies the selected rows of source to an empty database, and returns the size of its tables.
func measureCompactedSize(source *pebble.DB, isSelected func(key []byte) bool) (float64, error) {
	target, err := openDatabase(vfs.NewMem(), "")
	if err != nil {
		return 0, err
	}
	err = database.Scan(source, nil, nil, func(key, value []byte) error {
		if !isSelected(key) {
			return nil
		}
		return target.Set(key, value, pebble.NoSync)
	})
	err = errors.Join(err, target.Flush())
	return float64(target.Metrics().Total().TablesSize), errors.Join(err, target.Close())
}

func openDatabase(fs vfs.FS, directory string) (*pebble.DB, error) {
	onFatal := func(err error) { panic(err) }
	return database.Open(database.Config{FS: fs, Directory: directory, Logger: slog.Default(), OnFatal: onFatal})
}
