package blob

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
)

// The kind of a segment is the lowest bit of its number. Recovery replays only log segments.
const (
	logSegment       = 0
	compactedSegment = 1
)

// segmentSet is the extentOwner of Config.Directory. It appends small blobs to the active segment, with group commit.
type segmentSet struct {
	mount       *mount
	config      *Config
	catalog     *catalog
	log         segmentLog
	lastSegment atomic.Uint64
	generation  uint64 // guarded by mount.extentLock
}

func newSegmentSet(m *mount) *segmentSet {
	return &segmentSet{mount: m, config: m.config, catalog: m.catalog, log: segmentLog{lock: make(ioLock, 1)}}
}

// segmentLog is the active segment, and the requests that wait for it.
type segmentLog struct {
	mu    sync.Mutex
	queue []*putRequest

	lock          ioLock   // held by the leader of a batch; guards the fields below
	file          vfs.File // nil if no segment is active
	segment       uint64
	offset        int64
	allocatedSize int64
	buffer        []byte
	// meanBatchSize is an exponential moving average, in bytes.
	meanBatchSize int64
}

// SmallBlob is a blob of at most SmallLimit content bytes.
type SmallBlob struct {
	Key   Key
	Block StoredBlock
	// isFragment means that Block is the data of a resident fragment's record.
	isFragment bool
}

// PutResult is the outcome for one SmallBlob.
type PutResult struct {
	Epoch core.Epoch
	Err   error
}

// putRequest holds the valid blobs of one call of PutBlocks, which are all in the same batch.
type putRequest struct {
	blobs []SmallBlob
	// size includes the headers.
	size   int64
	result chan PutResult
}

// PutBlock is PutBlocks for one blob.
func (s *Store) PutBlock(key Key, block StoredBlock) (core.Epoch, error) {
	result := s.PutBlocks([]SmallBlob{{Key: key, Block: block}})[0]
	return result.Epoch, result.Err
}

// PutBlocks stores durable, pending blobs with one append and one serial fsync, which concurrent calls share.
// It returns a result for each blob. The caller guarantees that each block matches its key's fingerprint, and
// never repeats a key.
func (s *Store) PutBlocks(blobs []SmallBlob) []PutResult {
	results := make([]PutResult, len(blobs))
	request := &putRequest{blobs: make([]SmallBlob, 0, len(blobs)), result: make(chan PutResult, 1)}
	for index, small := range blobs {
		if results[index].Err = small.Block.checkSize(s.config.SmallLimit); results[index].Err == nil {
			request.blobs = append(request.blobs, small)
			request.size += headerSize + int64(len(small.Block.Data))
		}
	}
	if len(request.blobs) == 0 {
		return results
	}
	shared := s.segments.submitRequest(request)
	for index := range results {
		if results[index].Err == nil {
			results[index] = shared
		}
	}
	return results
}

func (s *segmentSet) submitRequest(request *putRequest) PutResult {
	s.log.mu.Lock()
	s.log.queue = append(s.log.queue, request)
	s.log.mu.Unlock()
	// The caller that gets the lock commits for all, so an uncontended call needs no goroutine switch.
	for {
		select {
		case result := <-request.result:
			return result
		case s.log.lock <- struct{}{}:
			if len(request.result) == 0 {
				batch, size := s.log.takeBatch(s.config.SegmentSize / 8)
				epoch, err := s.commitBatch(batch, size)
				for _, member := range batch {
					member.result <- PutResult{Epoch: epoch, Err: classifyWriteError(err)}
				}
			}
			s.log.lock.release()
		}
	}
}

// takeBatch dequeues requests until their records reach sizeLimit.
func (l *segmentLog) takeBatch(sizeLimit int64) (batch []*putRequest, size int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	count := 0
	for ; count < len(l.queue) && size <= sizeLimit; count++ {
		size += l.queue[count].size
	}
	batch, l.queue = l.queue[:count], append([]*putRequest(nil), l.queue[count:]...)
	return batch, size
}

func (b SmallBlob) getHeader(epoch core.Epoch) header {
	flags := newEncodingFlags(b.Block.IsCompressed(), b.Block.IsFinal)
	if b.isFragment {
		flags = residentFlags
	}
	return header{key: b.Key, size: int64(len(b.Block.Data)), epoch: epoch, flags: flags}
}

