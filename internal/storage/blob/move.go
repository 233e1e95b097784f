package blob

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

const (
	moveInterval = 2 * time.Second
	// A scan that starts no move is followed by a pause of idleScanSpacing times its duration. The limit
	// applies to a scan that a stall of the process or of the catalog has prolonged.
	idleScanSpacing  = 20
	maxIdleScanPause = 30 * time.Second
	// maxListedFiles bounds the due files that a scan retains. Any further ones are read again.
	maxListedFiles = 4096
)

// mover takes the blobs from one mount that belong elsewhere. The files in Config.Directory go into extents on the
// disks, and those on a disk into its own extents. A draining disk gives up all its blobs.
type mover struct {
	source *mount
	// hasColdFiles means that the last scan found files that should move, now or later, and are not hot.
	hasColdFiles bool
	// oldestUse is the epoch of the last scan, or the earliest last use of the hot files that it found.
	oldestUse core.Epoch
	// dueSince is when the oldest blob that waits for a run became due.
	dueSince time.Time
}

func (r record) isMovable() bool {
	return r.Extent == 0 && (r.Disk != 0 || !r.Encoding.has(flagResident))
}

// shouldMove reports whether row names a file in m that is not at its final position, unless m is drained.
func (m *mount) shouldMove(row record) bool {
	return m.mounts.HasDisks() && row.isMovable() && !row.Corrupt && (m.disk == nil || m.config.fitsExtent(row))
}

// queueMove tells the mover of a new file. Its row must be committed, or a scan in between would reset the count.
func (m *mount) queueMove(row record) {
	switch {
	case !m.shouldMove(row):
	case m.computeHotWindow().contains(row.Epoch):
		m.hasHotFiles.Store(true)
	default:
		m.queuedMoveCount.Add(1)
	}
}

// CountQueuedMoves returns the number of blobs that have yet to move to a disk or into an extent, and have space there.
// It omits the hot ones.
func (t *mountTable) CountQueuedMoves() (count int64) {
	for _, m := range t.listMounts() {
		count += m.queuedMoveCount.Load()
	}
	return count
}

// selectMoveTarget returns the mount to which a blob of size bytes should move from m, or nil.
func (m *mount) selectMoveTarget(size int64) *mount {
	t := m.mounts
	switch {
	case m.disk == nil:
	case !m.isDraining():
		if size > m.getMoveCapacity(m) {
			return nil
		}
		return m
	case len(t.listActiveMounts()) == 0, m.mayDrainToData.Load() && t.selectDisk(size, m.id) == nil:
		if t.hasHeadroom(size, uploadHeadroomPercent) {
			return t.data
		}
	}
	return t.selectDisk(size, m.id) // The drain may have been canceled since the check above.
}

// getMoveCapacity returns the bytes that a disk can take from source. Within one disk, a move frees what it takes,
// so it may use the reserve.
func (m *mount) getMoveCapacity(source *mount) int64 {
	if m == source {
		return int64(m.disk.GetCachedUsage().AvailBytes / 2)
	}
	return m.getCachedFreeBytes()
}

// canMove reports whether the blob of row should leave its position in m, and has space elsewhere.
func (m *mount) canMove(row record) bool {
	isLeaving := m.shouldMove(row) || m.isDraining() && !row.Corrupt
	return isLeaving && m.selectMoveTarget(m.config.getPackedSize(row)) != nil
}

// LacksMoveTarget reports whether the blob of key is on a draining disk, and the node has no space to move it to.
func (t *mountTable) LacksMoveTarget(key Key) bool {
	row, exists, _ := t.catalog.getRecord(key)
	m := t.findMount(row.Disk)
	return exists && m != nil && m.isDraining() && m.selectMoveTarget(t.config.getPackedSize(row)) == nil
}

// AllowDrainToData lets the blobs of draining disk id move to Config.Directory if no other disk has space for them.
func (t *mountTable) AllowDrainToData(id disk.ID) {
	if m := t.findMount(id); m != nil {
		m.mayDrainToData.Store(true)
	}
}

