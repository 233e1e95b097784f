package shard

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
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

func newFreezeCommand(kind Kind) Command[freezeRequest, codec.Empty] {
	return NewCommand[freezeRequest, codec.Empty](kind, codeFreeze)
}

// MergeLeft starts to merge the shard into its left neighbor. It fails with core.ErrPrecondition
// for the first shard of a kind, and for one that is large or busy. It changes nothing
// unless the neighbor accepts a command.
func (l *Leader) MergeLeft(ctx context.Context) error {
	if err := l.prepareLeftNeighbor(ctx); err != nil {
		return err
	}
	r := l.replica
	freeze, byteCount := &freezeRequest{Shard: r.id}, 0
	err := r.readRows(func(reader *Reader, current *state) {
		freeze.MaxIndex = current.Applied.Index + maxEntriesBeforeFreeze
		for key, value := range reader.scanAll() {
			if byteCount += len(key) + len(value); byteCount > maxMergeBytes {
				reader.recordError(fmt.Errorf("%w: shard %s exceeds the merge limit of %d bytes",
					core.ErrPrecondition, r.id, maxMergeBytes))
				return
			}
		}
	})
	if err == nil {
		_, err = newFreezeCommand(r.machine.Kind).Call(ctx, r.store.config.Router,
			Header{Key: l.GetStatus().Descriptor.Start}, freeze)
	}
	return err
}

func newNeighborCommand(kind Kind) Command[neighborRequest, codec.Empty] {
	return NewCommand[neighborRequest, codec.Empty](kind, codeNeighbor)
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
	header := Header{Key: findPredecessor(own.Start)}
	left, err := l.Router().Describe(ctx, own.Kind, header.Key)
	if err != nil {
		return fmt.Errorf("find the left neighbor of shard %s: %w", own.ID, err)
	}
	// This read comes second, so that its result holds for as long as the neighbor keeps its generation.
	right, err := l.Router().Describe(ctx, own.Kind, own.Start)
	if err == nil {
		_, err = newNeighborCommand(own.Kind).Call(ctx, l.Router(), header,
			&neighborRequest{Generation: left.Generation, Start: right.Start, Right: right.ID})
	}
	return err
}

func applyNeighbor(tx *Transaction, _ Key, neighbor *neighborRequest) (codec.Empty, error) {
	if tx.descriptor.Generation != neighbor.Generation || tx.descriptor.End != neighbor.Start || neighbor.Start == "" {
		return codec.Empty{}, fmt.Errorf("%w: the left neighbor of shard %s has changed",
			core.ErrPrecondition, neighbor.Right)
	}
	tx.state.Next = neighbor.Right
	return codec.Empty{}, nil
}

func applyFreeze(tx *Transaction, key Key, freeze *freezeRequest) (codec.Empty, error) {
	if key == "" || freeze.Shard != tx.descriptor.ID || tx.state.Applied.Index > freeze.MaxIndex {
		return codec.Empty{}, fmt.Errorf("%w: shard %s has changed or has no left neighbor",
			core.ErrPrecondition, freeze.Shard)
	}
	tx.state.IsFrozen = true
	return codec.Empty{}, nil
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
	err := r.readRows(func(reader *Reader, current *state) {
		absorb.Right = *current
		for key, value := range reader.scanAll() {
			absorb.Rows = append(absorb.Rows, rawRow{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		}
	})
	if err != nil {
		return err
	}
	header := Header{Key: findPredecessor(absorb.Right.Descriptor.Start)}
	left, err := NewCommand[absorbRequest, Descriptor](r.machine.Kind, codeAbsorb).Call(ctx,
		r.store.config.Router, header, absorb)
	if err == nil {
		r.logger.Info("merged", "left", left.ID)
		r.store.shards.Update(left)
	}
	return err
}

// findPredecessor returns a key below key, which is not empty, with no valid key between the two.
func findPredecessor(key Key) Key {
	prefix, lastByte := key[:len(key)-1], key[len(key)-1]
	if lastByte == 0 {
		return prefix
	}
	return prefix + Key([]byte{lastByte - 1}) + Key(strings.Repeat("\xff", core.MaxHiddenPathLength))
}

// applyAbsorb extends the shard over its frozen right neighbor, and returns the new descriptor. A neighbor without an
// ID occurs only in the logs of format 3, for a range that had no shard after a forced recovery.
func (a *application) applyAbsorb(absorb *absorbRequest) (Descriptor, error) {
	r, left, right := a.replica, a.state, &absorb.Right
	isAdjacentGap := right.Descriptor.ID == 0 && left.Descriptor.End == right.Descriptor.Start
	isNext := right.Descriptor.ID != 0 && left.Next == right.Descriptor.ID
	if !isNext && !isAdjacentGap {
		return left.Descriptor, nil
	}
	if err := a.acquireRangeLock(); err != nil {
		return Descriptor{}, err
	}
	merged := left.Descriptor
	merged.End = right.Descriptor.End
	merged.Generation = max(merged.Generation, right.Descriptor.Generation) + generationGap
	overlapping := r.store.listOverlapping(&merged)
	if slices.ContainsFunc(overlapping, func(other *replica) bool {
		return other.view.Load().state.Descriptor.Generation > merged.Generation
	}) {
		// This replica lags so far that the node already holds a shard split off after the merge,
		// whose rows the merge would overwrite.
		r.needsSnapshot = true
		if r.leadership != nil {
			r.adoptTerm(r.leadership.term + 1)
		}
		return merged, nil
	}
	for _, other := range overlapping {
		if err := r.store.destroyReplica(other, merged); err != nil {
			return Descriptor{}, err
		}
	}
	if err := r.store.discardRemnants(&right.Descriptor); err != nil {
		return Descriptor{}, err
	}
	a.importRows(absorb.Rows)
	a.absorbSetting(r.machine, right.Descriptor.Start)
	left.Descriptor, left.Next = merged, right.Next
	right.logEpoch(left.LoggedEpoch)
	left.logEpoch(right.LoggedEpoch)
	r.clearCaches()
	left.Floor = max(left.Floor, right.Floor)
	left.ResultFloor = max(left.ResultFloor, right.ResultFloor)
	left.mergeExpiryFloor(right)
	coverage.Mark("shards merged")
	left.Counters.Add(right.Counters)
	left.Sum.addSum(&right.Sum)
	return merged, nil
}
