package upload

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

const (
	// MaxSpooledBlockCount bounds the page cache of one spool. A longer duplicate is bound by the disks, to
	// which compression sends fewer bytes. See journal/compression-timing.md.
	MaxSpooledBlockCount = 128
	// The spool of a whole body keeps up to maxMemoryBlockCount blocks in optional memory, which is cheaper than the page
	// cache. It does so only for maxMemoryDelay after its start, so that a slow client holds little.
	maxMemoryBlockCount = 64
	maxMemoryDelay      = 500 * time.Millisecond
)

var errSpoolStalled = fmt.Errorf("%w: the local disk does not respond", core.ErrUnavailable)

// spool holds an upload, or its compressible end, in memory and the local page cache until its hash is known. A duplicate
// is then not compressed, coded or sent to a second host. It is not safe for concurrent use.
type spool struct {
	receiver *receiver
	file     *blob.Spool // nil before the first append
	openedAt time.Time
	blocks   []spooledBlock
	// operations may outlive their timeouts.
	operations sync.WaitGroup
}

type spooledBlock struct {
	// memory is nil for a block that entry locates in the file.
	memory *buffer.Buffer
	entry  blob.SpoolEntry
	end    blob.Checkpoint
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
func (s *spool) appendBlock(block *buffer.Buffer, hashBlock func() blob.Checkpoint) (blob.Checkpoint, error) {
	var entry blob.SpoolEntry
	block.Retain()
	waitForResult := s.startOperation(func() (err error) {
		defer block.Release()
		if s.file == nil {
			if s.file, err = s.receiver.Store.CreateSpool(); err != nil {
				return err
			}
		}
		entry, err = s.file.AppendBlock(block.Data)
		return err
	})
	end := hashBlock()
	if err := waitForResult(hedge.StallDelay); err != nil {
		return end, err
	}
	s.blocks = append(s.blocks, spooledBlock{entry: entry, end: end})
	return end, nil
}

// readBlock returns a reference that the caller must release.
func (s *spool) readBlock(spooled spooledBlock) (*buffer.Buffer, error) {
	if spooled.memory != nil {
		return spooled.memory.Retain(), nil
	}
	block := buffer.New(s.receiver.Store.BlockSize())
	waitForResult := s.startOperation(func() (err error) {
		block.Data, err = s.file.ReadBlock(spooled.entry, block.Data)
		return err
	})
	if err := waitForResult(blobrpc.ProgressTimeout); err != nil {
		return nil, blobrpc.NewUnavailableError(fmt.Errorf("read spooled upload: %w", err))
	}
	return block, nil
}

// openSpool diverts all further blocks to a spool, unless the body is too long or the local disk unfit.
func (u *Upload) openSpool() {
	local := u.uploader.receiver
	status := local.Peers.GetStatus(local.Self)
	isTooLong := u.declaredSize > MaxSpooledBlockCount*int64(local.Store.BlockSize())
	if !isTooLong && status.IsResponsive() && !status.IsFull && local.Group.Enter() {
		u.spool, u.hasSpooled = &spool{receiver: local, openedAt: time.Now()}, true
	}
}

// spoolBlock appends block to the spool and releases it. If the spool fails or is full, the upload
// continues at its destination.
func (u *Upload) spoolBlock(ctx context.Context, block *buffer.Buffer, hashBlock func() blob.Checkpoint) error {
	if u.isSampling && len(u.spool.blocks) < maxMemoryBlockCount && time.Since(u.spool.openedAt) < maxMemoryDelay &&
		u.spoolMemory.TryGrow(buffer.GetCost(len(block.Data))) {
		u.spool.blocks = append(u.spool.blocks, spooledBlock{memory: block, end: hashBlock()})
		return nil
	}
	defer block.Release()
	end, err := u.spool.appendBlock(block, hashBlock)
	if err == nil && len(u.spool.blocks) <= MaxSpooledBlockCount {
		return nil
	}
	if flushErr := u.flushSpool(ctx); flushErr != nil || err == nil {
		return flushErr
	}
	if !errors.Is(err, core.ErrNoSpace) { // the node may have space on its other disks
		u.uploader.Peers.MarkUnresponsive(u.uploader.Self)
	}
	// A stalled write still reads block, which compression would overwrite.
	return u.sendBlock(ctx, buffer.Copy(block), end)
}

// flushSpool sends the spooled blocks, if any, to the destination. After an error the upload cannot be sealed.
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
		u.uploader.Pacers.Bulk.WaitForPermit(ctx)
		block, err := u.spool.readBlock(spooled)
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
	for _, spooled := range closed.blocks {
		spooled.memory.Release()
	}
	u.spoolMemory.Release()
	go func() {
		defer closed.receiver.Group.Leave()
		if closed.operations.Wait(); closed.file != nil {
			closed.receiver.closeUnsealed(closed.file)
		}
	}()
}

func (u *Upload) writeTee(data []byte) {
	if u.tee != nil {
		_, _ = u.tee.Write(data) // It never fails.
	}
}

// HasIncompleteTee reports whether Body.Tee still lacks spooled bytes.
func (u *Upload) HasIncompleteTee() bool { return u.tee != nil && u.spool != nil }

// CompleteTee writes those bytes. After an error, the upload must not be used.
func (u *Upload) CompleteTee() error {
	if !u.HasIncompleteTee() {
		return nil
	}
	for _, spooled := range u.spool.blocks {
		block, err := u.spool.readBlock(spooled)
		if err != nil {
			return err
		}
		u.writeTee(block.Data)
		block.Release()
	}
	u.tee = nil
	return nil
}
