package multiraft

import (
	"fmt"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/counters"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// entryOverheadBytes approximates the memory of an entry apart from its data.
	entryOverheadBytes = 200
	// truncationDivisor sets when entries that every replica has are removed: once the log
	// reaches this fraction of Config.MaxLogBytes.
	truncationDivisor = 128
)

// logWrite is one replica's change to its log, and the messages that must wait until it is durable.
type logWrite struct {
	replica *replica
	// mustSync is false for a write that only keeps its messages in order with earlier ones.
	mustSync  bool
	hardState hardState
	entries   []*raftpb.Entry
	// previousLastIndex is the end of the log before this write, which may shorten it.
	previousLastIndex uint64
	local             []*raftpb.Message
	remote            []outboundMessage
	// flushed, if not nil, marks a barrier that has no replica.
	flushed chan struct{}
}

// logWriter appends the logs of all the node's replicas, with one fsync for all that is queued.
type logWriter struct {
	store *Store
	wake  chan struct{}
	// incarnations is the last table that is durable. Each batch includes the changes since.
	incarnations atomic.Pointer[rpc.IncarnationTable]
	batchCount   atomic.Int64
	// valueBuffer is reused by all batches. It belongs to the goroutine of runWriteLoop.
	valueBuffer []byte
	// storageMu covers each append to a replica's storage, which may shorten that log.
	storageMu sync.RWMutex

	mu        sync.Mutex
	queue     []*logWrite
	busySince time.Time // zero while idle
}

// appendToLog completes write from a MsgStorageAppend and queues it.
func (r *replica) appendToLog(write *logWrite, request *raftpb.Message) {
	write.entries, write.previousLastIndex = request.GetEntries(), r.last.Index
	if request.GetTerm() != 0 {
		write.mustSync = request.GetTerm() != r.hardState.Term || request.GetVote() != r.hardState.Vote
		r.hardState = hardState{Term: request.GetTerm(), Vote: request.GetVote(), Commit: request.GetCommit()}
		r.term.Store(r.hardState.Term)
	}
	if count := len(write.entries); count > 0 {
		write.mustSync = true
		if r.leadership != nil {
			counters.LogEntries.WithLabelValues(r.machine.Kind.String()).Add(float64(count))
		}
		r.last = shard.Position{Term: write.entries[count-1].GetTerm(), Index: write.entries[count-1].GetIndex()}
	}
	write.hardState = r.hardState
	for _, reply := range request.GetResponses() {
		if shard.ReplicaID(reply.GetTo()) == r.state.Self {
			write.local = append(write.local, reply)
			continue
		}
		position := shard.Position{Term: reply.GetTerm(), Index: reply.GetIndex()}
		if reply.GetType() == raftpb.MsgAppResp && !reply.GetReject() && position.Compare(r.acknowledged) > 0 {
			r.acknowledged = position
		}
		write.remote = append(write.remote, r.encodeMessage(reply))
	}
	if !write.mustSync && r.pendingWriteCount == 0 {
		r.store.sendMessages(write.remote...)
		r.stepAll(write.local)
		return
	}
	r.pendingWriteCount++
	r.store.writer.enqueueWrite(write)
}

func (w *logWriter) enqueueWrite(write *logWrite) {
	w.mu.Lock()
	w.queue = append(w.queue, write)
	w.mu.Unlock()
	core.Notify(w.wake)
}

// flushWrites returns when all earlier writes to the Pebble store are durable, or the Store has stopped.
func (w *logWriter) flushWrites() {
	barrier := &logWrite{flushed: make(chan struct{})}
	w.enqueueWrite(barrier)
	select {
	case <-barrier.flushed:
	case <-w.store.group.Context().Done():
	}
}

// CountLogWrites returns the number of batches that the Store has appended to its logs.
func (s *Store) CountLogWrites() int64 { return s.writer.batchCount.Load() }

// isStalled reports whether the current batch has taken longer than timeout.
func (w *logWriter) isStalled(timeout time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !w.busySince.IsZero() && time.Since(w.busySince) > timeout
}

func (w *logWriter) runWriteLoop() {
	var writes []*logWrite
	for {
		clear(writes)
		w.mu.Lock()
		writes, w.queue = w.queue, writes[:0]
		w.busySince = time.Time{}
		if len(writes) > 0 {
			w.busySince = time.Now()
		}
		w.mu.Unlock()
		if len(writes) == 0 {
			select {
			case <-w.wake:
				runtime.Gosched() // The appends of several shards arrive together, and should share an fsync.
				continue
			case <-w.store.group.Context().Done():
				return
			}
		}
		if err := w.persistWrites(writes); err != nil {
			_ = w.store.stopOnError(fmt.Errorf("write Raft log: %w", err))
			return
		}
	}
}

