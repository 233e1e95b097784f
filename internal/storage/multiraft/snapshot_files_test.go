package multiraft

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// listTestKeys returns the Pebble keys of count rows under prefix, in each of two tables and three partitions of a third.
func listTestKeys(prefix shard.Key, count int) (keys [][]byte) {
	const partitioned = 3 | fsm.Partitioned
	for _, row := range []fsm.Row{{Table: 1}, {Table: 2}, {Table: partitioned}, {Table: partitioned, Partition: 1}, {Table: partitioned, Partition: 2}} {
		for index := range count {
			row.Key = prefix + formatKey(index)
			keys = append(keys, row.AppendKey(nil, shard.Index))
		}
	}
	return keys
}

// ingestSnapshot gives a store with the rows storedKeys in its last level a snapshot of the shard from "m" to "n".
func ingestSnapshot(t *testing.T, storedKeys, snapshotKeys [][]byte) *pebble.DB {
	config := &Config{FS: vfs.NewMem(), MaxLogBytes: 64 << 10}
	db, err := database.Open(database.Config{FS: config.FS, Directory: "db", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	config.DB = db
	for _, key := range storedKeys {
		require.NoError(t, db.Set(key, []byte("stored"), pebble.NoSync))
	}
	require.NoError(t, db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))

	files, err := createSnapshotFiles(config)
	require.NoError(t, err)
	for _, key := range snapshotKeys {
		require.NoError(t, files.addRow(fsm.RawRow{Key: key, Value: []byte("ingested")}))
	}
	incoming := &fsm.State{Descriptor: shard.Descriptor{ID: 1, Kind: shard.Index, Start: "m", End: "n"}}
	require.NoError(t, files.finishFiles(db, incoming, nil))
	require.NoError(t, db.Ingest(t.Context(), files.listPaths()))
	return db
}

func TestLargeSnapshotIsIngestedIntoTheLastLevel(t *testing.T) {
	levels := ingestSnapshot(t, slices.Concat(listTestKeys("a", 100), listTestKeys("z", 100)), listTestKeys("m", 100)).Metrics().Levels
	require.EqualValues(t, 6, levels[len(levels)-1].TablesIngested, "one for each partition, and one for the state")
}

func TestDividedSnapshotReplacesOnlyTheRowsOfItsShard(t *testing.T) {
	neighborKeys, snapshotKeys := slices.Concat(listTestKeys("a", 100), listTestKeys("z", 100)), listTestKeys("m", 100)
	snapshotKeys = slices.Concat(snapshotKeys[100:300], snapshotKeys[400:]) // Its first table and a partition are empty.
	db := ingestSnapshot(t, slices.Concat(neighborKeys, listTestKeys("m", 150)), snapshotKeys)
	keysByValue := map[string][][]byte{}
	require.NoError(t, database.Scan(db, []byte{byte(shard.Index)}, []byte{byte(shard.Index) + 1}, func(key, value []byte) error {
		keysByValue[string(value)] = append(keysByValue[string(value)], bytes.Clone(key))
		return nil
	}))
	slices.SortFunc(neighborKeys, bytes.Compare)
	require.Equal(t, map[string][][]byte{"stored": neighborKeys, "ingested": snapshotKeys}, keysByValue)
}
