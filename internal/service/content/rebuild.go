package content

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// minUncongestedLevel is a level of congestionControl.
const minUncongestedLevel = 0.75

var rebuildMethod = rpc.NewStreamMethod[codingJob]("content.Rebuild")

// Rebuild creates a verified, durable, pending blob on each node of targets, for that fragment index of
// content.Encoding, and returns them with their lowest epoch. It copies the
// listed fragments while they are readable, and otherwise decodes the others. The error is
// core.ErrContentMissing only if too many fragments are definitely lost.
func (c *coder) Rebuild(
	ctx context.Context, content core.Content, targets map[int]core.NodeID,
) (map[int]core.Location, core.Epoch, error) {
	if content.Encoding == nil || len(targets) == 0 {
		return nil, 0, fmt.Errorf("%w: content %s has no fragment to rebuild", core.ErrInvalid, content.Fingerprint)
	}
	job := &codingJob{Content: content, Scheme: content.Encoding.Scheme}
	for fragment := range content.Encoding.Fragments {
		job.Targets = append(job.Targets, targets[fragment])
	}
	node := c.chooseRebuilder(job, targets[slices.Min(slices.Collect(maps.Keys(targets)))])
	c.peers.addRebuilds(node, 1)
	defer c.peers.addRebuilds(node, -1)
	result, err := c.rebuilds.runJob(ctx, node, job)
	if err != nil {
		return nil, 0, fmt.Errorf("rebuild fragments of content %s on node %s: %w", content.Fingerprint, node, err)
	}
	c.spreadsRebuilds.Store(result.IsUncongested)
	locations := map[int]core.Location{}
	for fragment := range targets {
		locations[fragment] = result.Encoding.Fragments[fragment]
	}
	return locations, result.Epoch, nil
}

// chooseRebuilder returns the node with the fewest rebuilds among target and the sources. A lost host has few
// successors in its zone and placement groups, and decoding on those alone would limit the repair to their rate.
// Spreading multiplies the lowest rate of the pacers too, so it stops during congestion. A copy stays on target,
// and so does a long job, which the next index leader must be able to find.
func (c *coder) chooseRebuilder(job *codingJob, target core.NodeID) core.NodeID {
	if !c.spreadsRebuilds.Load() || c.isLongJob(job) {
		return target
	}
	chosen := target
	for fragment, source := range job.Content.Encoding.Fragments {
		switch {
		case !c.isResponsive(source.Node):
		case job.Targets[fragment] != 0:
			return target
		case c.peers.getState(source.Node).rebuildCount < c.peers.getState(chosen).rebuildCount:
			chosen = source.Node
		}
	}
	return chosen
}

func (c *coder) estimateRebuildMemory(job *codingJob) int64 {
	return int64(job.Scheme.CountBlobs()) * (c.getCellCost(job) + streamCost)
}

// rebuildFragments returns an encoding that lists only the new fragments.
func (c *coder) rebuildFragments(ctx context.Context, job *codingJob) (*codingResult, error) {
	r := &rebuild{}
	r.fragments, r.pacer = c.newFragmentSet(job.Content, job.Content.Encoding), c.pacers.repairs
	r.fragments.isBackground = true
	layout := r.fragments.layout
	writer, err := c.uploader.openFragmentWriter(ctx, job, layout.GetFragmentSize())
	if err != nil {
		return nil, err
	}
	defer writer.close()
	for _, upload := range writer.uploads {
		r.required = append(r.required, upload.fragment)
	}
	r.sources = rand.Perm(len(job.Targets))
	r.isCopying = !slices.ContainsFunc(r.required, r.fragments.isAvoided)
	r.isCritical = !r.isCopying && len(r.required) > 1
	for stripe := range layout.CountStripes() {
		if err := r.writeStripe(ctx, stripe, writer); err != nil {
			return nil, err
		}
	}
	locations, epoch, err := writer.sealFragments(ctx, job.Content, layout)
	isUncongested := c.pacers.congestion.getLevel() >= minUncongestedLevel
	return &codingResult{Encoding: core.Encoding{Fragments: locations}, Epoch: epoch, IsUncongested: isUncongested}, err
}

// rebuild is the state of one job.
type rebuild struct {
	cellReader
	required []int
	// sources is in random order, so that the hosts of parity share the reads of a repair.
	sources []int
	// isCopying holds until a required fragment turns out to be unreadable.
	isCopying bool
}

func (r *rebuild) writeStripe(ctx context.Context, stripe int64, writer *fragmentWriter) error {
	code, err := r.fragments.getCode()
	if err != nil {
		return err
	}
	buffers, err := r.readStripe(ctx, stripe)
	if err != nil {
		return err
	}
	cells := listBufferData(buffers)
	if err := code.RebuildCells(stripe, cells, r.required); err != nil {
		return newUnavailableError(err) // its sources were verified, so the content is not lost
	}
	if err := writer.appendCells(ctx, cells, &transferSchedule{}); err != nil {
		return err
	}
	releaseBuffers(buffers)
	return nil
}

// readStripe returns the required cells, or enough others to compute them.
func (r *rebuild) readStripe(ctx context.Context, stripe int64) ([]*buffer, error) {
	if r.isCopying {
		cells, err := r.readCells(ctx, stripe, r.required, len(r.required))
		if err == nil {
			return cells, nil
		}
		r.isCopying = false
	}
	return r.readCells(ctx, stripe, r.sources, r.fragments.layout.DataCount)
}
