package namespace

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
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
	// raiseBatchSize is the number of shards whose floors a round raises at the same time.
	raiseBatchSize = 16
)

// RaiseWatermark asks for the cluster's watermark to reach target, and returns its value after a short
// wait. Links with a lower epoch are fenced from then on.
func (c Client) RaiseWatermark(ctx context.Context, target core.Epoch) (core.Epoch, error) {
	return watermarkQuery.Call(routing.WithMaxDelay(ctx, watermarkPollTimeout), c.router, fsm.Header{}, &target)
}

func serveReport(_ context.Context, reader *fsm.Reader, _ shard.Key, _ *codec.Empty) (watermarkReport, error) {
	report := watermarkReport{Floor: reader.Floor(), Watermark: reader.Floor(), End: reader.Descriptor().End}
	var acquisition Acquisition
	for _, value := range reader.Scan(fsm.Row{Table: acquisitionTable}) {
		reader.Decode(value, &acquisition)
		report.Watermark = min(report.Watermark, acquisition.Epoch)
	}
	var treeAcquisition TreeAcquisition
	for _, value := range reader.Scan(fsm.Row{Table: treeAcquisitionTable}) {
		reader.Decode(value, &treeAcquisition)
		report.Watermark = min(report.Watermark, treeAcquisition.Epoch)
	}
	return report, nil
}

func applyRaiseFloor(tx *fsm.Transaction, _ shard.Key, floor *core.Epoch) (codec.Empty, error) {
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

// resetWatermark ends a leadership. The next one may be of a shard that a forced recovery has put in its place.
func (c *watermarkCollector) resetWatermark() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.target, c.watermark = 0, 0
}

func (c *watermarkCollector) serveWatermark(
	ctx context.Context, _ *fsm.Reader, _ shard.Key, target *core.Epoch,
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
func (c *watermarkCollector) runRounds(ctx context.Context, leader *multiraft.Leader) {
	if leader.GetStatus().Descriptor.Start != "" {
		return
	}
	defer c.resetWatermark()
	for ctx.Err() == nil {
		target, watermark, _ := c.raiseTo(0, 0)
		if watermark >= target {
			select {
			case <-c.requested:
			case <-ctx.Done():
			}
			continue
		}
		c.raiseShards(ctx, leader.Router(), target)
	}
}

// raiseShards returns once the watermark has reached target. Each round calls only the shards that are
// still below it, so one unavailable shard causes no load on the others.
func (c *watermarkCollector) raiseShards(ctx context.Context, router *routing.Router, target core.Epoch) {
	lagging := keyRange{end: maxKey}.splitByShards(router.Map().List(shard.Namespace))
	for len(lagging) > 0 && ctx.Err() == nil {
		reports, errs := rangeOperation[codec.Empty, watermarkReport]{
			callBatch:   reportQuery.CallBatch,
			newRequest:  func(shard.Key) codec.Empty { return codec.Empty{} },
			getShardEnd: watermarkReport.getEnd,
		}.callRanges(ctx, router, lagging)
		round := watermarkRound{target: target, watermark: target}
		for index, keys := range lagging {
			if errs[index] != nil {
				round.watermark, round.lagging = 0, append(round.lagging, keys)
			} else {
				round.addReports(keys, reports[index])
			}
		}
		c.raiseTo(0, round.watermark)
		raiseFloors(ctx, router, round.raises)
		if lagging = round.lagging; len(lagging) > 0 && len(round.raises) == 0 {
			coverage.Mark("watermark waited for a shard")
			core.Sleep(ctx, collectionRetryInterval)
		}
	}
}

// raiseFloors gives each batch another part of the gathering delay. A busy shard then needs no log entry of its own,
// and those of the others do not coincide on all hosts. No batch waits for a slow shard of another.
func raiseFloors(ctx context.Context, router *routing.Router, raises []raiseCall) {
	const spreadShardCount = 1024 // This many shards use the whole delay.
	var batches sync.WaitGroup
	for index, batch := range slices.Collect(slices.Chunk(raises, raiseBatchSize)) {
		maxDelay := router.GetGatheringDelay() * time.Duration(index*raiseBatchSize) /
			time.Duration(max(len(raises), spreadShardCount))
		batches.Go(func() { raiseFloorCommand.CallBatch(routing.WithMaxDelay(ctx, maxDelay), router, batch) })
	}
	batches.Wait()
}

func (r watermarkReport) getEnd() shard.Key { return cmp.Or(r.End, maxKey) }

type raiseCall = fsm.Call[core.Epoch, codec.Empty]

// watermarkRound is the outcome of one round of reports.
type watermarkRound struct {
	target core.Epoch
	// watermark is at most target, which the keys of earlier rounds have reached.
	watermark core.Epoch
	lagging   []keyRange
	raises    []raiseCall
}

// addReports takes reports that cover keys.
func (r *watermarkRound) addReports(keys keyRange, reports []watermarkReport) {
	slices.SortFunc(reports, func(a, b watermarkReport) int { return cmp.Compare(a.getEnd(), b.getEnd()) })
	isLagging, start := false, keys.start
	for _, report := range reports {
		r.watermark = min(r.watermark, report.Watermark)
		isLagging = isLagging || report.Watermark < r.target
		if report.Floor < r.target && start < keys.end {
			r.raises = append(r.raises, raiseCall{Header: fsm.Header{Key: start}, Request: r.target})
		}
		start = report.getEnd()
	}
	if isLagging {
		r.lagging = append(r.lagging, keys)
	}
}
