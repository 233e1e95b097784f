package upload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/erasure"
)

// codedStream erasure-codes the blocks of a body on a goroutine of its own, and is the erasure.Sink that sends the cells.
// It continues without the hosts that fail or stall, as long as the others can yield the content.
type codedStream struct {
	uploader *Uploader
	hasher   *blob.ContentHasher
	ctx      context.Context
	cancel   context.CancelCauseFunc
	// fragments has one element for each index. Some of their sessions may have ended.
	fragments []*fragmentUpload
	queue     chan operation
	isClosed  bool
	// hasRebuilt is set by the first rebuildPlaceholders.
	hasRebuilt bool

	// The goroutine owns these fields until it closes ended.
	ended   chan struct{}
	layout  erasure.Layout
	buffers []*buffer.Buffer
	// isNew is that of the last block.
	isNew bool
}

func (u *Uploader) startCodedStream(scheme core.Scheme, sessions []*session, hasher *blob.ContentHasher) *codedStream {
	encoding := core.Encoding{ID: core.NewID[core.EncodingID](), Scheme: scheme, Format: core.StreamFormat2}
	s := &codedStream{
		uploader: u, hasher: hasher, layout: erasure.NewLayout(&encoding, u.Store.BlockSize()),
		queue: make(chan operation, sampleBlockCount), ended: make(chan struct{}),
	}
	s.ctx, s.cancel = context.WithCancelCause(u.Group.Context())
	for index, opened := range sessions {
		s.fragments = append(s.fragments,
			&fragmentUpload{fragment: index, node: opened.node, session: opened, hasher: blob.NewFragmentHasher(true)})
	}
	go func() {
		defer close(s.ended)
		err := s.encodeBlocks()
		if buffer.ReleaseAll(s.buffers); core.IsLost(err) { // A failed verification is no loss of stored content.
			err = blobrpc.NewUnavailableError(err)
		}
		if err != nil {
			s.cancel(fmt.Errorf("code upload: %w", err))
		}
	}()
	return s
}

func (s *codedStream) getError() error { return blobrpc.ClassifyWriteError(context.Cause(s.ctx)) }

