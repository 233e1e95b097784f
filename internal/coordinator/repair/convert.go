package repair

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/service/content"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
)

// conversionDelayEpochs is the number of whole epochs for which new content keeps its replicas. Most
// duplicates and reads of a storm come in that time, and so do the deletes of temporary files.
const conversionDelayEpochs = 1

// failureDelay keeps a slot after a failed conversion, so that a long queue is not retried at full speed.
const failureDelay = 200 * time.Millisecond

// maxClassDuration bounds the share of one class in a pass, so that a long queue delays no other class.
const maxClassDuration = 5 * time.Second

// maxBacklogEpochs is the age from which a busy converter is far behind. The pacing of encodings has stopped yielding by then.
const maxBacklogEpochs = 30

// recodingSlotBytes is the size for which a recoding takes one further slot.
const recodingSlotBytes = 4 << 20

// converter brings the entries of one shard to their target scheme. It finds them by their class, so new
// content, popular content and a change of the cluster's size are all the same case.
type converter struct {
	*Repairer
	leader *multiraft.Leader
	// isRecoding selects the entries whose code can still be placed. They are safe already, so they get their
	// own slots.
	isRecoding bool
	slots      *semaphore.Weighted
	running    sync.WaitGroup
	warning    rate.Sometimes
	// sweeps has the state of each class that the last pass has found. hasWork means that it has not finished one.
	sweeps      map[redundancy.Class]*sweep
	hasWork     bool
	isFarBehind bool
}

// convertReplicas is the task that encodes replicated content or changes its number of replicas, and
// replaces the codes for which the hosts or the zones no longer suffice.
func (r *Repairer) convertReplicas(ctx context.Context, leader *multiraft.Leader) {
	(&converter{Repairer: r, leader: leader, slots: r.encodingSlots}).runPasses(ctx)
}

// convertCodes is the task that widens codes.
func (r *Repairer) convertCodes(ctx context.Context, leader *multiraft.Leader) {
	(&converter{Repairer: r, leader: leader, slots: r.recodingSlots, isRecoding: true}).runPasses(ctx)
}

func (c *converter) runPasses(ctx context.Context) {
	defer c.running.Wait()
	defer c.oldestEpochs.Delete(c)
	defer c.setFarBehind(false)
	c.warning.Interval, c.sweeps = retryInterval, map[redundancy.Class]*sweep{}
	for ctx.Err() == nil && (c.hasWork || core.Sleep(ctx, c.epochs.Interval()/2)) {
		_, membersChanged := c.config.Members.ListMembers()
		shardChanged := c.leader.Changed()
		c.conversionFailures.forgetFailures(func(fingerprint core.Fingerprint) bool {
			return c.isConversionObsolete(ctx, fingerprint)
		})
		var classes []redundancy.Class
		err := c.leader.Read(func(reader *fsm.Reader) { classes = index.ListClasses(reader) })
		classes = slices.DeleteFunc(classes, func(class redundancy.Class) bool { return !c.needsConversion(class) })
		maps.DeleteFunc(c.sweeps, func(class redundancy.Class, _ *sweep) bool { return !slices.Contains(classes, class) })
		c.publishOldestEpoch()
		c.hasWork = false
		for _, class := range classes {
			c.sweeps[class] = cmp.Or(c.sweeps[class], new(newSweep(0, math.MaxUint64)))
			err = cmp.Or(err, c.convertClass(ctx, class, c.sweeps[class]))
		}
		// A few entries whose conversion keeps failing are old too, but leave the converter idle.
		c.setFarBehind(c.hasWork && !c.isRecoding && c.GetBacklogAge() >= maxBacklogEpochs*c.epochs.Interval())
		c.leader.LogFailure(ctx, "convert content", err)
		if err == nil && len(classes) == 0 {
			waitForChange(ctx, membersChanged, shardChanged)
		}
	}
}

func (c *converter) needsConversion(class redundancy.Class) bool {
	topology := c.GetTopology()
	if class.Scheme.IsCoded() && topology.AwaitsHostsFor(class.Scheme) {
		return false
	}
	hasSafeCode := class.Scheme.IsCoded() && topology.CanPlace(class.Scheme)
	target := topology.ChooseScheme(class)
	return hasSafeCode == c.isRecoding && target != class.Scheme && !topology.WaitsForZone(target)
}

// countSlots lets the recodings of small files, which mostly wait for round trips and fsyncs, run concurrently.
func (c *converter) countSlots(stored core.Content) int64 {
	if !c.isRecoding {
		return 1
	}
	return min(1+stored.Size/recodingSlotBytes, maxRecodings)
}

// convertClass does not wait for its last conversions, so that a large file delays no other.
func (c *converter) convertClass(ctx context.Context, class redundancy.Class, current *sweep) error {
	start := time.Now()
	maxDueEpoch := max(c.epochs.Now(), conversionDelayEpochs) - conversionDelayEpochs
	for hasWork := true; hasWork && c.needsConversion(class); {
		if time.Since(start) > maxClassDuration {
			c.hasWork = true
			break
		}
		var page index.ClassPage
		err := c.leader.Read(func(reader *fsm.Reader) {
			page = index.ReadClass(reader, class, current.next, min(current.dueEpoch, maxDueEpoch))
		})
		if err != nil {
			return err
		}
		hasWork = current.recordPage(page, maxDueEpoch)
		c.publishOldestEpoch()
		for _, stored := range c.addThirdReplicas(ctx, class, page.Contents) {
			if err := c.slots.Acquire(ctx, c.countSlots(stored)); err != nil {
				return err
			}
			c.running.Go(func() { c.convertContent(ctx, stored) })
		}
	}
	return nil
}

