package coding

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/pacing"
	"github.com/wutong-build/dedupvol/internal/service/content/upload"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// stripeSink is the erasure.Sink of one job.
type stripeSink struct {
	ctx     context.Context
	pacer   *pacing.Pacer
	targets []core.NodeID
	writer  *upload.FragmentWriter
	stream  streamBuilder
	buffers []*buffer.Buffer
}

// Allocate omits the proof of a raw block from its size class, because every buffer has room for that.
func (s *stripeSink) Allocate(size int) []byte {
	allocated := buffer.New(max(size-blob.MaxProofSize, 0))
	s.buffers = append(s.buffers, allocated)
	return allocated.Data[:size]
}

func (s *stripeSink) VerifyBlock(index int64, encoded []byte) error {
	return s.stream.verifyBlock(index, encoded)
}

func (s *stripeSink) WriteStripe(cells [][]byte) error {
	schedule, err := s.pacer.ScheduleBatch(s.ctx,
		pacing.Batch{Count: len(cells), Size: len(cells[0]), Nodes: s.targets})
	if err != nil {
		return err
	}
	return s.writer.AppendCells(s.ctx, cells, schedule)
}
