package index

import (
	"context"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/service/watermark"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// FenceShards waits until the watermark is above epoch, and then raises the floor of every index shard
// above it, with pause between two shards. Each blob of that epoch is then listed already, or never will be.
func (c *Client) FenceShards(
	ctx context.Context, tracker *watermark.Tracker, epoch core.Epoch, pause time.Duration,
) error {
	if err := tracker.WaitUntilAbove(ctx, epoch); err != nil {
		return err
	}
	for start := shard.Key(""); ; core.Sleep(ctx, pause) {
		end, err := c.fenceShard(ctx, start, epoch)
		if err != nil || end == "" {
			return err
		}
		start = end
	}
}

// fenceShard returns the end of the shard that has key. It writes only if the floor is too low, so that nodes
// that have started together share one log entry. Floors only rise, so a stale report is safe.
func (c *Client) fenceShard(ctx context.Context, key shard.Key, epoch core.Epoch) (shard.Key, error) {
	header := fsm.Header{Key: key}
	report, err := floorQuery.Call(ctx, c.router, header, &codec.Empty{})
	if err != nil || report.Floor > epoch {
		return report.End, err
	}
	return fenceCommand.Call(ctx, c.router, header, &epoch)
}

func serveFloor(_ context.Context, reader *fsm.Reader, _ shard.Key, _ *codec.Empty) (floorReport, error) {
	report := floorReport{End: reader.Descriptor().End}
	if reader.LoggedEpoch() != 0 { // The next log entry resets a floor of format 1.
		report.Floor = reader.Floor()
	}
	return report, nil
}

func applyFence(tx *fsm.Transaction, _ shard.Key, epoch *core.Epoch) (shard.Key, error) {
	tx.Fence(*epoch)
	return tx.Descriptor().End, nil
}
