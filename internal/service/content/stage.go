package content

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// sealCount is the number of hosts on which a save is durable before it is acknowledged.
const sealCount = 2

// Upload is a hashed body whose bytes are held but not durable. It is not safe for concurrent use.
type Upload struct {
	service     *Service
	fingerprint core.Fingerprint
	size        int64
	isNew       bool
	// A small body is in memory, and a large one in sessions.
	memory   *buffer
	sessions []*session
}

func (s *Service) isSmall(size int64) bool { return size <= int64(s.store.SmallLimit()) }

// Stage reads body to io.EOF and hashes it. size is its length, or core.UnknownSize. A small body
// stays in memory; a large one streams to two hosts, unsealed. The caller must close the Upload.
func (s *Service) Stage(ctx context.Context, body io.Reader, size int64) (*Upload, error) {
	return s.stageBody(ctx, &Upload{service: s}, body, size)
}

// StageNew is Stage for a body that the index was just seen to lack. A large one goes straight to
// the disks, whereas Stage hopes to discard a duplicate in the page cache.
func (s *Service) StageNew(ctx context.Context, body io.Reader, size int64) (*Upload, error) {
	return s.stageBody(ctx, &Upload{service: s, isNew: true}, body, size)
}

func (s *Service) stageBody(ctx context.Context, upload *Upload, body io.Reader, size int64) (*Upload, error) {
	source := &bodyReader{body: body, declaredSize: size, blockSize: s.store.BlockSize()}
	if err := source.checkSize(); err != nil {
		return nil, err
	}
	var first *buffer
	var err error
	if s.isSmall(size) { // includes core.UnknownSize
		if first, err = source.readBlock(); err != nil {
			return nil, err
		}
		if source.isAtEnd && s.isSmall(source.size) {
			upload.memory, upload.size = shrinkBuffer(first), source.size
			upload.fingerprint = sha256.Sum256(upload.memory.data)
			return upload, nil
		}
	}
	if upload.sessions, err = s.openSessions(ctx, sealCount, size, s.placement.newUploadSelector(size)); err != nil {
		return nil, fmt.Errorf("start upload: %w", err)
	}
	if err := upload.streamBody(ctx, source, first); err != nil {
		upload.Close()
		return nil, err
	}
	return upload, nil
}

// Fingerprint returns the SHA-256 of the body.
func (u *Upload) Fingerprint() core.Fingerprint { return u.fingerprint }

// Size returns the length of the body.
func (u *Upload) Size() int64 { return u.size }

// Close frees the memory, and starts the removal of the unsealed bytes on all hosts. Sealed blobs
// remain. It may be called more than once.
func (u *Upload) Close() {
	u.memory.release()
	closeSessions(u.sessions)
	u.memory, u.sessions = nil, nil
}

// streamBody runs a pipeline: this goroutine reads, a second hashes, and each session writes. first
// is a block that was already read, or nil.
func (u *Upload) streamBody(ctx context.Context, source *bodyReader, first *buffer) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	blocks, hashed := make(chan *buffer, 1), make(chan struct{})
	if first != nil {
		blocks <- first
	}
	digest := sha256.New()
	go func() {
		defer close(hashed)
		for block := range blocks {
			digest.Write(block.data)
			if err := u.appendBlock(ctx, block, blob.GetCheckpoint(digest)); err != nil {
				cancel(err)
			}
			block.release()
		}
	}()
	// net/http cancels ctx before a failed read of a body returns, so readErr may not be its cause.
	var readErr error
	for !source.isAtEnd && ctx.Err() == nil {
		u.service.bulk.waitForTurn(ctx)
		if block, err := source.readBlock(); err != nil {
			readErr = err
			cancel(err)
		} else if len(block.data) > 0 {
			blocks <- block
		} else {
			block.release()
		}
	}
	close(blocks)
	<-hashed
	u.fingerprint, u.size = core.Fingerprint(digest.Sum(nil)), source.size
	return cmp.Or(readErr, context.Cause(ctx))
}

// appendBlock queues block on every session. It drops the sessions that have failed or stalled,
// which Seal replaces, and returns an error if none remains.
func (u *Upload) appendBlock(ctx context.Context, block *buffer, end blob.Checkpoint) error {
	for index := 0; index < len(u.sessions); {
		target := u.sessions[index]
		select {
		case target.queue <- operation{command: uploadCommand{Kind: commandAppend, Checkpoint: end, IsNew: u.isNew}, block: block.retain()}:
			index++
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(stallDelay):
			// If every host is behind, the cause is load, which a replacement would increase.
			if slices.ContainsFunc(u.sessions, func(other *session) bool { return len(other.queue) == 0 && other.ctx.Err() == nil }) {
				target.cancel(errSessionStalled)
			}
		case <-target.ctx.Done():
			err := fmt.Errorf("upload to node %s: %w", target.node, target.getError())
			u.service.peers.recordFailure(target.node, err)
			if u.sessions = slices.Delete(u.sessions, index, index+1); len(u.sessions) == 0 {
				return err
			}
			u.service.logger.Warn("upload continues on one host", "error", err)
		}
	}
	return nil
}

// bodyReader cuts a body into blocks and checks its length.
type bodyReader struct {
	body         io.Reader
	declaredSize int64
	blockSize    int
	size         int64
	isAtEnd      bool
}

// readBlock returns a full block, or at the end of the body a shorter or empty one.
func (r *bodyReader) readBlock() (*buffer, error) {
	capacity := int64(r.blockSize)
	if r.declaredSize >= 0 {
		capacity = min(capacity, r.declaredSize-r.size)
	}
	block := newBuffer(int(capacity))
	space := block.data
	if r.size+capacity == r.declaredSize {
		space = space[:capacity+1] // the extra byte makes the loop reach io.EOF or surplus data
	}
	length := 0
	// io.ReadFull would hide the difference between a short last block and a body that fails with
	// io.ErrUnexpectedEOF, and would drop an error that accompanies the last bytes.
	for length < len(space) && !r.isAtEnd {
		count, err := r.body.Read(space[length:])
		length += count
		if r.isAtEnd = err == io.EOF; err != nil && !r.isAtEnd {
			return nil, fmt.Errorf("read body at offset %d: %w", r.size+int64(length), err)
		}
	}
	block.data = space[:length]
	r.size += int64(length)
	return block, r.checkSize()
}

func (r *bodyReader) checkSize() error {
	switch {
	case max(r.size, r.declaredSize) > core.MaxFileSize:
		return fmt.Errorf("%w: body exceeds %d bytes", core.ErrTooLarge, core.MaxFileSize)
	case r.declaredSize >= 0 && r.size > r.declaredSize:
		return fmt.Errorf("%w: body exceeds the declared %d bytes", core.ErrSizeMismatch, r.declaredSize)
	case r.isAtEnd && r.size < r.declaredSize:
		return fmt.Errorf("%w: body has %d bytes, declared %d", core.ErrSizeMismatch, r.size, r.declaredSize)
	}
	return nil
}