// isShortOfSpace reports whether m is Config.Directory, and should give up its files before they are due.
func (m *mount) isShortOfSpace() bool {
	return m.disk == nil && !m.mounts.hasHeadroom(0, moveHeadroomPercent)
}

func (v *mover) run(ctx context.Context) {
	m := v.source
	for v.hasColdFiles = true; ctx.Err() == nil; core.Sleep(ctx, core.ComputeTickDelay(moveInterval)) {
		var err error
		if m.isDraining() {
			v.hasColdFiles = true
			m.queuedMoveCount.Store(0)
			err = v.drainDisk(ctx)
		} else if v.needsScan() {
			err = v.moveDueFiles(ctx)
		}
		if m.disk == nil {
			err = errors.Join(err, m.mounts.hotTier.promoteBlobs(ctx))
		}
		if err != nil && ctx.Err() == nil {
			m.config.Logger.Warn("blobs were not moved", "directory", m.directory, "error", err)
		}
	}
}

// drainDisk moves all blobs in the order of their positions.
func (v *mover) drainDisk(ctx context.Context) error {
	m := v.source
	if m.catalog.getDiskTotals(m.id).BlobCount == 0 || m.selectMoveTarget(1) == nil {
		return nil
	}
	runs := newRunQueue(m, 2) // The source is the bottleneck, and would only seek more.
	err := m.visitCopies(&scrubCursor{}, func(b storedBlob) error {
		if !m.isDraining() {
			return errStopScan
		}
		runs.addBlob(ctx, b)
		return ctx.Err()
	})
	return errors.Join(ignoreStop(err), runs.wait(ctx))
}

// needsScan reports whether a file may be due.
func (v *mover) needsScan() bool {
	m := v.source
	hasCooledFiles := m.hasHotFiles.Load() && !m.computeHotWindow().contains(v.oldestUse)
	return v.hasColdFiles || hasCooledFiles || m.queuedMoveCount.Load() > 0
}

// moveDueFiles moves the files that are due, once they fill half a run or have waited for the batch delay.
func (v *mover) moveDueFiles(ctx context.Context) error {
	m, start := v.source, time.Now()
	scan := &fileScan{source: m, hotWindow: m.computeHotWindow(), isUrgent: m.isShortOfSpace()}
	if err := v.scanFiles(ctx, scan); err != nil {
		return err
	}
	if scan.dueBytes == 0 {
		v.dueSince = time.Time{}
	} else if v.dueSince.IsZero() {
		v.dueSince = time.Now()
	}
	isOverdue := scan.dueBytes > 0 && time.Since(v.dueSince) >= m.config.getBatchDelay()
	if !isOverdue && scan.dueBytes < m.config.getMaxRunSize()/2 {
		core.Sleep(ctx, min(idleScanSpacing*time.Since(start), maxIdleScanPause))
		return nil
	}
	v.dueSince = time.Time{}
	return scan.moveFiles(ctx)
}

// scanFiles adds the files that are due and can move to scan, and updates queuedMoveCount and the inputs of needsScan.
func (v *mover) scanFiles(ctx context.Context, scan *fileScan) error {
	m := v.source
	previousCount, count := m.queuedMoveCount.Load(), int64(0)
	v.hasColdFiles, v.oldestUse = false, m.config.Epochs.Now()
	m.hasHotFiles.Store(false)
	err := m.catalog.visitBlobs(tableFiles.appendDisk(m.id), Key{}, func(b storedBlob) error {
		switch lastUse := m.mounts.hotTier.getLastUse(b); {
		case !m.shouldMove(b.record):
		case scan.hotWindow.contains(lastUse):
			v.oldestUse = min(v.oldestUse, lastUse)
			m.hasHotFiles.Store(true)
		default:
			if v.hasColdFiles = true; m.canMove(b.record) {
				count++
				scan.addIfDue(b)
			}
		}
		return ctx.Err()
	})
	if err != nil {
		v.hasColdFiles = true
		return err
	}
	m.queuedMoveCount.Add(count - previousCount) // keeps the files that were sealed meanwhile
	return nil
}