func (s *segmentSet) commitBatch(batch []*putRequest, size int64) (core.Epoch, error) {
	log := &s.log
	if err := s.mount.admitWrite(size); err != nil {
		return 0, err
	}
	if !s.isSegmentWritable() {
		if err := s.startSegment(); err != nil {
			return 0, err
		}
	}
	epoch := s.config.Epochs.Now()
	s.mount.lastAppend.Store(new(time.Now()))
	log.buffer = log.buffer[:0]
	for _, request := range batch {
		for _, small := range request.blobs {
			log.buffer = append(small.getHeader(epoch).appendTo(log.buffer), small.Block.Data...)
		}
	}
	if err := log.writeBuffer(s.config.SegmentSize / 64); err != nil {
		// A later, shorter batch would leave client data where recovery expects a header.
		return 0, errors.Join(err, s.abandonSegment(size))
	}
	if err := s.mount.checkSync(log.file.SyncData()); err != nil {
		return 0, err
	}
	// This transaction needs no sync, because recovery repeats it from the segment.
	return epoch, s.catalog.updateCatalog(func(t *transaction) error {
		for _, request := range batch {
			for _, small := range request.blobs {
				row := small.getHeader(epoch).describeRecord(log.segment, log.offset, int64(small.Block.RawSize))
				log.offset = t.insertLogRecord(small.Key, row)
			}
		}
		return nil
	})
}

// writeBuffer writes the batch in l.buffer at the end of the log.
//
// An fdatasync that overwrites allocated blocks writes no metadata, so while batches are small, one
// that extends the file also writes paddingSize zeros for its successors. With large batches, writing
// every byte twice would cost more than the metadata write. See journal/raft-log.md.
func (l *segmentLog) writeBuffer(paddingSize int64) error {
	if _, err := l.file.WriteAt(l.buffer, l.offset); err != nil {
		return err
	}
	size := int64(len(l.buffer))
	l.meanBatchSize += (size - l.meanBatchSize) / 16
	if l.offset+size <= l.allocatedSize {
		return nil
	}
	l.allocatedSize = l.offset + size
	if size >= paddingSize/8 || l.meanBatchSize >= paddingSize/16 {
		return nil
	}
	// One large write would create a large folio, which the kernel would scan and count at every sync.
	zeros := make([]byte, diskBlockSize)
	for end := l.allocatedSize + paddingSize; l.allocatedSize < end; {
		count, err := l.file.WriteAt(zeros[:min(diskBlockSize, end-l.allocatedSize)], l.allocatedSize)
		if err != nil {
			return err
		}
		l.allocatedSize += int64(count)
	}
	return nil
}

// insertLogRecord catalogs a record of the log, advances the tail and returns the record's end.
func (t *transaction) insertLogRecord(key Key, row record) int64 {
	t.replaceRecord(key, nil, &row)
	t.state.TailSegment, t.state.TailOffset = row.Extent, row.getEnd()
	return t.state.TailOffset
}

// isSegmentWritable reports whether an active segment is below SegmentSize and still has its records. The fsync of a
// file that another process has removed would succeed and preserve nothing. An append to a truncated one would leave
// a hole, and the lost records would count as present.
func (s *segmentSet) isSegmentWritable() bool {
	if s.log.file == nil || s.log.offset >= s.config.SegmentSize {
		return false
	}
	info, err := s.config.FS.Stat(s.mount.getExtentPath(s.log.segment))
	return err == nil && info.Size() >= s.log.offset
}

func (s *segmentSet) startSegment() error {
	if err := s.log.closeSegment(); err != nil {
		return err
	}
	segment, file, err := s.createSegment(logSegment)
	if err != nil {
		return err
	}
	shared := &sharedFile{File: file, segment: segment, referenceCount: 1}
	s.log.segment, s.log.file = segment, shared
	s.mount.activeSegment.Store(shared)
	return nil
}

// createSegment returns a new segment whose directory entry is durable.
func (s *segmentSet) createSegment(kind uint64) (uint64, vfs.File, error) {
	segment := s.lastSegment.Add(2)&^1 | kind
	file, err := s.mount.createExtent(segment)
	if err != nil {
		return 0, nil, err
	}
	return segment, file, nil
}

// abandonSegment closes the active segment after a failed write of up to writtenBytes, and removes it
// if it has no record.
func (s *segmentSet) abandonSegment(writtenBytes int64) error {
	segment, isEmpty := s.log.segment, s.log.offset == 0
	err := s.log.closeSegment()
	if isEmpty {
		return errors.Join(err, s.mount.removeFile(s.mount.getExtentPath(segment)))
	}
	defer core.Notify(s.mount.garbageAdded)
	return errors.Join(err, s.addGarbage(segment, writtenBytes))
}

// addGarbage accounts for size bytes of segment that no row describes.
func (s *segmentSet) addGarbage(segment uint64, size int64) error {
	return s.catalog.updateExtent(extentID{number: segment}, func(usage *extentUsage) { usage.GarbageBytes += size })
}

func (s *segmentSet) closeExtents(segments []uint64) error {
	s.log.lock.acquire()
	defer s.log.lock.release()
	if slices.Contains(segments, s.log.segment) {
		return s.log.closeSegment()
	}
	return nil
}

func (s *segmentSet) close() error {
	s.log.lock.acquire()
	defer s.log.lock.release()
	return s.log.closeSegment()
}

func (l *segmentLog) closeSegment() error {
	if l.file == nil {
		return nil
	}
	file := l.file
	l.file, l.segment, l.offset, l.allocatedSize = nil, 0, 0, 0
	return file.Close()
}