func (c *converter) publishOldestEpoch() {
	oldestEpoch := core.Epoch(math.MaxUint64)
	for _, current := range c.sweeps {
		oldestEpoch = min(oldestEpoch, current.getOldestEpoch())
	}
	if !c.isRecoding {
		c.oldestEpochs.Store(c, oldestEpoch)
	}
}

// GetBacklogAge returns about how long ago the oldest content was saved that awaits its first code or its third replica, in
// the index shards that this node leads.
func (r *Repairer) GetBacklogAge() time.Duration {
	now := r.epochs.Now()
	oldest := now
	for _, epoch := range r.oldestEpochs.Range {
		oldest = min(oldest, epoch.(core.Epoch))
	}
	return time.Duration(now-oldest) * r.epochs.Interval()
}

func (c *converter) setFarBehind(isFarBehind bool) {
	switch {
	case isFarBehind && !c.isFarBehind:
		c.farBehindCount.Add(1)
	case !isFarBehind && c.isFarBehind:
		c.farBehindCount.Add(-1)
	}
	c.isFarBehind = isFarBehind
}

// IsFarBehind reports whether saves have outrun the conversions of the index shards that this node leads.
func (r *Repairer) IsFarBehind() bool {
	return r.farBehindCount.Load() > 0
}

// convertContent takes over the slots of stored.
func (c *converter) convertContent(ctx context.Context, stored core.Content) {
	defer c.slots.Release(c.countSlots(stored))
	start, fingerprint := time.Now(), stored.Fingerprint
	_, err := c.repairContent(ctx, goal{fingerprint: fingerprint, isConversion: true})
	if err == nil {
		c.conversionFailures.recordSuccess(fingerprint)
	}
	if c.countFailure(ctx, err) {
		c.conversionFailures.recordFailure(fingerprint)
		c.warning.Do(func() { c.config.Logger.Warn("repair failed", "error", err) })
		core.Sleep(ctx, failureDelay)
	}
	if c.isRecoding {
		core.Sleep(ctx, time.Since(start))
	}
}

// isConversionObsolete reports whether the content of fingerprint was deleted, or has its final scheme.
func (r *Repairer) isConversionObsolete(ctx context.Context, fingerprint core.Fingerprint) bool {
	entry, err := r.index.Lookup(ctx, fingerprint)
	if err != nil {
		return errors.Is(err, core.ErrContentMissing)
	}
	class := entry.GetClass()
	return class.IsReleased || r.GetTopology().IsFinal(class)
}

// addThirdReplicas copies the small content of page with one call for each target, and lists all copies with one
// log write. It unlists nothing, so it needs no probe. It returns the content that it has not completed.
func (c *converter) addThirdReplicas(ctx context.Context, class redundancy.Class, page []core.Content) []core.Content {
	topology := c.GetTopology()
	target := topology.ChooseScheme(class)
	if target.IsCoded() || class.Scheme.IsCoded() || class.StoredSize > int64(c.config.BlockSize) {
		return page
	}
	var copies []*content.SmallCopy
	var remaining []core.Content
	for _, stored := range page {
		plan := topology.PlanStep(redundancy.PredictProbe(topology, stored), target, 0)
		lacksOneReplica := len(plan.Keep) == len(stored.Replicas) && len(plan.Keep) == target.CountBlobs()-1
		_, isActive := c.active.Load(stored.Fingerprint)
		if isActive || !lacksOneReplica || stored.Encoding != nil || !c.config.Content.IsSmall(stored.Size) {
			remaining = append(remaining, stored)
		} else {
			copies = append(copies, &content.SmallCopy{Content: stored, Keep: stored.Replicas, Excluded: plan.Excluded})
		}
	}
	c.config.Content.ReplicateSmall(ctx, copies)
	return append(remaining, c.listCopies(ctx, copies)...)
}

// listCopies adds the new replicas to their entries. It returns the content whose copy or listing has failed.
func (c *converter) listCopies(ctx context.Context, copies []*content.SmallCopy) (remaining []core.Content) {
	var copied []index.Relisting
	for _, current := range copies {
		if current.Added.Node == 0 {
			remaining = append(remaining, current.Content)
			continue
		}
		coverage.Mark("third replicas were copied in a batch")
		c.Progress.CopiedBytes.Add(current.Content.Size)
		change := index.Relisting{
			Expected: current.Content, Content: current.Content, Epoch: current.Epoch, IsFinal: true,
		}
		change.Content.Replicas = append(slices.Clone(current.Content.Replicas), current.Added)
		copied = append(copied, change)
	}
	for position, err := range c.index.RelistAll(ctx, copied) {
		if err != nil {
			remaining = append(remaining, copied[position].Expected)
		}
	}
	return remaining
}
