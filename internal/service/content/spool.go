package content

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// maxSpooledBlockCount bounds the page cache of one spool. A longer duplicate is bound by the disks, to
// which compression sends fewer bytes. See journal/compression-timing.md.
const maxSpooledBlockCount = 128

var errSpoolStalled = fmt.Errorf("%w: the local disk does not respond", core.ErrUnavailable)

// spool holds the compressible end of an upload in the local page cache until its hash is known. A
// duplicate is then neither compressed nor sent to a second host. It is not safe for concurrent use.
type spool struct {
	host   *host
	file   *blob.Spool // nil before the first append
	blocks []spooledBlock
	// operations may outlive their timeouts.
	operations sync.WaitGroup
}

type spooledBlock struct {
	entry blob.SpoolEntry
	end   blob.Checkpoint
}

// startOperation runs operation in the background, so that a hung disk costs its caller only a timeout.
func (s *spool) startOperation(operation func() error) (waitForResult func(timeout time.Duration) error) {
	result := make(chan error, 1)
	s.operations.Go(func() { result <- operation() })
	return func(timeout time.Duration) error {
		select {
		case err := <-result:
			return err
		case <-time.After(timeout):
			return errSpoolStalled
		}
	}
}

// appendBlock writes block while it runs hashBlock, whose result it returns even after an error. No
// further block may follow an error.
func (s *spool) appendBlock(block *buffer, hashBlock func() blob.Checkpoint) (blob.Checkpoint, error) {
	var entry blob.SpoolEntry
	block.retain()
	waitForResult := s.startOperation(func() (err error) {
		defer block.release()
		if s.file == nil {
			if s.file, err = s.host.store.CreateSpool(); err != nil {
				return err
			}
		}
		entry, err = s.file.AppendBlock(block.data)
		return err
	})
	end := hashBlock()
	if err := waitForResult(stallDelay); err != nil {
		return end, err
	}
	s.blocks = append(s.blocks, spooledBlock{entry: entry, end: end})
	return end, nil
}

func (s *spool) readBlock(entry blob.SpoolEntry) (*buffer, error) {
	block := newBuffer(s.host.store.BlockSize())
	waitForResult := s.startOperation(func() (err error) {
		block.data, err = s.file.ReadBlock(entry, block.data)
		return err
	})
	if err := waitForResult(progressTimeout); err != nil {
		return nil, newUnavailableError(fmt.Errorf("read spooled upload: %w", err))
	}
	return block, nil
}

// openSpool diverts all further blocks to a spool, unless the body is too long or the local disk unfit.
func (u *Upload) openSpool(declaredSize int64) {
	local := u.uploader.host
	state := local.peers.getState(local.self)
	isTooLong := declaredSize > maxSpooledBlockCount*int64(local.store.BlockSize())
	if !isTooLong && !state.isSlow() && !state.isFull() && local.group.Enter() {
		u.spool, u.hasSpooled = &spool{host: local}, true
	}
}

// spoolBlock appends block to the spool and releases it. If the spool fails or is full, the upload
// continues on the sessions.
func (u *Upload) spoolBlock(ctx context.Context, block *buffer, hashBlock func() blob.Checkpoint) error {
	defer block.release()
	end, err := u.spool.appendBlock(block, hashBlock)
	if err == nil && len(u.spool.blocks) <= maxSpooledBlockCount {
		return nil
	}
	if flushErr := u.flushSpool(ctx); flushErr != nil || err == nil {
		return flushErr
	}
	if !isNoSpace(err) { // the node may have space on its other disks
		u.uploader.peers.markSlow(u.uploader.self)
	}
	// A stalled write still reads block, which compression would overwrite.
	return u.sendBlock(ctx, copyBuffer(block), end)
}

// flushSpool sends the spooled blocks, if any, to the sessions. After an error the upload cannot be sealed.
func (u *Upload) flushSpool(ctx context.Context) error {
	if u.spool == nil {
		return nil
	}
	defer u.closeSpool()
	coverage.Mark("spooled upload was sent")
	for _, spooled := range u.spool.blocks {
		if !u.hasPipeline {
			u.waitForAppends(ctx)
		}
		u.uploader.bulk.waitForPermit(ctx)
		block, err := u.spool.readBlock(spooled.entry)
		if err != nil {
			return err
		}
		if err := u.sendBlock(ctx, block, spooled.end); err != nil {
			return err
		}
	}
	return nil
}

// closeSpool starts the removal of the spool, if there is one.
func (u *Upload) closeSpool() {
	closed := u.spool
	if closed == nil {
		return
	}
	u.spool = nil
	go func() {
		defer closed.host.group.Leave()
		if closed.operations.Wait(); closed.file != nil {
			closed.host.closeUnsealed(closed.file)
		}
	}()
}