// persistWrites makes writes durable, and only then releases the votes and acknowledgements in them.
func (w *logWriter) persistWrites(writes []*logWrite) error {
	tx := &fsm.StoreWrite{Batch: w.store.config.DB.NewBatchWithSize(estimateBatchBytes(writes)), ValueBuffer: w.valueBuffer}
	for _, write := range writes {
		if write.flushed != nil {
			tx.RecordError(tx.Batch.LogData(nil, nil)) // Pebble does not sync an empty batch
		} else if write.mustSync {
			write.encodeRows(tx)
		}
	}
	w.valueBuffer = tx.ValueBuffer
	w.store.work.logWrites.Add(int64(tx.Batch.Count()))
	incarnations := w.store.endpoint.Incarnations().GetTable()
	saveIncarnations(tx, w.incarnations.Load(), incarnations)
	if err := tx.Commit(pebble.Sync); err != nil {
		return err
	}
	w.incarnations.Store(incarnations)
	w.batchCount.Add(1)
	for _, write := range writes {
		if write.flushed != nil {
			close(write.flushed)
			continue
		}
		if err := write.replica.appendDurableEntries(write.entries); err != nil {
			return err
		}
		w.store.sendMessages(write.remote...)
		write.replica.updateInbox(func(queued *inbox) { queued.writes = append(queued.writes, write) })
	}
	return nil
}

func (r *replica) appendDurableEntries(entries []*raftpb.Entry) error {
	r.store.writer.storageMu.Lock()
	defer r.store.writer.storageMu.Unlock()
	return r.storage.Append(entries)
}

// listUnappliedEntries returns the durable entries after the applied index.
func (r *replica) listUnappliedEntries() ([]*raftpb.Entry, error) {
	r.store.writer.storageMu.RLock()
	defer r.store.writer.storageMu.RUnlock()
	lastIndex, _ := r.storage.LastIndex()
	if lastIndex <= r.state.Applied.Index {
		return nil, nil
	}
	return r.storage.Entries(r.state.Applied.Index+1, lastIndex+1, math.MaxUint64)
}

// estimateBatchBytes lets the batch of writes be allocated once. Pebble would double it from 1 KiB.
func estimateBatchBytes(writes []*logWrite) (byteCount int) {
	for _, write := range writes {
		for _, raftEntry := range write.entries {
			byteCount += entryOverheadBytes + len(raftEntry.GetData())
		}
	}
	return byteCount
}

func (w *logWrite) encodeRows(tx *fsm.StoreWrite) {
	id := w.replica.id
	tx.SetRaw(fsm.MakeReplicaKey(hardStatePrefix, id), &w.hardState)
	lastIndex := w.previousLastIndex
	for _, raftEntry := range w.entries {
		lastIndex = raftEntry.GetIndex()
		tx.SetRaw(makeLogKey(id, lastIndex), new(newEntry(raftEntry)))
	}
	deleteLogEntries(tx, id, lastIndex+1, w.previousLastIndex)
}

// deleteLogEntries uses point deletions, because range deletions slow every read of a memtable.
func deleteLogEntries(w *fsm.StoreWrite, id shard.ID, firstIndex, lastIndex uint64) {
	for index := firstIndex; index <= lastIndex; index++ {
		w.RecordError(w.Batch.Delete(makeLogKey(id, index), nil))
	}
}

// countLogBytes sets the replica's part of Store.logBytes, and returns that total.
func (r *replica) countLogBytes(byteCount int) int64 {
	delta := byteCount - r.countedLogBytes
	r.countedLogBytes = byteCount
	return r.store.logBytes.Add(int64(delta))
}

// exceedsLogShare reports whether all logs together exceed Config.MaxTotalLogBytes, and this one its equal share.
func (r *replica) exceedsLogShare() bool {
	limit := r.store.config.MaxTotalLogBytes
	// A share can be less than a busy shard writes during one snapshot, which would then be repeated without end.
	return r.countLogBytes(r.appliedLogBytes) > limit && r.acceptedSnapshotCount.Load() == 0 &&
		int64(r.appliedLogBytes*len(r.store.listReplicas())) > limit
}

// truncateLog removes the applied entries that every replica has, and further ones while the log exceeds
// Config.MaxLogBytes or its share. A replica that needs those gets a snapshot.
func (r *replica) truncateLog(tx *fsm.StoreWrite) {
	limit, firstIndex := r.store.config.MaxLogBytes, r.state.Truncated.Index+1
	lastIndex := min(r.replicatedIndex, r.state.Applied.Index)
	isTooLong := r.exceedsLogShare() || r.appliedLogBytes > limit
	if isTooLong {
		lastIndex = max(lastIndex, (firstIndex+r.state.Applied.Index)/2)
	}
	if !isTooLong && r.appliedLogBytes < limit/truncationDivisor || lastIndex < firstIndex {
		return
	}
	removed, err := r.storage.Entries(firstIndex, lastIndex+1, math.MaxUint64)
	tx.RecordError(err)
	for _, raftEntry := range removed {
		r.appliedLogBytes -= entryOverheadBytes + len(raftEntry.GetData())
		r.state.Truncated = shard.Position{Term: raftEntry.GetTerm(), Index: raftEntry.GetIndex()}
	}
	r.countLogBytes(r.appliedLogBytes)
	deleteLogEntries(tx, r.id, firstIndex, lastIndex)
	tx.RecordError(r.storage.Compact(lastIndex))
}
