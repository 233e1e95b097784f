// Package repair keeps every entry at its required number of replicas: it replaces those that are
// damaged, unreachable or on departing nodes, and trims surplus ones.
//
// It follows safety rule 9. A copy is a new pending blob, a replica is unlisted only while two
// freshly verified ones remain, and every change is conditional on the exact list that was verified.
// Each index leader repairs its own shard, so many hosts share the work.
package repair

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/service/content"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// probeTimeout bounds the wait for hosts of which none answers.
	probeTimeout = 2 * time.Second
	// maxSteps bounds the copies and lost races in one repair.
	maxSteps = 8
	// maxBackgroundRepairs bounds the background repairs that one node directs at a time.
	maxBackgroundRepairs = 16
)

// Config holds the dependencies of a Repairer.
type Config struct {
	Router  *shard.Router
	Content *content.Service
	Members core.Membership
	Logger  *slog.Logger
}

// Repairer directs the repairs of one node.
type Repairer struct {
	Progress Progress

	config          Config
	index           *index.Client
	backgroundSlots *semaphore.Weighted
	// urgentJobs passes on-demand repairs to a leader's task, which owns their goroutines.
	urgentJobs chan *job

	mu   sync.Mutex
	jobs map[core.Fingerprint]*job
}

// New returns a Repairer.
func New(config Config) *Repairer {
	return &Repairer{
		config: config, index: index.NewClient(config.Router), backgroundSlots: semaphore.NewWeighted(maxBackgroundRepairs),
		urgentJobs: make(chan *job), jobs: map[core.Fingerprint]*job{},
	}
}

// ListTasks returns the tasks of an index leader.
func (r *Repairer) ListTasks() []shard.Task {
	return []shard.Task{r.runUrgentJobs, r.evacuateNodes, r.repairRequested, r.requestThirdReplicas}
}

// FindPresent returns the replicas of stored whose hosts confirm them now, one for each host. It
// stops waiting once it has requiredHostCount.
func FindPresent(
	ctx context.Context, service *content.Service, members core.Membership, stored core.Content, requiredHostCount int,
) []core.Location {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	// The answer of a removed node must not end the wait for the others.
	isOnRemovedNode := func(location core.Location) bool {
		member, _ := members.GetMember(location.Node)
		return member.Role == core.Removed
	}
	if slices.ContainsFunc(stored.Replicas, isOnRemovedNode) {
		stored.Replicas = slices.DeleteFunc(slices.Clone(stored.Replicas), isOnRemovedNode)
	}
	present := make([]core.Location, 0, 4)
	for position, presence := range service.Probe(ctx, stored, requiredHostCount) {
		if presence == content.Present {
			present = append(present, stored.Replicas[position])
		}
	}
	return SelectDistinctHosts(members, present)
}

// verifyReplicas is FindPresent for all replicas. Unless a save waits, a node that is alive gets the
// whole probeTimeout to answer. The repair would otherwise keep replacing the replicas of slow hosts.
func (r *Repairer) verifyReplicas(ctx context.Context, stored core.Content, isUrgent bool) []core.Location {
	present := FindPresent(ctx, r.config.Content, r.config.Members, stored, len(stored.Replicas))
	late := make([][]core.Location, len(stored.Replicas))
	var probes sync.WaitGroup
	for position, replica := range stored.Replicas {
		member, _ := r.config.Members.GetMember(replica.Node)
		if !isUrgent && member.Liveness == core.Alive && !slices.Contains(present, replica) {
			single := core.Content{Fingerprint: stored.Fingerprint, Replicas: []core.Location{replica}}
			probes.Go(func() { late[position] = FindPresent(ctx, r.config.Content, r.config.Members, single, 1) })
		}
	}
	probes.Wait()
	return SelectDistinctHosts(r.config.Members, append(present, slices.Concat(late...)...))
}

// goal describes one repair.
type goal struct {
	fingerprint core.Fingerprint
	// isUrgent means that a save waits: copy at full speed, and stop at two present replicas.
	isUrgent bool
	// evacuated, if nonzero, is a node that should give up its replica.
	evacuated core.NodeID
}

// repairContent returns the replicas that the entry lists once it meets the goal.
func (r *Repairer) repairContent(ctx context.Context, target goal) ([]core.Location, error) {
	for range maxSteps {
		entry, err := r.index.Lookup(ctx, target.fingerprint)
		// An entry without refs is not worth rebalancing. It needs its repair, since it may be linked.
		if errors.Is(err, core.ErrContentMissing) && !target.isUrgent || err == nil && entry.RefCount == 0 && target.evacuated != 0 {
			return nil, nil
		}
		if err != nil {
			return nil, err
		}
		stored := entry.ToContent(target.fingerprint)
		present := r.verifyReplicas(ctx, stored, target.isUrgent)
		next := computePlan(r.config.Members, &entry, present, target.evacuated)
		isComplete := next.missingCount == 0 && len(next.keep) == len(stored.Replicas)
		if isComplete || (target.isUrgent && len(present) >= index.MinReplicaCount) {
			return stored.Replicas, nil
		}
		err = r.executeStep(ctx, stored, next, target.isUrgent)
		if err != nil && !errors.Is(err, core.ErrPrecondition) && !errors.Is(err, core.ErrFenced) {
			return nil, fmt.Errorf("repair %s: %w", target.fingerprint, err)
		}
		target.evacuated = 0
	}
	return nil, fmt.Errorf("%w: the repair of %s did not finish in %d steps", core.ErrUnavailable, target.fingerprint, maxSteps)
}

// executeStep makes at most one copy and updates the entry. If that fails, the resolver removes the copy.
func (r *Repairer) executeStep(ctx context.Context, stored core.Content, next plan, isUrgent bool) error {
	if next.missingCount == 0 {
		return r.index.SetReplicas(ctx, stored, next.keep, r.config.Router.Endpoint().Epochs().Now())
	}
	replicate := r.config.Content.ReplicateInBackground
	if isUrgent {
		replicate = r.config.Content.Replicate
	}
	added, epoch, err := replicate(ctx, stored, slices.Concat(next.keep, next.excluded))
	if err != nil {
		return err
	}
	r.Progress.CopiedBytes.Add(stored.Size)
	// The copy may have taken long, or found a source damaged, so verify again.
	coverage.Mark("repair copied a blob")
	remaining := stored
	remaining.Replicas = append(slices.Clone(next.keep), added)
	verified := r.verifyReplicas(ctx, remaining, isUrgent)
	if len(verified) < max(len(remaining.Replicas), index.MinReplicaCount) {
		remaining.Replicas = append(slices.Clone(stored.Replicas), added)
	}
	return r.index.SetReplicas(ctx, stored, remaining.Replicas, epoch)
}
