package coding

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/buffer"
	"github.com/wutong-build/dedupvol/internal/platform/hedge"
	"github.com/wutong-build/dedupvol/internal/platform/pacing"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
	"github.com/wutong-build/dedupvol/internal/service/content/fragment"
	"github.com/wutong-build/dedupvol/internal/service/content/upload"
)

var rebuildMethod = rpc.NewStreamMethod[Job]("content.Rebuild")

// Rebuild creates a verified, durable, pending blob on each node of targets, for that fragment index of
// content.Encoding, and returns them with their lowest epoch. It copies the listed fragments while they are
// readable, and otherwise decodes others, whose hosts sourceSeed selects. The error is core.ErrContentMissing only
// if too many fragments are definitely lost.
func (c *Coder) Rebuild(
	ctx context.Context, content core.Content, targets map[int]core.NodeID, sourceSeed uint64,
) (map[int]core.Location, core.Epoch, error) {
	return c.runRebuild(ctx, &Job{Content: content, SourceSeed: sourceSeed}, targets)
}

// RebuildUrgently is Rebuild at full speed, for fragments whose hosts have not confirmed them. It needs core.Version5.
func (c *Coder) RebuildUrgently(
	ctx context.Context, content core.Content, targets map[int]core.NodeID,
) (map[int]core.Location, core.Epoch, error) {
	return c.runRebuild(ctx, &Job{Content: content, IsUrgent: true}, targets)
}

func (c *Coder) runRebuild(
	ctx context.Context, job *Job, targets map[int]core.NodeID,
) (map[int]core.Location, core.Epoch, error) {
	content := job.Content
	if content.Encoding == nil || len(targets) == 0 {
		return nil, 0, fmt.Errorf("%w: content %s has no fragment to rebuild", core.ErrInvalid, content.Fingerprint)
	}
	job.Scheme = content.Encoding.Scheme
	for fragment := range content.Encoding.Fragments {
		job.Targets = append(job.Targets, targets[fragment])
	}
	node := c.chooseRebuilder(job, targets[slices.Min(slices.Collect(maps.Keys(targets)))])
	c.rebuildCounts.add(node, 1)
	defer c.rebuildCounts.add(node, -1)
	result, err := c.rebuilds.runJob(ctx, node, job)
	if err != nil {
		return nil, 0, fmt.Errorf("rebuild fragments of content %s on node %s: %w", content.Fingerprint, node, err)
	}
	locations := map[int]core.Location{}
	for fragment := range targets {
		locations[fragment] = result.Encoding.Fragments[fragment]
	}
	return locations, result.Epoch, nil
}

// chooseRebuilder returns the node with the fewest rebuilds among target and the sources in its site. A lost host has few
// successors in its zone and placement groups, and decoding on those alone would limit the repair to their rate.
// A copy stays on target, and so does a long job, which the next index leader must be able to find.
func (c *Coder) chooseRebuilder(job *Job, target core.NodeID) core.NodeID {
	if job.isLong(c.Store.BlockSize()) {
		return target
	}
	chosen := target
	for fragment, source := range job.Content.Encoding.Fragments {
		switch {
		case !c.Peers.GetStatus(source.Node).IsResponsive():
		case job.Targets[fragment] != 0:
			return target
		case c.Endpoint.GetSite(source.Node) != c.Endpoint.GetSite(target):
		case c.rebuildCounts.get(source.Node) < c.rebuildCounts.get(chosen):
			chosen = source.Node
		}
	}
	return chosen
}

// nodeCounter counts the rebuilds that run on each node for this one. It is safe for concurrent use.
type nodeCounter struct {
	mu     sync.Mutex
	counts map[core.NodeID]int
}

func (c *nodeCounter) add(node core.NodeID, delta int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.counts == nil {
		c.counts = map[core.NodeID]int{}
	}
	c.counts[node] += delta
}

func (c *nodeCounter) get(node core.NodeID) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.counts[node]
}

func (c *Coder) estimateRebuildMemory(job *Job) int64 {
	return int64(job.Scheme.CountBlobs()) * (c.getCellCost(job) + blobrpc.StreamCost)
}

