package blob

import (
	"bufio"
	"context"
	"errors"
	"sync"
	"time"
)

// groupCommitDelay is how long the seal of a fragment waits for others that can share its write and its sync.
const groupCommitDelay = time.Second

// commitQueue holds the seals that wait for the next append to a disk.
type commitQueue struct {
	mu       sync.Mutex
	requests []*commitRequest
}

type commitRequest struct {
	// source reads the upload file, which is only in the page cache.
	source *Reader
	result chan PutResult
}

// commitBlob appends source to the active extent as a durable, pending blob. The first caller commits for all.
func (x *extentSet) commitBlob(source *Reader) PutResult {
	request, queue := &commitRequest{source: source, result: make(chan PutResult, 1)}, &x.commits
	queue.mu.Lock()
	queue.requests = append(queue.requests, request)
	isLeader := len(queue.requests) == 1
	queue.mu.Unlock()
	if isLeader {
		time.Sleep(groupCommitDelay)
		x.mount.extentLock.acquire()
		queue.mu.Lock()
		batch := queue.requests
		queue.requests = nil
		queue.mu.Unlock()
		result := x.commitBatch(batch)
		x.mount.extentLock.release()
		for _, member := range batch {
			member.result <- result
		}
	}
	return <-request.result
}

func (x *extentSet) commitBatch(batch []*commitRequest) PutResult {
	x.isAppending.Store(true)
	defer x.isAppending.Store(false)
	extent, writer, err := x.openActiveExtent()
	if err != nil {
		return PutResult{Err: classifyWriteError(err)}
	}
	config := x.mount.config
	appended := &run{extent: x.mount.getExtentID(extent), end: writer.offset, config: config}
	output := bufio.NewWriterSize(writer, config.BlockSize)
	for _, request := range batch {
		err = errors.Join(err, appended.copyBlob(context.Background(), request.source, output))
	}
	err = errors.Join(err, appended.readErr, output.Flush(), writer.syncRun(), writer.file.Close())
	epoch := config.Epochs.Now()
	if err == nil {
		err = updateEach(x.catalog, appended.copies, func(t *transaction, r relocation) error {
			r.copy.Epoch = epoch
			t.replaceRecord(r.source.key, nil, &r.copy)
			return nil
		})
	}
	if err == nil {
		err = errors.Join(x.recordLength(extent, appended.end), x.catalog.syncCatalog())
	}
	if err != nil {
		x.abandonExtent(extent)
	} else if appended.end >= config.ExtentSize {
		x.active.Store(0)
	}
	return PutResult{Epoch: epoch, Err: err}
}
