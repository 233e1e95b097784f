package fsck

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// DivergenceMessage is logged for each comparison that finds different checksums.
const DivergenceMessage = "shard replicas differ"

const (
	// maxConcurrentComparisons applies to one run of fsck.
	maxConcurrentComparisons = 64
	// controlTimeout keeps fsck from waiting long for a control shard without a quorum.
	controlTimeout = 5 * time.Second
)

// compareReplicas compares the replicas of descriptor, and records the result in the control state. It returns the
// comparison even if only that record fails.
func (c *Checker) compareReplicas(ctx context.Context, descriptor shard.Descriptor) (*multiraft.Comparison, error) {
	comparison, err := multiraft.CompareReplicas(ctx, c.config.Router, descriptor)
	if err != nil {
		return nil, err
	}
	nodes, hasMajority := comparison.FindDifferingNodes()
	if len(nodes) > 0 {
		c.config.Logger.Error(DivergenceMessage, "shard", descriptor.ID, "kind", descriptor.Kind,
			"index", comparison.Index, "nodes", nodes, "has_majority", hasMajority, "checksums", comparison.Checksums)
	} else if len(comparison.ListOmittedVoters()) > 0 {
		return comparison, nil // An omitted voter may be the one that differs.
	}
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	return comparison, c.config.Control.RecordComparison(ctx, &comparison.Descriptor, nodes, hasMajority)
}

// checkReplicas compares the replicas of all shards. It follows checkNodes.
func (a *audit) checkReplicas(ctx context.Context) error {
	if !a.config.Router.Endpoint().Versions().IsActive(core.Version5) {
		return nil
	}
	var mu sync.Mutex
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentComparisons)
	for _, kind := range []shard.Kind{shard.Control, shard.Namespace, shard.Index} {
		known := a.config.Router.Map().List(kind)
		for index, descriptor := range known {
			keys := shard.Descriptor{Kind: kind, Start: descriptor.Start}
			if index+1 < len(known) {
				keys.End = known[index+1].Start
			}
			checks.Go(func() error {
				a.compareRange(ctx, keys, func(problem Problem, example string) {
					mu.Lock()
					defer mu.Unlock()
					a.report.recordProblem(problem, 1, "%s", example)
				})
				return ctx.Err()
			})
		}
	}
	return checks.Wait()
}

// compareRange compares each shard that starts within keys, of which there are several if the shard map lacks a split.
func (a *audit) compareRange(ctx context.Context, keys shard.Descriptor, recordProblem func(Problem, string)) {
	for start, hasNext := keys.Start, true; hasNext; hasNext = start != "" && keys.Contains(start) {
		describeCtx, cancel := context.WithTimeout(ctx, controlTimeout)
		descriptor, err := fsm.Describe(describeCtx, a.config.Router, keys.Kind, start)
		cancel()
		var comparison *multiraft.Comparison
		if err == nil {
			comparison, err = a.compareReplicas(ctx, descriptor)
		}
		if comparison == nil {
			recordProblem(UncomparedReplicas, fmt.Sprintf("%s shard at key %q: %v", keys.Kind, start, err))
			return
		}
		name := fmt.Sprintf("%s shard %s", keys.Kind, descriptor.ID)
		// An unreachable or dead node is a finding of its own, or outside the cluster.
		omitted := slices.DeleteFunc(comparison.ListOmittedVoters(), func(node core.NodeID) bool { return !a.isReachable[node] })
		switch nodes, hasMajority := comparison.FindDifferingNodes(); {
		case len(nodes) > 0 && hasMajority:
			recordProblem(DivergedReplicas, fmt.Sprintf("%s differs from the majority on nodes %v", name, nodes))
		case len(nodes) > 0:
			recordProblem(DivergedReplicas, fmt.Sprintf("%s differs among nodes %v, and no majority agrees", name, nodes))
		case len(omitted) > 0:
			recordProblem(UncomparedReplicas, fmt.Sprintf("%s has no checksum from nodes %v", name, omitted))
		}
		start = comparison.Descriptor.End
	}
}
