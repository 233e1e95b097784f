package blob

import (
	"bytes"
	"crypto/sha256"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

const (
	testBlockSize   = 4096
	testSegmentSize = 64 << 10
	testExtentSize  = 512 << 10
	smallSize       = 1000
	largeSize       = 3*testBlockSize + 100
	testDirectory   = "/data/blobs"
)

// fixture is a store on a crashable file system, whose operations under testDirectory can be intercepted.
type fixture struct {
	*Store
	t              *testing.T
	memory         *vfs.MemFS
	db             *pebble.DB
	random         *rand.Rand
	interceptor    atomic.Pointer[func(errorfs.Op) error]
	fatalCount     atomic.Int32
	logBuffer      bytes.Buffer
	epochInterval  time.Duration
	isCompressible bool
	disksConfig    disk.Config
	// usedPercents has the used share of each mount that is not empty, if the store has disks.
	usedPercents sync.Map
	// deniedPaths has the files whose mode permits nothing.
	deniedPaths sync.Map
}

// usageFS gives each mount of a fixture a usage of its own.
type usageFS struct {
	vfs.FS
	usedPercents *sync.Map
}

func (u usageFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	stored, _ := u.usedPercents.Load(path)
	percent, _ := stored.(int)
	usedBytes := uint64(percent) << 30 / 100
	return vfs.DiskUsage{TotalBytes: 1 << 30, UsedBytes: usedBytes, AvailBytes: 1<<30 - usedBytes}, nil
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := openFixture(t, vfs.NewCrashableMem())
		defer f.close()
		require.NoError(t, f.WaitForAdoption(t.Context()))
		test(t, f)
	})
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 1)) }

func openFixture(t *testing.T, memory *vfs.MemFS) *fixture {
	f := &fixture{t: t, memory: memory, random: newRandom(), epochInterval: 1}
	f.disksConfig = disk.Config{Node: 1, GetCluster: func() core.ClusterID { return 1 }}
	f.open()
	return f
}

func (f *fixture) open() {
	t, memory := f.t, cloneableFS{f.memory}
	db, err := database.Open(database.Config{
		FS: memory, Directory: "/db", MemTableBytes: 256 << 10, Logger: slog.New(slog.DiscardHandler),
		OnFatal: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	f.db = db
	var files vfs.FS = memory
	if len(f.disksConfig.Directories) > 0 {
		files = usageFS{FS: memory, usedPercents: &f.usedPercents}
	}
	f.Store, err = Open(Config{
		FS: errorfs.Wrap(permissionFS{files, &f.deniedPaths}, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if intercept := f.interceptor.Load(); intercept != nil && *intercept != nil {
				return (*intercept)(op)
			}
			return nil
		})),
		Directory: testDirectory, DB: db, Epochs: core.NewEpochClock(f.epochInterval),
		Logger: slog.New(slog.NewTextHandler(&f.logBuffer, nil)),
		Disks:  f.disksConfig, IsDueForMove: func(info Info) bool { return !info.Pending },
		OnFatal:   func(error) { f.fatalCount.Add(1) },
		BlockSize: testBlockSize, SegmentSize: testSegmentSize, ExtentSize: testExtentSize, ReserveBytes: 1 << 20,
	})
	require.NoError(t, err)
}

// restart reopens the store on memory.
func (f *fixture) restart(memory *vfs.MemFS) {
	f.close()
	f.memory = memory
	f.open()
}

// captureDisk returns what a power cut would leave.
func (f *fixture) captureDisk() *vfs.MemFS { return cloneFiles(f.memory, vfs.CrashCloneCfg{}) }

func (f *fixture) readLog() string {
	synctest.Wait()
	return f.logBuffer.String()
}

func (f *fixture) close() {
	f.setInterceptor(nil)
	require.NoError(f.t, f.Close())
	require.NoError(f.t, f.config.DB.Close())
}

func (f *fixture) setInterceptor(interceptor func(errorfs.Op) error) {
	f.interceptor.Store(&interceptor)
}

func isSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
}

func isWrite(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt
}

func (f *fixture) generateBlob(size int) (Key, []byte) {
	data := make([]byte, size)
	for index := range data {
		// With isCompressible, the second half of each 64 bytes is zero, except in every third block.
		if !f.isCompressible || index%64 < 32 || index/testBlockSize%3 == 1 {
			data[index] = byte(f.random.Uint32())
		}
	}
	fingerprint := sha256.Sum256(data)
	id := core.BlobID(fingerprint[:])
	id[0], id[1] = byte(f.random.Uint32()), byte(f.random.Uint32())
	return Key{Fingerprint: fingerprint, ID: id}, data
}

func appendBlocks(writer *Writer, data []byte) error {
	digest := sha256.New()
	for block := range slices.Chunk(data, writer.mounts.config.BlockSize) {
		digest.Write(block)
		if err := writer.AppendStoredBlock(CompressBlock(block, nil), GetCheckpoint(digest)); err != nil {
			return err
		}
	}
	return nil
}

