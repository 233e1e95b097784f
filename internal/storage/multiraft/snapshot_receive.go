package multiraft

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// serveSnapshot writes a snapshot to a table file, and replaces or creates the replica by ingesting
// that file, which is atomic.
func (s *Store) serveSnapshot(ctx context.Context, header *snapshotHeader, stream *rpc.Stream) error {
	closeStream := func() { _ = stream.Close() }
	defer context.AfterFunc(s.group.Context(), closeStream)()
	watchdog := time.AfterFunc(snapshotStallTimeout, closeStream)
	defer watchdog.Stop()

	if err := s.checkSnapshot(&header.State); err != nil {
		return err
	}
	if err := stream.SendMessage(&codec.Empty{}); err != nil {
		return err
	}
	table, err := s.createSnapshotTable()
	if err != nil {
		return err
	}
	defer table.discardFile(s.config.FS)
	for {
		var batch rowBatch
		if err := stream.ReceiveMessage(&batch); err != nil {
			return err
		}
		if len(batch.Rows) == 0 {
			return s.installSnapshot(ctx, &header.State, table)
		}
		watchdog.Reset(snapshotStallTimeout)
		for _, row := range batch.Rows {
			if err := table.Set(row.Key, row.Value); err != nil {
				return err
			}
		}
	}
}

// checkSnapshot refuses a snapshot that has an unknown version, is stale or overlaps another local replica.
func (s *Store) checkSnapshot(incoming *fsm.State) error {
	descriptor := &incoming.Descriptor
	if incoming.Version > core.MaxVersion {
		return fmt.Errorf("%w: the snapshot of shard %s has cluster version %d, and this binary supports only %d",
			core.ErrPrecondition, descriptor.ID, incoming.Version, core.MaxVersion)
	}
	var known shard.Descriptor
	if _, err := database.Get(s.config.DB, fsm.MakeReplicaKey(tombstonePrefix, descriptor.ID), &known); err != nil {
		return err
	}
	_, isNewer := descriptor.FindReplicaByID(incoming.Self)
	if r := s.findReplica(descriptor.ID); r != nil {
		if current := &r.view.Load().state; current.Self == incoming.Self {
			isNewer = isNewer && incoming.Applied.Index > current.Applied.Index
		} else {
			known = current.Descriptor
		}
	}
	// The tombstone of an earlier replica on this node may already list the new one.
	_, isSuccessor := known.FindReplicaByID(incoming.Self)
	if !isNewer || descriptor.Generation <= known.Generation && (known.ID != descriptor.ID || !isSuccessor) {
		return fmt.Errorf("%w: the snapshot of shard %s at index %d is stale",
			core.ErrPrecondition, descriptor.ID, incoming.Applied.Index)
	}
	if overlapping := s.listOverlapping(descriptor); len(overlapping) > 0 {
		return fmt.Errorf("%w: the snapshot of shard %s overlaps shard %s",
			core.ErrPrecondition, descriptor.ID, overlapping[0].id)
	}
	return nil
}

func (s *Store) installSnapshot(ctx context.Context, incoming *fsm.State, table *snapshotTable) error {
	if err := s.lockRanges(ctx); err != nil {
		return err
	}
	defer s.unlockRanges()
	previous := s.findReplica(incoming.Descriptor.ID)
	if previous != nil {
		previous.stop()
	}
	err := errors.Join(s.group.Context().Err(), s.checkSnapshot(incoming))
	if err == nil {
		err = table.finishFile(s.config.DB, incoming, previous)
	}
	if err != nil {
		if previous != nil {
			_, restartErr := s.startReplica(previous.state, previous.recovery)
			err = errors.Join(err, s.stopOnError(restartErr))
		}
		return err
	}
	if previous == nil {
		// The ingestion must not outlive the unsynced split or removal that vacated its range.
		s.writer.flushWrites()
	} else if previous.state.Descriptor.End != incoming.Descriptor.End {
		tx := fsm.NewStoreWrite(s.config.DB)
		s.retainRows(tx, previous, incoming.Descriptor)
		if err := tx.Commit(pebble.Sync); err != nil {
			return s.stopOnError(fmt.Errorf("retain the rows of shard %s: %w", previous.id, err))
		}
	}
	if err := s.config.DB.Ingest(context.WithoutCancel(ctx), []string{table.path}); err != nil {
		return s.stopOnError(fmt.Errorf("ingest snapshot of shard %s: %w", incoming.Descriptor.ID, err))
	}
	// A replica that this node has no record of may still have existed on a newer disk.
	var inherited recovery
	hasTombstone, err := database.Get(s.config.DB, fsm.MakeReplicaKey(tombstonePrefix, incoming.Descriptor.ID),
		&shard.Descriptor{})
	isFirstReplica := previous == nil && !hasTombstone && err == nil
	if previous != nil && previous.state.Self == incoming.Self {
		coverage.Mark("snapshot replaced a lagging replica")
		inherited = previous.recovery
	} else if isFirstReplica && s.isYoungerThanProcess(&incoming.Descriptor) {
		inherited.phase = recovered
	}
	_, err = s.startReplica(*incoming, inherited)
	s.config.Logger.Info("installed snapshot", "shard", incoming.Descriptor.ID, "index", incoming.Applied.Index)
	return s.stopOnError(err)
}

type snapshotTable struct {
	*sstable.Writer
	path     string
	isClosed bool
}

func (s *Store) createSnapshotTable() (*snapshotTable, error) {
	path := s.config.FS.PathJoin(s.config.SnapshotDirectory, rand.Text())
	file, err := s.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	table := &snapshotTable{path: path, Writer: sstable.NewWriter(objstorageprovider.NewFileWritable(file),
		sstable.WriterOptions{TableFormat: s.config.DB.TableFormat(), FilterPolicy: bloom.FilterPolicy(10)})}
	return table, nil
}

// finishFile adds the new state, and the deletion of the rows that db has in its range and of the log of the stopped
// replica previous, if any. It syncs the file. Range deletions do not affect the rows in the same file.
func (t *snapshotTable) finishFile(db *pebble.DB, incoming *fsm.State, previous *replica) error {
	id, reader := incoming.Descriptor.ID, fsm.NewStoredReader(db, &incoming.Descriptor)
	for own := range reader.ScanStoredSpans(reader.GetKindSpan()) {
		reader.RecordError(t.DeleteRange(own.Lower, own.Upper))
	}
	var failures []error
	if previous != nil {
		logEnd := uint64(math.MaxUint64)
		if previous.state.Self != incoming.Self {
			reader.RecordError(t.Delete(fsm.MakeReplicaKey(hardStatePrefix, id)))
		} else if term, _ := previous.storage.Term(incoming.Applied.Index); term == incoming.Applied.Term {
			logEnd = incoming.Applied.Index + 1 // the later entries may have been acknowledged
		}
		failures = append(failures, t.DeleteRange(makeLogKey(id, 0), makeLogKey(id, logEnd)))
	}
	t.isClosed = true
	failures = append(failures, reader.Err())
	return errors.Join(
		append(failures, t.Set(fsm.MakeReplicaKey(fsm.StatePrefix, id), codec.Encode(incoming)), t.Close())...)
}

// discardFile removes the file, unless Pebble has taken it. Open removes what a failure here leaves.
func (t *snapshotTable) discardFile(fs vfs.FS) {
	if !t.isClosed {
		_ = t.Close()
	}
	_ = fs.Remove(t.path)
}
