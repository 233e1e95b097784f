package multiraft

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// serveSnapshot writes a snapshot to table files, and replaces or creates the replica by ingesting
// them, which is atomic.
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
	files, err := createSnapshotFiles(&s.config)
	if err != nil {
		return err
	}
	defer files.discardFiles()
	for {
		var batch rowBatch
		if err := stream.ReceiveMessage(&batch); err != nil {
			return err
		}
		if len(batch.Rows) == 0 {
			return s.installSnapshot(ctx, &header.State, files)
		}
		watchdog.Reset(snapshotStallTimeout)
		for _, row := range batch.Rows {
			if err := files.addRow(row); err != nil {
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

func (s *Store) installSnapshot(ctx context.Context, incoming *fsm.State, files *snapshotFiles) error {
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
		err = files.finishFiles(s.config.DB, incoming, previous)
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
	if err := s.config.DB.Ingest(context.WithoutCancel(ctx), files.listPaths()); err != nil {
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