func writeBlob(store *Store, key Key, data []byte) error {
	if len(data) <= store.SmallLimit() {
		_, err := store.PutBlock(key, CompressBlock(data, nil))
		return err
	}
	writer, err := store.CreateWriter(int64(len(data)))
	if err != nil {
		return err
	}
	defer writer.Close()
	if err := appendBlocks(writer, data); err != nil {
		return err
	}
	_, err = writer.Seal(key, int64(len(data)))
	return err
}

func (f *fixture) addBlob(size int) Key {
	key, data := f.generateBlob(size)
	require.NoError(f.t, writeBlob(f.Store, key, data))
	return key
}

func (f *fixture) addBlobs(count, size int) (keys []Key) {
	for range count {
		keys = append(keys, f.addBlob(size))
	}
	return keys
}

// requireReadable hashes each blob independently of the store's own verification.
func (f *fixture) requireReadable(keys ...Key) {
	f.t.Helper()
	buffer := make([]byte, testBlockSize+MaxProofSize)
	for _, key := range keys {
		reader, err := f.OpenReader(key)
		require.NoError(f.t, err)
		digest := sha256.New()
		for index := range reader.Layout().CountBlocks() {
			encoded, err := reader.ReadBlock(index, buffer)
			require.NoError(f.t, err)
			data, err := reader.Layout().DecodeBlock(index, encoded, make([]byte, testBlockSize))
			require.NoError(f.t, err)
			digest.Write(data)
		}
		reader.Close()
		require.Equal(f.t, key.Fingerprint[:], digest.Sum(nil))
	}
}

// requireConsistent checks the files against the catalog, and the totals against its rows.
func (f *fixture) requireConsistent() (keys []Key) {
	f.t.Helper()
	report, err := f.Audit(f.t.Context(), true)
	require.NoError(f.t, err)
	require.Zero(f.t, report)
	infos, err := f.Scan(Key{}, noLimit)
	require.NoError(f.t, err)
	pending, err := f.listKeys(tablePending)
	require.NoError(f.t, err)
	var contentBytes int64
	for _, info := range infos {
		keys, contentBytes = append(keys, info.Key), contentBytes+info.StoredSize
	}
	usage := f.GetUsage()
	require.Equal(f.t, []int64{int64(len(infos)), int64(len(pending)), contentBytes},
		[]int64{usage.BlobCount, usage.PendingCount, usage.ContentBytes})
	if f.HasKeySums() {
		f.requireKeySums(keys)
	}
	return keys
}

// requireErasure waits, then checks that the segments hold nothing but live records and zeros.
func (f *fixture) requireErasure() {
	f.t.Helper()
	time.Sleep(3 * compactionDelay)
	synctest.Wait()
	require.Zero(f.t, f.GetUsage().GarbageBytes)
	queued, err := f.listKeys(tableErasures)
	require.NoError(f.t, err)
	require.Empty(f.t, queued)
	segments, err := f.data.listExtentFiles()
	require.NoError(f.t, err)
	for _, segment := range segments {
		data, err := f.segments.readSegment(segment)
		require.NoError(f.t, err)
		members, err := f.listKeys(tableMembers.appendNumber(segment))
		require.NoError(f.t, err)
		for _, key := range members {
			row, _, err := f.getRecord(key)
			require.NoError(f.t, err)
			clear(data[row.getSpan().Offset:row.getEnd()])
		}
		require.Zero(f.t, countNonzeroBytes(data), "segment %d", segment)
	}
}

// isOverwrite reports whether op starts at the header of a record.
func (f *fixture) isOverwrite(op errorfs.Op) bool {
	data, err := f.memory.UnsafeGetFileDataBuffer(op.Path)
	return err == nil && op.Offset < int64(len(data)) && bytes.HasPrefix(data[op.Offset:], []byte(headerMagic))
}

func (f *fixture) sumFileSizes() (total int64) {
	for _, directory := range f.data.listDirectories() {
		names, err := f.memory.List(f.data.joinPath(directory, ""))
		require.NoError(f.t, err)
		for _, name := range names {
			info, err := f.memory.Stat(f.data.joinPath(directory, name))
			require.NoError(f.t, err)
			total += info.Size()
		}
	}
	return total
}

func (f *fixture) locateBlob(key Key) (path string, offset int64) {
	row, err := f.accessBlob(key, func(m *mount, b storedBlob) error {
		path = m.getPath(b)
		return nil
	})
	require.NoError(f.t, err)
	return path, row.Offset
}

func (f *fixture) flipBit(key Key, offset int64) {
	path, start := f.locateBlob(key)
	file, err := f.memory.OpenReadWrite(path, writeCategory)
	require.NoError(f.t, err)
	value := []byte{0}
	_, err = file.ReadAt(value, start+offset)
	require.NoError(f.t, err)
	_, err = file.WriteAt([]byte{value[0] ^ 1}, start+offset)
	require.NoError(f.t, err)
	require.NoError(f.t, file.Sync())
	require.NoError(f.t, file.Close())
}

func (f *fixture) setAvailableBytes(count uint64) {
	f.memory.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: count, TotalBytes: 1 << 30})
}