// rebuildFragments returns an encoding that lists only the new fragments.
func (c *Coder) rebuildFragments(ctx context.Context, job *Job) (*jobResult, error) {
	r := &rebuild{content: job.Content}
	r.fragments, r.pacer = c.fragments.NewSet(job.Content, job.Content.Encoding), c.Pacers.Repairs
	r.fragments.IsBackground, r.fragments.IsSequential = !job.IsUrgent, true
	layout := r.fragments.Layout
	writer, err := c.uploader.OpenFragmentWriter(ctx, job.Targets, job.Content.Size, layout.GetFragmentSize())
	if err != nil {
		return nil, err
	}
	defer writer.Close()
	for index, target := range job.Targets {
		if target != 0 {
			r.required = append(r.required, index)
		}
	}
	r.sources = rankSources(r.fragments, job.SourceSeed, c.Endpoint.GetSite(c.Self))
	r.isCopying = !job.IsUrgent && canCopy(r.fragments, r.required)
	r.isCritical = !r.isCopying && len(r.required) > 1
	if !job.IsUrgent {
		r.siteGroups = c.groupSourcesBySite(r)
	}
	for stripe := range layout.CountStripes() {
		if err := c.writeStripe(ctx, r, stripe, writer); err != nil {
			return nil, err
		}
	}
	locations, epoch, err := writer.SealFragments(ctx, job.Content, layout)
	return &jobResult{Encoding: core.Encoding{Fragments: locations}, Epoch: epoch}, err
}

// rebuild is the state of one job.
type rebuild struct {
	content   core.Content
	fragments *fragment.Set
	pacer     *pacing.Pacer
	// isCritical is the value of pacing.Batch.IsCritical.
	isCritical bool
	required   []int
	sources    []int
	// isCopying holds until a required fragment turns out to be unreadable.
	isCopying bool
	// siteGroups has the sources of each partial sum, and is nil if the job reads the cells themselves.
	siteGroups [][]int
}

func (c *Coder) writeStripe(ctx context.Context, r *rebuild, stripe int64, writer *upload.FragmentWriter) error {
	code, err := r.fragments.GetCode()
	if err != nil {
		return err
	}
	buffers, err := c.readStripe(ctx, r, stripe)
	if err != nil {
		return err
	}
	cells := buffer.ListData(buffers)
	for _, fragment := range r.required {
		if cells[fragment] == nil {
			buffers[fragment] = buffer.New(r.fragments.Layout.GetCellSize(stripe))
			cells[fragment] = buffers[fragment].Data[:0]
		}
	}
	if err := code.RebuildCells(stripe, cells, r.required); err != nil {
		return blobrpc.NewUnavailableError(err) // its sources were verified, so the content is not lost
	}
	if err := writer.AppendCells(ctx, cells, &pacing.Schedule{}); err != nil {
		return err
	}
	buffer.ReleaseAll(buffers)
	return nil
}

// readStripe returns the required cells, or enough others to compute them.
func (c *Coder) readStripe(ctx context.Context, r *rebuild, stripe int64) ([]*buffer.Buffer, error) {
	if r.isCopying {
		cells, err := r.readCells(ctx, stripe, r.required, len(r.required))
		if err == nil {
			return cells, nil
		}
		r.isCopying = false
	}
	if r.siteGroups != nil {
		if cell, err := c.sumStripe(ctx, r, stripe); err == nil {
			cells := make([]*buffer.Buffer, len(r.fragments.Locations))
			cells[r.required[0]] = cell
			return cells, nil
		}
		r.siteGroups = nil
	}
	return r.readCells(ctx, stripe, r.sources, r.fragments.Layout.DataCount)
}

// readCells returns the verified cells of stripe from any count of candidates, by fragment index.
func (r *rebuild) readCells(
	ctx context.Context, stripe int64, candidates []int, count int,
) ([]*buffer.Buffer, error) {
	fragments := r.fragments
	schedule, err := r.scheduleReads(ctx, stripe, count)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, blobrpc.ProgressTimeout)
	defer cancel()
	return fragment.Operation[*buffer.Buffer]{
		RequiredCount: count,
		Candidates:    candidates,
		HedgeDelay:    schedule.Duration + r.getHedgeDelay(),
		Attempt: func(ctx context.Context, fragment int) (*buffer.Buffer, error) {
			schedule.WaitForStart(ctx)
			return fragments.ReadCell(ctx, stripe, fragment)
		},
		Discard: (*buffer.Buffer).Release,
	}.RunOnFragments(ctx, fragments)
}

func (r *rebuild) scheduleReads(ctx context.Context, stripe int64, count int) (*pacing.Schedule, error) {
	if !r.fragments.IsBackground {
		return &pacing.Schedule{}, nil
	}
	return r.pacer.ScheduleBatch(ctx, pacing.Batch{
		Count: count, Size: r.fragments.Layout.GetCellSize(stripe),
		Nodes: core.ListNodes(r.fragments.Locations), IsCritical: r.isCritical,
	})
}

func (r *rebuild) getHedgeDelay() time.Duration {
	if r.fragments.IsOnDisks(r.fragments.ContentSize) {
		return hedge.BackgroundDiskDelay
	}
	return hedge.StallDelay
}