// fileScan is one pass over the files of a mount.
type fileScan struct {
	source    *mount
	hotWindow hotWindow
	isUrgent  bool

	// dueFiles has the first maxListedFiles of the files that dueBytes covers.
	dueFiles []storedBlob
	dueBytes int64
}

func (s *fileScan) isDue(b storedBlob) bool {
	m := s.source
	// A blob is compressed before it becomes a record, which cannot shrink.
	isReady := !b.awaitsCompression() || !m.config.fitsExtent(b.record)
	isHot := s.hotWindow.contains(m.mounts.hotTier.getLastUse(b))
	return s.isUrgent || isReady && !isHot && m.config.IsDueForMove(b.getInfo(b.key))
}

func (s *fileScan) addIfDue(b storedBlob) {
	if !s.isDue(b) {
		return
	}
	if s.dueBytes += b.StoredSize; len(s.dueFiles) < maxListedFiles {
		s.dueFiles = append(s.dueFiles, b)
	}
}

func (s *fileScan) moveFiles(ctx context.Context) (err error) {
	m, concurrency := s.source, 1
	if m.disk == nil {
		concurrency = max(len(m.mounts.listActiveMounts()), 1)
	}
	runs := newRunQueue(m, concurrency)
	addFile := func(b storedBlob) error {
		if m.isDraining() {
			return errStopScan
		}
		if m.shouldMove(b.record) && s.isDue(b) {
			runs.addBlob(ctx, b)
		}
		return ctx.Err()
	}
	for _, b := range s.dueFiles {
		if err = addFile(b); err != nil {
			break
		}
	}
	if err == nil && len(s.dueFiles) == maxListedFiles {
		err = m.catalog.visitBlobs(tableFiles.appendDisk(m.id), s.dueFiles[maxListedFiles-1].key, addFile)
	}
	return errors.Join(ignoreStop(err), runs.wait(ctx))
}

// runQueue groups blobs into runs, and moves several runs at a time. It continues after a failure.
type runQueue struct {
	source *mount
	moves  errgroup.Group
	// These describe the run that is not started yet.
	target         *mount
	blobs          []storedBlob
	remainingBytes int64
}

func newRunQueue(source *mount, concurrency int) *runQueue {
	q := &runQueue{source: source}
	q.moves.SetLimit(concurrency)
	return q
}

// addBlob skips a blob for which no mount has space.
func (q *runQueue) addBlob(ctx context.Context, b storedBlob) {
	config := q.source.config
	size := config.getPackedSize(b.record)
	if size > q.remainingBytes {
		q.startRun(ctx)
		if q.target = q.source.selectMoveTarget(size); q.target == nil {
			return
		}
		if q.remainingBytes = size; q.target.disk != nil {
			q.remainingBytes = min(config.getMaxRunSize(), q.target.getMoveCapacity(q.source))
		}
	}
	q.blobs, q.remainingBytes = append(q.blobs, b), q.remainingBytes-size
}

func (q *runQueue) startRun(ctx context.Context) {
	target, blobs := q.target, q.blobs
	if q.blobs, q.remainingBytes = nil, 0; len(blobs) > 0 {
		q.moves.Go(func() error { return target.receiveBlobs(ctx, q.source, blobs) })
	}
}

func (q *runQueue) wait(ctx context.Context) error {
	q.startRun(ctx)
	return q.moves.Wait()
}

// receiveBlobs moves blobs from source into an extent of m, or into files if no extent can take them.
func (m *mount) receiveBlobs(ctx context.Context, source *mount, blobs []storedBlob) (err error) {
	var packed []storedBlob
	for _, b := range blobs {
		if m.disk != nil && m.config.fitsExtent(b.record) && !b.awaitsCompression() {
			packed = append(packed, b)
		} else {
			err = errors.Join(err, m.moveToFile(ctx, source, b))
		}
	}
	if len(packed) == 0 {
		return err
	}
	err = errors.Join(err, m.extents.packBlobs(ctx, source, packed))
	_, _ = m.fs.GetDiskUsage(m.directory) // The next run depends on the cached free space.
	return err
}
