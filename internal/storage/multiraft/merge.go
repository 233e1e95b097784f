package multiraft

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A merge needs no common replicas, because only nearly empty shards are merged and their rows
// travel through the left neighbor's log:
//
//  1. The right shard freezes. It never serves a key again.
//  2. Its leader, whichever that is, sends the rows to the shard on its left until that has them.
//     state.Next makes this idempotent.
//  3. Each right replica removes itself when it sees the left shard's new descriptor, and leaves a remnant.

const (
	maxMergeBytes = 2 << 20
	// maxEntriesBeforeFreeze keeps the rows of a frozen shard within one rpc.MaxFrameSize. These entries, and that of
	// the freeze, each have at most maxProposalBytes plus maxRequestBytes.
	maxEntriesBeforeFreeze = 2
	neighborTimeout        = 2 * time.Second
)

// MergeLeft starts to merge the shard into its left neighbor. It fails with core.ErrPrecondition
// for the first shard of a kind, and for one that is large or busy. It changes nothing
// unless the neighbor accepts a command.
func (l *Leader) MergeLeft(ctx context.Context) error {
	if err := l.prepareLeftNeighbor(ctx); err != nil {
		return err
	}
	r := l.replica
	freeze, byteCount := &fsm.FreezeRequest{Shard: r.id}, 0
	err := r.readRows(func(reader *fsm.Reader, current *fsm.State) {
		freeze.MaxIndex = current.Applied.Index + maxEntriesBeforeFreeze
		for key, value := range reader.ScanAll() {
			if byteCount += len(key) + len(value); byteCount > maxMergeBytes {
				reader.RecordError(fmt.Errorf("%w: shard %s exceeds the merge limit of %d bytes",
					core.ErrPrecondition, r.id, maxMergeBytes))
				return
			}
		}
	})
	if err == nil {
		_, err = fsm.NewFreezeCommand(r.machine.Kind).Call(ctx, r.store.config.Router,
			fsm.Header{Key: l.GetStatus().Descriptor.Start}, freeze)
	}
	return err
}

// prepareLeftNeighbor sets state.Next of the left neighbor, which a forced recovery may have left stale. Its success
// also shows that the neighbor can commit the merge, without which a frozen shard would stay unavailable.
func (l *Leader) prepareLeftNeighbor(ctx context.Context) error {
	own := l.GetStatus().Descriptor
	if own.Start == "" {
		return fmt.Errorf("%w: shard %s has no left neighbor", core.ErrPrecondition, own.ID)
	}
	ctx, cancel := context.WithTimeout(ctx, neighborTimeout)
	defer cancel()
	header := fsm.Header{Key: findPredecessor(own.Start)}
	left, err := fsm.Describe(ctx, l.Router(), own.Kind, header.Key)
	if err != nil {
		return fmt.Errorf("find the left neighbor of shard %s: %w", own.ID, err)
	}
	// This read comes second, so that its result holds for as long as the neighbor keeps its generation.
	right, err := fsm.Describe(ctx, l.Router(), own.Kind, own.Start)
	if err == nil {
		_, err = fsm.NewNeighborCommand(own.Kind).Call(ctx, l.Router(), header,
			&fsm.NeighborRequest{Generation: left.Generation, Start: right.Start, Right: right.ID})
	}
	return err
}

// completeMerge is the Task that performs step 2.
func completeMerge(ctx context.Context, leader *Leader) {
	r := leader.replica
	select {
	case <-r.frozen:
	case <-ctx.Done():
		return
	}
	for {
		err := r.sendAbsorb(ctx)
		leader.LogFailure(ctx, "merge", err)
		if err == nil || !core.Sleep(ctx, time.Second) {
			return
		}
	}
}

func (r *replica) sendAbsorb(ctx context.Context) error {
	absorb := &absorbRequest{}
	err := r.readRows(func(reader *fsm.Reader, current *fsm.State) {
		absorb.Right = *current
		for key, value := range reader.ScanAll() {
			absorb.Rows = append(absorb.Rows, fsm.RawRow{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		}
	})
	if err != nil {
		return err
	}
	header := fsm.Header{Key: findPredecessor(absorb.Right.Descriptor.Start)}
	left, err := fsm.NewCommand[absorbRequest, shard.Descriptor](r.machine.Kind, fsm.CodeAbsorb).Call(ctx,
		r.store.config.Router, header, absorb)
	if err == nil {
		r.logger.Info("merged", "left", left.ID)
		r.store.shards.Update(left)
	}
	return err
}

// findPredecessor returns a key below key, which is not empty, with no valid key between the two.
func findPredecessor(key shard.Key) shard.Key {
	prefix, lastByte := key[:len(key)-1], key[len(key)-1]
	if lastByte == 0 {
		return prefix
	}
	return prefix + shard.Key([]byte{lastByte - 1}) + shard.Key(strings.Repeat("\xff", core.MaxHiddenPathLength))
}

// applyAbsorb extends the shard over its frozen right neighbor, and returns the new descriptor. A neighbor without an
// ID occurs only in the logs of format 3, for a range that had no shard after a forced recovery.
func (a *application) applyAbsorb(absorb *absorbRequest) (shard.Descriptor, error) {
	r, left, right := a.replica, &a.replica.state, &absorb.Right
	isAdjacentGap := right.Descriptor.ID == 0 && left.Descriptor.End == right.Descriptor.Start
	isNext := right.Descriptor.ID != 0 && left.Next == right.Descriptor.ID
	if !isNext && !isAdjacentGap {
		return left.Descriptor, nil
	}
	if err := a.acquireRangeLock(); err != nil {
		return shard.Descriptor{}, err
	}
	merged := left.Descriptor
	merged.End = right.Descriptor.End
	merged.SetStripedRanges(slices.Concat(merged.StripedRanges, right.Descriptor.StripedRanges))
	merged.Generation = max(merged.Generation, right.Descriptor.Generation) + generationGap
	overlapping := r.store.listOverlapping(&merged)
	if slices.ContainsFunc(overlapping, func(other *replica) bool {
		return other.view.Load().state.Descriptor.Generation > merged.Generation
	}) {
		// This replica lags so far that the node already holds a shard split off after the merge,
		// whose rows the merge would overwrite.
		r.stopApplying()
		return merged, nil
	}
	for _, other := range overlapping {
		if err := r.store.destroyReplica(other, merged); err != nil {
			return shard.Descriptor{}, err
		}
	}
	if err := r.store.discardRemnants(&right.Descriptor); err != nil {
		return shard.Descriptor{}, err
	}
	a.AbsorbRange(merged, right, absorb.Rows)
	return merged, nil
}
