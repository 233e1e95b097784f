package control

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// These bound the members, and the shards of each kind, whose nodes a node without a control leader calls.
const (
	maxCountedMembers = 32
	maxCountedShards  = 12
)

var (
	errFewHosts = fmt.Errorf("%w: the node reaches no control leader and fewer than half of the hosts",
		core.ErrUnavailable)
	errFewQuorums = fmt.Errorf("%w: most requests need a shard whose quorum does not answer", core.ErrUnavailable)
)

// outage is a series of failed checks, of which the last returned err.
type outage struct {
	start time.Time
	err   error
}

// CheckMajority returns an error if for isolationTimeout the node has reached too few hosts, or too few shards, to serve
// most requests. The other members may be serving without it.
func (s *Service) CheckMajority() error {
	current := s.outage.Load()
	switch {
	case current == nil || time.Since(current.start) <= isolationTimeout:
		return nil
	case s.HasLeader():
		return s.checkRecordedQuorums() // ends the outage without waiting for the next check
	}
	return current.err
}

func (s *Service) runMajorityChecks(ctx context.Context) {
	for core.Sleep(ctx, peerTimeout) {
		known, current := s.leader.Load(), outage{start: time.Now()}
		_, membersChanged := s.mirror.ListMembers()
		if known.node == 0 {
			current.err = s.probeMajority(ctx)
		} else {
			current.err = s.checkRecordedQuorums()
		}
		if current.err != nil {
			if previous := s.outage.Load(); previous != nil {
				current.start = previous.start
			}
			s.outage.Store(&current)
			continue
		}
		if s.outage.Store(nil); known.node != 0 {
			select {
			case <-known.replaced:
			case <-membersChanged:
			case <-ctx.Done():
			}
		}
	}
}

// checkRecordedQuorums trusts the liveness in the mirror, which is current only with a control leader.
func (s *Service) checkRecordedQuorums() error {
	return checkQuorums(s.sampleShards(), func(node core.NodeID) bool {
		member, isKnown := s.mirror.GetMember(node)
		return !isKnown || member.Liveness == core.Alive && member.Role != core.Removed
	})
}

// sampleShards returns evenly spaced shards of each kind that a request needs.
func (s *Service) sampleShards() (samples [][]shard.Descriptor) {
	for _, kind := range []shard.Kind{shard.Namespace, shard.Index} {
		descriptors := s.mirror.shards.List(kind)
		sample := make([]shard.Descriptor, min(len(descriptors), maxCountedShards))
		for index := range sample {
			sample[index] = descriptors[index*len(descriptors)/len(sample)]
		}
		samples = append(samples, sample)
	}
	return samples
}

// checkQuorums assumes that a request needs one random shard of each of samples.
func checkQuorums(samples [][]shard.Descriptor, isReached func(core.NodeID) bool) error {
	servedCount, totalCount := 1, 1
	for _, sample := range samples {
		quorumCount := 0
		for _, descriptor := range sample {
			if descriptor.HasQuorumWithout(slices.DeleteFunc(listNodes(descriptor), isReached)) {
				quorumCount++
			}
		}
		servedCount, totalCount = servedCount*quorumCount, totalCount*len(sample)
	}
	if 2*servedCount < totalCount {
		return errFewQuorums
	}
	return nil
}

func listNodes(descriptors ...shard.Descriptor) (nodes []core.NodeID) {
	for _, descriptor := range descriptors {
		for _, replica := range descriptor.Replicas {
			nodes = append(nodes, replica.Node)
		}
	}
	return nodes
}

// probeMajority does not count the hosts of dead members. IDs are random, so the first members are a fair sample.
func (s *Service) probeMajority(ctx context.Context) error {
	members := slices.DeleteFunc(slices.Clone(s.listPresentMembers()), func(member core.Member) bool {
		return member.Liveness == core.Dead
	})
	members = members[:min(len(members), maxCountedMembers)]
	samples := s.sampleShards()
	nodes := listNodes(slices.Concat(samples...)...)
	for _, member := range members {
		nodes = append(nodes, member.ID)
	}
	isReached := s.probeNodes(ctx, nodes)
	hostCount := core.CountHosts(slices.Values(members), len(members), func(core.Member) bool { return true })
	reachedCount := core.CountHosts(slices.Values(members), len(members), func(member core.Member) bool {
		return isReached(member.ID)
	})
	if 2*reachedCount < hostCount {
		return errFewHosts
	}
	return checkQuorums(samples, isReached)
}

// probeNodes calls each of nodes once, and returns a function that reports whether one has answered.
func (s *Service) probeNodes(ctx context.Context, nodes []core.NodeID) func(core.NodeID) bool {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var reached sync.Map
	var calls sync.WaitGroup
	for _, node := range slices.Compact(slices.Sorted(slices.Values(nodes))) {
		calls.Go(func() {
			if _, err := identifyMethod.Call(ctx, s.endpoint, node, &codec.Empty{}); err == nil {
				reached.Store(node, nil)
			}
		})
	}
	calls.Wait()
	return func(node core.NodeID) bool {
		_, exists := reached.Load(node)
		return exists
	}
}
