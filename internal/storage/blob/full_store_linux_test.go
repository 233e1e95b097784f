package blob

import (
	"encoding/binary"
	"flag"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/database"
)

var (
	fragmentCount    = flag.Int("fragments", 100_000, "number of fragments that BenchmarkFillNode adds")
	clusterDirectory = flag.String("cluster", "", "--dir of the stopped local cluster for BenchmarkFillNode")
)

// newKeyGenerator returns a function whose results are the same for each generator. They ascend, which spares Pebble
// most compactions.
func newKeyGenerator() func() Key {
	random, prefix := rand.NewChaCha8([32]byte{}), uint64(0)
	return func() Key {
		var encoded [keySize]byte
		_, _ = random.Read(encoded[:]) // never fails
		prefix += math.MaxUint64 / uint64(*fragmentCount)
		binary.BigEndian.PutUint64(encoded[:], prefix)
		return decodeKey(encoded[:])
	}
}

// openNodeStore opens the store of a node of a local cluster, with the identity that package node has stored in db.
func openNodeStore(b *testing.B, db *pebble.DB, directory string) *Store {
	config := Config{FS: vfs.Default, DB: db, Directory: directory + "/data/blobs", Epochs: core.NewEpochClock(time.Hour)}
	config.Logger, config.OnFatal = slog.New(slog.DiscardHandler), func(err error) { b.Error(err) }
	identity, closer, err := db.Get([]byte("ni"))
	require.NoError(b, err)
	defer closer.Close()
	identity, err = config.Disks.Node.UnmarshalMsg(identity[1:])
	require.NoError(b, err)
	var cluster core.ClusterID
	_, err = cluster.UnmarshalMsg(identity)
	require.NoError(b, err)
	config.Disks.GetCluster = func() core.ClusterID { return cluster }
	config.Disks.Directories, err = filepath.Glob(directory + "/disk-*")
	require.NoError(b, err)
	config.Disks.SharedDirectories = config.Disks.Directories
	store, err := Open(config)
	require.NoError(b, err)
	require.NoError(b, store.WaitForAdoption(b.Context()))
	return store
}

// catalogFragments adds fragments of 1.25 MB, in extents that are holes.
func catalogFragments(b *testing.B, s *Store) {
	generateKey, mounts := newKeyGenerator(), s.listDiskMounts()
	row := record{StoredSize: 1_250_000, Encoding: flagFragment | flagFinal}
	row.PackedSize = s.config.getPackedSize(row)
	for index := 0; index < *fragmentCount; {
		m := mounts[row.Extent%uint64(len(mounts))]
		row.Disk, row.Extent, row.Offset = m.id, row.Extent+1, headerSize
		m.extentLock.acquire()
		require.NoError(b, s.updateCatalog(func(t *transaction) error {
			for ; index < *fragmentCount && row.Offset < s.config.ExtentSize; index++ {
				t.replaceRecord(generateKey(), nil, &row)
				row.Offset += row.PackedSize
			}
			t.updateExtent(row.getExtentID(), func(u *extentUsage) { u.Length, u.IsIndexed = u.LiveBytes, true })
			return nil
		}))
		require.NoError(b, os.WriteFile(m.getExtentPath(row.Extent), nil, 0o600))
		require.NoError(b, os.Truncate(m.getExtentPath(row.Extent), row.Offset-headerSize))
		m.extentLock.release()
	}
}

// listFragments writes the rows with which package index lists the same fragments on node. They get no entries.
func listFragments(db *pebble.DB, node core.NodeID) error {
	const indexKind, nodeTable = 3, 0xc5
	generateKey, prefix := newKeyGenerator(), binary.BigEndian.AppendUint64([]byte{indexKind, nodeTable}, uint64(node))
	for range *fragmentCount {
		key := generateKey()
		if err := db.Set(slices.Concat(prefix, key.Fingerprint[:], []byte{0}, key.ID[:]), nil, pebble.NoSync); err != nil {
			return err
		}
	}
	return db.Flush()
}

// BenchmarkFillNode gives the first node of a cluster synthetic fragments, for scripts/measure-restart.sh. They have
// no bytes, so the node is healthy only until its scrubber starts.
func BenchmarkFillNode(b *testing.B) {
	if *clusterDirectory == "" {
		b.Skip("-cluster is not set")
	}
	directories, err := filepath.Glob(*clusterDirectory + "/node-*")
	require.NoError(b, err)
	var databases []*pebble.DB
	for _, directory := range directories {
		db, err := database.Open(database.Config{
			FS: vfs.Default, Directory: directory + "/data/metadata", Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, db.Close()) })
		databases = append(databases, db)
	}
	store := openNodeStore(b, databases[0], directories[0])
	var group errgroup.Group
	for _, db := range databases {
		group.Go(func() error { return listFragments(db, store.config.Disks.Node) })
	}
	catalogFragments(b, store)
	require.NoError(b, group.Wait())
	require.NoError(b, store.Close())
}
