package namespace

import (
	"context"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A shard's watermark is the lower of its floor and the epoch of its oldest acquisition. The index
// has every ref that the shard links, or ever will, with an epoch below it. Rows follow their keys
// and floors never fall, so the watermark of a key only rises, and a report of any age is safe.
//
// The cluster's watermark is the lowest of reports that cover all keys. The leader of the first shard
// collects it, and only on request, so that an idle cluster writes nothing.

const (
	// watermarkPollTimeout bounds the wait of one query for a round.
	watermarkPollTimeout = time.Second
	// collectionRetryInterval separates the rounds that wait for a shard or for its acquisitions.
	collectionRetryInterval = 500 * time.Millisecond
)

// RaiseWatermark asks for the cluster's watermark to reach target, and returns its value after a short
// wait. Links with a lower epoch are fenced from then on.
func (c Client) RaiseWatermark(ctx context.Context, target core.Epoch) (core.Epoch, error) {
	return watermarkQuery.Call(ctx, c.router, shard.Header{}, &target)
}

func serveReport(_ context.Context, reader *shard.Reader, _ shard.Key, _ *codec.Empty) (watermarkReport, error) {
	report := watermarkReport{Floor: reader.Floor(), Watermark: reader.Floor(), End: reader.Descriptor().End}
	var acquisition Acquisition
	for _, value := range reader.Scan(shard.Row{Table: acquisitionTable}) {
		reader.Decode(value, &acquisition)
		report.Watermark = min(report.Watermark, acquisition.Epoch)
	}
	return report, nil
}

func applyRaiseFloor(tx *shard.Transaction, _ shard.Key, floor *core.Epoch) (codec.Empty, error) {
	tx.Fence(*floor - 1)
	return codec.Empty{}, nil
}

// watermarkCollector lets all requests for the cluster's watermark share its rounds.
type watermarkCollector struct {
	requested chan struct{}

	mu        sync.Mutex
	target    core.Epoch
	watermark core.Epoch
	// raised is closed and replaced when watermark rises.
	raised chan struct{}
}

func newWatermarkCollector() *watermarkCollector {
	return &watermarkCollector{requested: make(chan struct{}, 1), raised: make(chan struct{})}
}

// raiseTo raises the fields to the arguments, and returns them.
func (c *watermarkCollector) raiseTo(target, watermark core.Epoch) (_, _ core.Epoch, raised <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.target = max(c.target, target)
	if watermark > c.watermark {
		close(c.raised)
		c.watermark, c.raised = watermark, make(chan struct{})
	}
	return c.target, c.watermark, c.raised
}

func (c *watermarkCollector) serveWatermark(
	ctx context.Context, _ *shard.Reader, _ shard.Key, target *core.Epoch,
) (core.Epoch, error) {
	ctx, cancel := context.WithTimeout(ctx, watermarkPollTimeout)
	defer cancel()
	for {
		_, watermark, raised := c.raiseTo(*target, 0)
		if watermark >= *target || ctx.Err() != nil {
			return watermark, nil
		}
		core.Notify(c.requested)
		select {
		case <-raised:
		case <-ctx.Done():
		}
	}
}

// runRounds is the task that collects the watermark until it has reached the target.
func (c *watermarkCollector) runRounds(ctx context.Context, leader *shard.Leader) {
	if leader.GetStatus().Descriptor.Start != "" {
		return
	}
	for ctx.Err() == nil {
		target, watermark, _ := c.raiseTo(0, 0)
		if watermark >= target {
			select {
			case <-c.requested:
			case <-ctx.Done():
			}
			continue
		}
		watermark, hasRaisedFloors := collectWatermark(ctx, leader.Router(), target)
		c.raiseTo(0, watermark)
		if watermark < target && !hasRaisedFloors {
			coverage.Mark("watermark waited for a shard")
			core.Sleep(ctx, collectionRetryInterval)
		}
	}
}

// collectWatermark returns the cluster's watermark, or zero if a shard does not answer. It then raises
// the floors that are below target.
func collectWatermark(ctx context.Context, router *shard.Router, target core.Epoch) (_ core.Epoch, hasRaisedFloors bool) {
	getEnd := func(report watermarkReport) shard.Key { return report.End }
	reports, err := reportQuery.CallAllShards(ctx, router, codec.Empty{}, getEnd)
	if err != nil {
		return 0, false
	}
	type raiseCall = shard.Call[core.Epoch, codec.Empty]
	var raises []raiseCall
	watermark := reports[0].Response.Watermark
	for _, report := range reports {
		watermark = min(watermark, report.Response.Watermark)
		if report.Response.Floor < target {
			raises = append(raises, raiseCall{Header: report.Header, Request: target})
		}
	}
	raiseFloorCommand.CallBatch(ctx, router, raises)
	return watermark, len(raises) > 0
}
