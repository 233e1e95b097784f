package multiraft

import (
	"bytes"
	"crypto/rand"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
)

// The rows of a node's other shards lie between the tables and partitions of a snapshot, and its logs and blob catalog
// before the replica's state. One file with all of a snapshot overlaps those, so Pebble ingests it into level 0 and
// rewrites it in each level. A file with one partition overlaps nothing, and goes to the last level at once.
// See journal/small-repairs.md.

// A snapshot is divided once it has Config.MaxLogBytes/snapshotFileDivisor bytes, because each file costs an fsync.
const snapshotFileDivisor = 64

// snapshotFiles holds the table files of one snapshot, in the order of their keys.
type snapshotFiles struct {
	config *Config
	files  []*snapshotFile
	// partition is the prefix of the last key, and totalBytes the size of all rows.
	partition  []byte
	totalBytes int
}

type snapshotFile struct {
	*sstable.Writer
	path string
	// lower precedes the file's keys, and follows those of the previous file.
	lower     []byte
	byteCount int
	isClosed  bool
}

func createSnapshotFiles(config *Config) (*snapshotFiles, error) {
	created := &snapshotFiles{config: config}
	return created, created.startFile(nil)
}

func (s *snapshotFiles) startFile(lower []byte) error {
	path := s.config.FS.PathJoin(s.config.SnapshotDirectory, rand.Text())
	file, err := s.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	options := sstable.WriterOptions{TableFormat: s.config.DB.TableFormat(), FilterPolicy: bloom.FilterPolicy(10)}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	s.files = append(s.files, &snapshotFile{Writer: writer, path: path, lower: lower})
	return nil
}

func (s *snapshotFiles) getLastFile() *snapshotFile { return s.files[len(s.files)-1] }

// enterPartition starts a file at each table of a large snapshot, and after each large partition.
func (s *snapshotFiles) enterPartition(partition []byte, isNewTable bool) error {
	minBytes := max(s.config.MaxLogBytes/snapshotFileDivisor, 1)
	if s.partition = partition; s.getLastFile().byteCount >= minBytes || isNewTable && s.totalBytes >= minBytes {
		coverage.Mark("snapshot was divided into files")
		return s.startFile(partition)
	}
	return nil
}

// addRow requires ascending keys.
func (s *snapshotFiles) addRow(row fsm.RawRow) error {
	if table, partition := fsm.GetKeyPrefixes(row.Key); !bytes.Equal(partition, s.partition) {
		if err := s.enterPartition(bytes.Clone(partition), !bytes.HasPrefix(s.partition, table)); err != nil {
			return err
		}
	}
	last, size := s.getLastFile(), len(row.Key)+len(row.Value)
	last.byteCount, s.totalBytes = last.byteCount+size, s.totalBytes+size
	return last.Set(row.Key, row.Value)
}

// finishFiles adds the new state, and the deletion of the rows that db has in its range and of the log of the stopped
// replica previous, if any. It syncs the files. Range deletions do not affect the rows in the same file.
func (s *snapshotFiles) finishFiles(db *pebble.DB, incoming *fsm.State, previous *replica) error {
	id, reader := incoming.Descriptor.ID, fsm.NewStoredReader(db, &incoming.Descriptor)
	if err := s.enterPartition(reader.GetKindSpan().Upper, true); err != nil {
		return err
	}
	for own := range reader.ScanStoredSpans(reader.GetKindSpan()) { // Each lies within one partition, and so within one file.
		next := slices.IndexFunc(s.files, func(file *snapshotFile) bool { return bytes.Compare(file.lower, own.Lower) > 0 })
		if next < 0 {
			next = len(s.files)
		}
		reader.RecordError(s.files[next-1].DeleteRange(own.Lower, own.Upper))
	}
	last := s.getLastFile()
	if previous != nil {
		logEnd := uint64(math.MaxUint64)
		if previous.state.Self != incoming.Self {
			reader.RecordError(last.Delete(fsm.MakeReplicaKey(hardStatePrefix, id)))
		} else if term, _ := previous.storage.Term(incoming.Applied.Index); term == incoming.Applied.Term {
			logEnd = incoming.Applied.Index + 1 // the later entries may have been acknowledged
		}
		reader.RecordError(last.DeleteRange(makeLogKey(id, 0), makeLogKey(id, logEnd)))
	}
	failures := []error{reader.Err(), last.Set(fsm.MakeReplicaKey(fsm.StatePrefix, id), codec.Encode(incoming))}
	for _, file := range s.files {
		file.isClosed, failures = true, append(failures, file.Close())
	}
	return errors.Join(failures...)
}

func (s *snapshotFiles) listPaths() []string {
	return batching.Map(s.files, func(file *snapshotFile) string { return file.path })
}

// discardFiles removes the files, unless Pebble has taken them. Open removes what a failure here leaves.
func (s *snapshotFiles) discardFiles() {
	for _, file := range s.files {
		if !file.isClosed {
			_ = file.Close()
		}
		_ = s.config.FS.Remove(file.path)
	}
}
