package formats

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

var shouldUpdate = flag.Bool("update", false, "rewrite the golden files of unreleased versions")

func TestEncodingsMatchTheirVersions(t *testing.T) {
	declared := loadSchema(t)
	t.Run("disk", func(t *testing.T) {
		lines := append(declared.listLines(stored), describeBlobStore(t)...)
		compareGolden(t, "disk-format", lines)
		compareReleased(t, releasedDiskFormat, lines)
	})
	t.Run("peer", func(t *testing.T) {
		compareGolden(t, "peer-protocol", declared.listLines(sent))
		compareReleased(t, releasedPeerProtocol, declared.listLines(sent))
	})
}

func compareGolden(t *testing.T, name string, lines []string) {
	const version = core.MaxVersion
	path, actual := fmt.Sprintf("testdata/%s-%d.golden", name, version), strings.Join(lines, "\n")+"\n"
	advice := "is released and frozen: undo the change, or raise the version and run make golden"
	if version > releasedVersion {
		advice = "is unreleased: if the change is intended, run make golden"
		if *shouldUpdate {
			require.NoError(t, os.WriteFile(path, []byte(actual), 0o644))
		}
	}
	expected, err := os.ReadFile(path)
	require.NoError(t, err, "%s %d %s", name, version, advice)
	require.Equal(t, string(expected), actual, "%s %d %s", name, version, advice)
}

func readFile(t *testing.T, disk vfs.FS, path string) []byte {
	file, err := disk.Open(path)
	require.NoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	return data
}

// describeBlobStore returns the files and catalog rows of a store with small and large blobs, raw and compressed.
func describeBlobStore(t *testing.T) []string {
	const blockSize = 64
	disk, logger := vfs.NewMem(), slog.New(slog.DiscardHandler)
	db, err := database.Open(database.Config{FS: disk, Directory: "/metadata", Logger: logger})
	require.NoError(t, err)
	defer db.Close()
	store, err := blob.Open(blob.Config{
		FS: disk, Directory: "/blobs", DB: db, Epochs: core.NewEpochClock(time.Hour), Logger: logger,
		BlockSize: blockSize,
	})
	require.NoError(t, err)
	defer store.Close()

	for index, data := range [][]byte{[]byte("small"), bytes.Repeat([]byte("L"), blockSize+1)} {
		writeBlob(t, store, core.BlobID{byte(index)}, data, blob.NewRawBlock)
	}
	// The frame of 64 times "Z" is literal, because another version of the encoder may choose other bytes.
	frame := []byte("\x28\xb5\x2f\xfd\x20\x40\x03\x02\x00Z")
	getFrame := func([]byte) blob.StoredBlock {
		return blob.StoredBlock{Data: frame, RawSize: blockSize, IsFinal: true}
	}
	for _, size := range []int{blockSize, 2 * blockSize} {
		writeBlob(t, store, core.BlobID{0xab}, bytes.Repeat([]byte("Z"), size), getFrame)
	}
	report, err := store.Audit(t.Context(), true)
	require.NoError(t, err)
	require.Zero(t, report)

	lines := describeTree(t, disk, "/blobs")
	require.NoError(t, database.Scan(db, nil, nil, func(key, value []byte) error {
		lines = append(lines, fmt.Sprintf("row %s [%x] = [%x]", key[:2], key[2:], value))
		return nil
	}))
	return lines
}

func writeBlob(
	t *testing.T, store *blob.Store, id core.BlobID, data []byte, encodeBlock func([]byte) blob.StoredBlock,
) {
	key := blob.Key{Fingerprint: sha256.Sum256(data), ID: id}
	if len(data) <= store.SmallLimit() {
		_, err := store.PutBlock(key, encodeBlock(data))
		require.NoError(t, err)
		return
	}
	writer, err := store.CreateWriter(core.UnknownSize)
	require.NoError(t, err)
	digest := sha256.New()
	for block := range slices.Chunk(data, store.BlockSize()) {
		digest.Write(block)
		require.NoError(t, writer.AppendStoredBlock(encodeBlock(block), blob.GetCheckpoint(digest)))
	}
	_, err = writer.Seal(key, int64(len(data)))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
}

func describeTree(t *testing.T, disk vfs.FS, path string) []string {
	info, err := disk.Stat(path)
	require.NoError(t, err)
	if !info.IsDir() {
		return []string{fmt.Sprintf("file %s = %x", path, bytes.TrimRight(readFile(t, disk, path), "\x00"))}
	}
	names, err := disk.List(path)
	require.NoError(t, err)
	slices.Sort(names)
	lines := []string{"directory " + path}
	for _, name := range names {
		lines = append(lines, describeTree(t, disk, disk.PathJoin(path, name))...)
	}
	return lines
}
