package shard

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// The replicas of a frozen shard remove themselves once its left neighbor has committed the merge. If only lost nodes
// had that entry, a forced recovery undoes the merge, and no shard has the keys or the rows any more.

// Gap is a key range that no surviving replica covers.
type Gap struct {
	// keys has no ID and no replicas. Its generation exceeds that of the lost merge.
	keys Descriptor
	// next is the shard that starts at keys.End.
	next ID
}

// ListLiveDescriptors describes the local replicas that are not about to remove themselves. It waits for a running
// split, so it has either both halves or their parent.
func (s *Store) ListLiveDescriptors(ctx context.Context) ([]Descriptor, error) {
	if err := s.lockRanges(ctx); err != nil {
		return nil, err
	}
	defer s.unlockRanges()
	var descriptors []Descriptor
	for _, r := range s.listReplicas() {
		current := &r.view.Load().state
		if owner := s.findOwner(&current.Descriptor); !current.isSupersededBy(&owner) {
			descriptors = append(descriptors, current.Descriptor)
		}
	}
	return descriptors, nil
}

// FindGaps returns the gaps between live, the result of ListLiveDescriptors on every node that is not in lost. It
// omits a gap with a shard whose replicas were all lost: that may have been large, and must not silently become empty.
func (s *Store) FindGaps(live []Descriptor, lost []core.NodeID) []Gap {
	live = slices.SortedFunc(slices.Values(live), func(a, b Descriptor) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Start, b.Start),
			cmp.Compare(b.Generation, a.Generation))
	})
	var gaps []Gap
	var coveredEnd Key
	for index, current := range live {
		if index == 0 || live[index-1].Kind != current.Kind || coveredEnd != "" && current.Contains(coveredEnd) {
			coveredEnd = current.End
		}
		var next Descriptor
		if index+1 < len(live) && live[index+1].Kind == current.Kind {
			next = live[index+1]
		}
		if coveredEnd == "" || next.ID != 0 && next.Start <= coveredEnd {
			continue
		}
		keys := Descriptor{Kind: current.Kind, Start: coveredEnd, End: next.Start}
		if generation, hasSurvivor := s.describeFormerOwners(&keys, lost); hasSurvivor {
			keys.Generation = generation + generationGap
			gaps = append(gaps, Gap{keys, next.ID})
		}
		coveredEnd = next.End
	}
	return gaps
}

// describeFormerOwners returns the highest known generation of keys, and whether each of their shards had a
// replica on a node that is not in lost.
func (s *Store) describeFormerOwners(keys *Descriptor, lost []core.NodeID) (generation uint64, hasSurvivor bool) {
	for key := keys.Start; key != "" && keys.Contains(key); {
		owner, _ := s.shards.Lookup(keys.Kind, key)
		if len(owner.listReplicasExcept(lost)) == 0 {
			return 0, false
		}
		generation, key = max(generation, owner.Generation), owner.End
	}
	return generation, true
}

// CloseGap merges gap, without any rows, into the shard on its left. It does nothing if that ends elsewhere by now.
func (s *Store) CloseGap(ctx context.Context, gap Gap) error {
	absorb := &absorbRequest{Right: state{Descriptor: gap.keys, Next: gap.next}}
	header := Header{Key: findPredecessor(gap.keys.Start)}
	left, err := NewCommand[absorbRequest, Descriptor](gap.keys.Kind, codeAbsorb).Call(ctx,
		s.config.Router, header, absorb)
	if err != nil {
		return fmt.Errorf("assign the %s keys from %q to a shard: %w", gap.keys.Kind, gap.keys.Start, err)
	}
	s.config.Logger.Warn("forced recovery lost the rows of a merged shard",
		"kind", gap.keys.Kind, "keys", fmt.Sprintf("[%q, %q)", gap.keys.Start, gap.keys.End), "left", left.ID)
	s.shards.Update(left)
	return nil
}
