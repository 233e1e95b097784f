package download

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/erasure"
)

const (
	// A short range has at most 1/shortRangeDivisor of a block. So has a block that is always fetched whole.
	shortRangeDivisor = 8
	// maxRangeRepeats is the number of short ranges of one block after which a node fetches and caches it whole. They
	// have then moved half of its size.
	maxRangeRepeats = 16
)

var getRangeMethod = rpc.NewMethod[rangeRequest, rangeResponse]("content.GetRange").RequireVersion(core.Version5)

func (d *Downloader) getMaxShortRange() int { return d.Store.BlockSize() / shortRangeDivisor }

func (d *Downloader) isShortRange(content core.Content, length int64) bool {
	limit := int64(d.getMaxShortRange())
	return length > 0 && length <= limit && content.Size > limit && d.Endpoint.Versions().IsActive(core.Version5)
}

// rangeData is the reader of a short range.
type rangeData struct {
	*bytes.Reader
	reservation admission.Reservation
}

func (r *rangeData) Close() error {
	r.reservation.Release()
	return nil
}

// openShortRange returns the verified bytes [offset, offset+length), without moving their whole blocks if it can.
func (s *relayedSource) openShortRange(ctx context.Context, offset, length int64) (io.ReadCloser, error) {
	opened, blockCost := &rangeData{reservation: admission.NewReservation(ctx)}, buffer.GetCost(s.layout.GetDataSize(0))
	if err := opened.reservation.Grow(ctx, blockCost+length); err != nil {
		return nil, err
	}
	data := make([]byte, length)
	for remaining := data; len(remaining) > 0; {
		index, start := offset/s.layout.BlockSize, int(offset%s.layout.BlockSize)
		part := remaining[:min(len(remaining), s.layout.GetDataSize(index)-start)]
		if !s.tryPartialRead(ctx, index, start, part) {
			if err := s.copyFromBlock(ctx, index, start, part); err != nil {
				opened.reservation.Release()
				return nil, fmt.Errorf("read content %s at offset %d: %w", s.layout.Fingerprint, offset, err)
			}
		}
		remaining, offset = remaining[len(part):], offset+int64(len(part))
	}
	opened.reservation.Shrink(blockCost)
	opened.Reader = bytes.NewReader(data)
	return opened, nil
}

// copyFromBlock fills destination with the bytes at start of block index, which it fetches whole.
func (s *relayedSource) copyFromBlock(ctx context.Context, index int64, start int, destination []byte) error {
	block, err := s.fetchBlock(ctx, index)
	if err != nil {
		return err
	}
	content := block.keepForm(false)
	defer content.Release()
	copy(destination, content.Data[start:])
	return nil
}

// tryPartialRead is copyFromBlock without the transfer of the block. It makes one attempt, and leaves failover and the
// report of damage to copyFromBlock.
func (s *relayedSource) tryPartialRead(ctx context.Context, index int64, start int, destination []byte) bool {
	d, key, sources := s.downloader, newBlockKey(s.layout, index), s.sources.Load()
	if d.Cache.hasBlock(key) || d.Cache.Capacity > 0 && d.rangeCounts.RecordRequest(key) > maxRangeRepeats {
		return false
	}
	host, hasReplica := d.Placer.NewReadSelector(sources.replicas)(nil)
	if !hasReplica {
		if sources.coded == nil {
			return false
		}
		codedCtx, cancel := context.WithTimeout(ctx, refreshDelay)
		defer cancel()
		row, err := sources.coded.readRow(codedCtx, index, sources.coded.readUnverifiedRange)
		if err != nil || row.Block.Length <= d.getMaxShortRange() {
			return false
		}
		if len(row.Descriptor) > 0 && row.Block.Length == s.layout.GetDataSize(index) {
			return sources.coded.readSlices(codedCtx, index, row, start, destination) == nil
		}
		host = sources.coded.findMainHost(row.Block)
	}
	request := &rangeRequest{Content: sources.listed, Index: index, Start: start, Length: len(destination)}
	return host != d.Self && d.Peers.GetStatus(host).IsResponsive() && d.requestRange(ctx, host, request, destination)
}

// readSlices fills destination from the slices of a raw block that cover it, and verifies their checksums.
func (s *codedSource) readSlices(ctx context.Context, index int64, row erasure.Row, start int, destination []byte) error {
	layout := s.state.layout
	alignedStart, alignedEnd := layout.AlignToSlices(index, start, start+len(destination))
	scratch := buffer.New(alignedEnd - alignedStart)
	defer scratch.Release()
	if err := s.readUnverifiedRange(ctx, row.Block.Offset+int64(alignedStart), scratch.Data); err != nil {
		return err
	}
	if err := layout.VerifySlices(index, row.Descriptor, alignedStart, scratch.Data); err != nil {
		return err
	}
	coverage.Mark("range read from slices")
	copy(destination, scratch.Data[start-alignedStart:])
	return nil
}

// findMainHost returns the node that has the largest part of block.
func (s *codedSource) findMainHost(block erasure.Range) core.NodeID {
	largest := slices.MaxFunc(s.Layout.MapRange(block), func(a, b erasure.Extent) int { return a.Length - b.Length })
	return s.Locations[largest.Fragment].Node
}

// requestRange has host decode and verify the block, and reports whether it has filled destination.
func (d *Downloader) requestRange(ctx context.Context, host core.NodeID, request *rangeRequest, destination []byte) bool {
	callCtx, cancel := context.WithTimeout(ctx, d.getRangeTimeout(request.Content))
	defer cancel()
	response, err := getRangeMethod.Call(callCtx, d.Endpoint, host, request)
	if err != nil && ctx.Err() == nil && callCtx.Err() != nil {
		d.Peers.MarkUnresponsive(host)
	}
	return err == nil && len(response.Data) == len(destination) && copy(destination, response.Data) > 0
}

// serveGetRange reads a block that lies wholly or mostly on this node, and returns a part of its content.
func (d *Downloader) serveGetRange(ctx context.Context, request *rangeRequest) (*rangeResponse, error) {
	source := &relayedSource{fetcher: d.newFetcher(request.Content, nil, false)}
	if request.Index < 0 || request.Index >= source.layout.CountBlocks() || request.Start < 0 || request.Length < 0 ||
		request.Length > source.layout.GetDataSize(request.Index)-request.Start {
		return nil, fmt.Errorf("%w: content %s has no %d bytes at offset %d of block %d",
			core.ErrInvalid, request.Content.Fingerprint, request.Length, request.Start, request.Index)
	}
	coverage.Mark("range read by the host of its block")
	data := make([]byte, request.Length)
	return &rangeResponse{Data: data}, source.copyFromBlock(ctx, request.Index, request.Start, data)
}
