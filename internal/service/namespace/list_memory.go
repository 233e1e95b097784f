package namespace

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
)

// Estimates of the memory of a listing, in bytes.
const (
	// A query holds each row in the shard's response, in a frame, and decoded.
	queryCostFactor = 4
	maxRowSize      = core.MaxHiddenPathLength + core.MaxAttributesSize
	// A front end converts each item to a struct of its own, and may escape its path.
	itemCost       = 512
	pathCostFactor = 4
)

// pageMemory reserves the memory of a page while its queries add to it.
type pageMemory struct {
	admission.Reservation
	reservedBytes, usedBytes int64
}

// reserveQueries covers the largest responses to queryCount queries. The last row may exceed query.MaxSize.
func (m *pageMemory) reserveQueries(ctx context.Context, query *listRequest, queryCount int) error {
	responseSize := min(query.Limit*maxRowSize, query.MaxSize)
	return m.resize(ctx, m.usedBytes+queryCostFactor*int64(queryCount*responseSize+(queryCount-1)*maxRowSize))
}

func (m *pageMemory) addFile(file *core.File) {
	m.usedBytes += int64(itemCost+pathCostFactor*len(file.Path)) + file.Attributes.EstimateMemory()
}

// keepUsed leaves the memory of the complete page with the request.
func (m *pageMemory) keepUsed(ctx context.Context) error {
	if err := m.resize(ctx, m.usedBytes); err != nil {
		return err
	}
	m.KeepForResponse()
	return nil
}

func (m *pageMemory) resize(ctx context.Context, byteCount int64) error {
	growth := byteCount - m.reservedBytes
	m.reservedBytes = byteCount
	if growth < 0 {
		m.Shrink(-growth)
		return nil
	}
	return m.Grow(ctx, growth)
}