// queueBlock takes over the reference to op.block.
func (s *codedStream) queueBlock(ctx context.Context, op operation) error {
	select {
	case s.queue <- op:
		return nil
	case <-s.ctx.Done():
		return s.getError()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// finishStream follows the last block, and returns once the live sessions have sent all cells. It is idempotent.
func (s *codedStream) finishStream(ctx context.Context) error {
	if !s.isClosed {
		s.isClosed = true
		close(s.queue)
	}
	select {
	case <-s.ended:
	case <-ctx.Done():
		return blobrpc.ClassifyWriteError(ctx.Err())
	}
	if s.ctx.Err() != nil {
		return s.getError()
	}
	return nil
}

// close starts the removal of the unsealed bytes on all hosts.
func (s *codedStream) close() {
	s.cancel(errSessionClosed)
	for _, fragment := range s.fragments {
		fragment.session.close()
	}
}

func (s *codedStream) encodeBlocks() error {
	encoder, err := erasure.NewEncoder(s.layout, s)
	for err == nil {
		select {
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		case op, isOpen := <-s.queue:
			if !isOpen {
				s.layout, err = encoder.Finish(s.hasher.AppendDescriptor)
				s.waitForCells()
				return err
			}
			<-op.compressed
			s.isNew = op.command.IsNew
			err = encoder.AppendBlock(op.block.Data)
			op.block.Release()
		}
	}
	return err
}

// Allocate implements erasure.Sink.
func (s *codedStream) Allocate(size int) []byte {
	allocated := buffer.New(size)
	s.buffers = append(s.buffers, allocated)
	return allocated.Data
}

// VerifyBlock implements erasure.Sink.
func (s *codedStream) VerifyBlock(index int64, stored []byte) error {
	return s.hasher.VerifyStoredBlock(index, stored)
}

// WriteStripe implements erasure.Sink. The sessions send one stripe while the next is filled.
func (s *codedStream) WriteStripe(cells [][]byte) error {
	s.waitForCells()
	live := s.listLiveFragments()
	if len(live) < s.layout.DataCount {
		return s.describeFailures()
	}
	for _, fragment := range live {
		cell := cells[fragment.fragment]
		index := slices.IndexFunc(s.buffers, func(b *buffer.Buffer) bool { return &b.Data[0] == &cell[0] })
		op := operation{block: s.buffers[index], result: make(chan core.Epoch, 1)}
		op.command = uploadCommand{
			Kind: commandAppend, Checkpoint: fragment.hasher.HashCell(cell), Size: int64(len(cell)), IsNew: s.isNew,
		}
		s.buffers, cells[fragment.fragment] = slices.Delete(s.buffers, index, index+1), nil
		fragment.session.lastAppend = op.result
		fragment.session.queue <- op // It is empty.
	}
	return nil
}

func (s *codedStream) listLiveFragments() []*fragmentUpload {
	return slices.DeleteFunc(slices.Clone(s.fragments), func(f *fragmentUpload) bool { return f.session.ctx.Err() != nil })
}

// waitForCells returns once no live session holds a cell. After each hedge.StallDelay, it ends the sessions that are
// behind if the others leave a spare fragment. Otherwise the cause is load, or their own timeout follows. It waits for
// fallbackDelay before it gives up the acknowledgement with fragments for a host that is reachable.
func (s *codedStream) waitForCells() {
	start, ticker := time.Now(), time.NewTicker(hedge.StallDelay)
	defer ticker.Stop()
	for _, fragment := range s.fragments {
		for target := fragment.session; target.lastAppend != nil; {
			select {
			case <-target.lastAppend:
				target.lastAppend = nil
			case <-target.ctx.Done():
				target.lastAppend = nil
				s.recordFailure(target)
			case <-ticker.C:
				s.cancelStalledSessions(time.Since(start) >= fallbackDelay)
			}
		}
	}
}

func (s *codedStream) cancelStalledSessions(acceptsFallback bool) {
	var stalled []*session
	var others []core.NodeID
	for _, fragment := range s.listLiveFragments() {
		if fragment.session.hasAppended() {
			others = append(others, fragment.node)
		} else {
			stalled = append(stalled, fragment.session)
		}
	}
	mayCancel := acceptsFallback || s.canAcknowledge(others)
	for _, late := range stalled {
		if len(others) > s.layout.DataCount && (mayCancel || s.uploader.isUnreachable(late.node)) {
			late.cancel(errSessionStalled)
		}
	}
}

func (s *codedStream) canAcknowledge(nodes []core.NodeID) bool {
	return s.uploader.topologies.GetTopology().CanAcknowledgeFragments(s.layout.Scheme, nodes)
}

func (s *codedStream) recordFailure(failed *session) {
	if s.ctx.Err() == nil {
		err := fmt.Errorf("upload to node %s: %w", failed.node, failed.getError())
		s.uploader.Peers.RecordFailure(failed.node, err)
		s.uploader.Logger.Warn("upload continues without a host", "error", err)
	}
}

// describeFailures returns core.ErrNoSpace if that has ended all failed sessions, and otherwise core.ErrUnavailable.
func (s *codedStream) describeFailures() error {
	class, text := core.ErrNoSpace, ""
	for _, fragment := range s.fragments {
		if fragment.session.ctx.Err() == nil {
			continue
		}
		err := fragment.session.getError()
		if text += fmt.Sprintf("; node %s: %v", fragment.node, err); !errors.Is(err, core.ErrNoSpace) {
			class = core.ErrUnavailable
		}
	}
	return fmt.Errorf("%w: too few hosts stored a fragment (%d required)%s", class, s.layout.DataCount, text)
}
