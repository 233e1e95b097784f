package index

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/service/watermark"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// FenceShards waits until the watermark is above epoch, and then raises the floor of every index shard
// above it. Each blob of that epoch is then listed already, or never will be.
func (c *Client) FenceShards(ctx context.Context, tracker *watermark.Tracker, epoch core.Epoch) error {
	err := tracker.WaitUntilAbove(ctx, epoch)
	for isComplete := false; err == nil && !isComplete; {
		isComplete, err = c.raiseFloors(ctx, epoch)
	}
	return err
}

// raiseFloors writes only to the shards whose floor is too low, so that nodes that have started together
// share one log entry. It is incomplete if one of those shards has split or merged meanwhile.
func (c *Client) raiseFloors(ctx context.Context, epoch core.Epoch) (isComplete bool, _ error) {
	getEnd := func(report floorReport) shard.Key { return report.End }
	reports, err := floorQuery.CallAllShards(ctx, c.router, codec.Empty{}, getEnd)
	if err != nil {
		return false, err
	}
	var fences []shard.Call[core.Epoch, shard.Key]
	var expectedEnds []shard.Key
	for _, report := range reports {
		if report.Response.Floor <= epoch {
			fences = append(fences, shard.Call[core.Epoch, shard.Key]{Header: report.Header, Request: epoch})
			expectedEnds = append(expectedEnds, report.Response.End)
		}
	}
	fenceCommand.CallBatch(ctx, c.router, fences)
	for index, fenced := range fences {
		if fenced.Err != nil || fenced.Response != expectedEnds[index] {
			return false, fenced.Err
		}
	}
	return true, nil
}

func serveFloor(_ context.Context, reader *shard.Reader, _ shard.Key, _ *codec.Empty) (floorReport, error) {
	report := floorReport{End: reader.Descriptor().End}
	if reader.LoggedEpoch() != 0 { // The next log entry resets a floor of format 1.
		report.Floor = reader.Floor()
	}
	return report, nil
}

func applyFence(tx *shard.Transaction, _ shard.Key, epoch *core.Epoch) (shard.Key, error) {
	tx.Fence(*epoch)
	return tx.Descriptor().End, nil
}
