package multiraft

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/counters"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	snapshotBatchBytes = 256 << 10
	// snapshotStallTimeout ends a transfer in which no batch moves.
	snapshotStallTimeout = 10 * time.Second
	snapshotRetryTicks   = 3
	// snapshotCatchUpTicks is how long a follower gets to fetch the log that follows its snapshot.
	snapshotCatchUpTicks = 50
	maxOutgoingSnapshots = 4
)

// snapshotMethod transfers a shard outside Raft. The receiver accepts the header with an empty
// message or ends the stream, and then receives rowBatch messages.
var snapshotMethod = rpc.NewStreamMethod[snapshotHeader]("shard.snapshot")

// startSnapshot sends the last checkpoint to a follower, unless a transfer is running or just ended.
func (r *replica) startSnapshot(to shard.ReplicaID) {
	member, isMember := r.state.Descriptor.FindReplicaByID(to)
	follower := r.getPeer(to)
	if !isMember || follower.isSendingSnapshot {
		return
	}
	follower.isSendingSnapshot = true
	r.store.group.Go(func() {
		if err := r.sendSnapshot(member); err != nil {
			r.logger.Debug("snapshot failed", "node", member.Node, "error", err)
		}
		r.postFunction(func() {
			follower.hasSnapshot = true
			r.markActive()
		})
		core.Sleep(r.ctx, snapshotRetryTicks*r.store.config.TickInterval)
		r.postFunction(func() {
			follower.isSendingSnapshot = false
			// Raft did not choose the snapshot's index. Reporting a failure makes it assume
			// nothing, and the follower's next heartbeat response tells it where to continue.
			r.raft.ReportSnapshot(uint64(to), raft.SnapshotFailure)
		})
	})
}

func (r *replica) sendSnapshot(to shard.Replica) (err error) {
	if err := r.store.snapshotSlots.Acquire(r.ctx, 1); err != nil {
		return err
	}
	defer r.store.snapshotSlots.Release(1)
	source := r.store.config.DB.NewSnapshot()
	defer func() { err = errors.Join(err, source.Close()) }()
	header := &snapshotHeader{}
	if exists, err := database.Get(
		source,
		fsm.MakeReplicaKey(fsm.StatePrefix, r.id),
		&header.State,
	); !exists ||
		err != nil {
		return errors.Join(errors.New("replica has no readable state"), err)
	}
	header.State.Self, header.State.Truncated = to.ID, header.State.Applied

	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	watchdog := time.AfterFunc(snapshotStallTimeout, cancel)
	defer watchdog.Stop()
	stream, err := snapshotMethod.Open(ctx, r.store.endpoint, to.Node, header)
	if err != nil {
		return err
	}
	defer stream.Close()
	if err = stream.ReceiveMessage(&codec.Empty{}); err == nil {
		recipient := "voter"
		if to.IsLearner {
			recipient = "learner"
		}
		counters.Snapshots.WithLabelValues(recipient).Inc()
		r.acceptedSnapshotCount.Add(1)
		defer func() {
			time.AfterFunc(snapshotCatchUpTicks*r.store.config.TickInterval, func() { r.acceptedSnapshotCount.Add(-1) })
		}()
		if err = sendRows(stream, fsm.NewStoredReader(source, &header.State.Descriptor), watchdog); err == nil {
			err = stream.ReceiveMessage(&codec.Empty{})
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func sendRows(stream *rpc.Stream, reader *fsm.Reader, watchdog *time.Timer) error {
	var batch rowBatch
	batchBytes := 0
	for key, value := range reader.ScanAll() {
		if batchBytes >= snapshotBatchBytes {
			if err := stream.SendMessage(&batch); err != nil {
				return err
			}
			watchdog.Reset(snapshotStallTimeout)
			batch.Rows, batchBytes = batch.Rows[:0], 0
		}
		batch.Rows = append(batch.Rows, fsm.RawRow{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		batchBytes += len(key) + len(value)
	}
	if len(batch.Rows) > 0 {
		reader.RecordError(stream.SendMessage(&batch))
	}
	if reader.Err() != nil {
		return reader.Err()
	}
	return stream.SendMessage(&rowBatch{})
}
