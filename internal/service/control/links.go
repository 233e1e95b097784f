package control

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
)

// Heartbeats show only that a node reaches the control leader, and a shard's followers exchange nothing until their
// leader fails. This file tests the links between the voters, on which a quorum then depends.

const (
	linkCheckInterval = 5 * time.Second
	// brokenLinkFailureCount checks take longer than the control leader needs to notice a failed node.
	brokenLinkFailureCount = 3
)

var checkLinksMethod = rpc.NewMethod[nodeList, nodeList]("control.checkLinks")

// runLinkChecks keeps Report.UnreachableNodes current. Each round calls one more of the live nodes with which this
// one shares a shard, and those that failed in the previous round.
func (s *Service) runLinkChecks(ctx context.Context, replicas *multiraft.Store) {
	failureCounts := map[core.NodeID]int{}
	for round := 0; core.Sleep(ctx, linkCheckInterval); round++ {
		var checked, broken []core.NodeID
		peers := s.listLiveShardPeers(replicas)
		for index, peer := range peers {
			if index == round%len(peers) || failureCounts[peer] > 0 {
				checked = append(checked, peer)
			}
		}
		previousCounts := failureCounts
		failureCounts = map[core.NodeID]int{}
		for _, peer := range s.listUnreachable(ctx, checked) {
			if failureCounts[peer] = previousCounts[peer] + 1; failureCounts[peer] >= brokenLinkFailureCount {
				broken = append(broken, peer)
			}
		}
		s.unreachable.Store(&nodeList{Nodes: broken})
	}
}

// listLiveShardPeers returns nothing without a control leader, because the liveness of the members is then outdated.
func (s *Service) listLiveShardPeers(replicas *multiraft.Store) (peers []core.NodeID) {
	if !s.HasLeader() {
		return nil
	}
	for _, status := range replicas.ListStatuses() {
		for _, replica := range status.Descriptor.Replicas {
			member, isKnown := s.mirror.view.Load().findMember(replica.Node)
			if isKnown && member.Liveness == core.Alive && member.ID != s.config.Self.ID {
				peers = append(peers, member.ID)
			}
		}
	}
	slices.Sort(peers)
	return slices.Compact(peers)
}

func (s *Service) listUnreachable(ctx context.Context, peers []core.NodeID) []core.NodeID {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	unreachable := make([]core.NodeID, len(peers))
	var calls sync.WaitGroup
	for index, peer := range peers {
		calls.Go(func() {
			if _, err := identifyMethod.Call(ctx, s.endpoint, peer, &codec.Empty{}); err != nil {
				unreachable[index] = peer
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(unreachable, func(peer core.NodeID) bool { return peer == 0 })
}

func (s *Service) serveCheckLinks(ctx context.Context, peers *nodeList) (*nodeList, error) {
	return &nodeList{Nodes: s.listUnreachable(ctx, peers.Nodes)}, nil
}

// CheckLinks has each key of peersByNode call its peers, and returns those that it is not known to reach.
func (s *Service) CheckLinks(
	ctx context.Context, peersByNode map[core.NodeID][]core.NodeID,
) map[core.NodeID][]core.NodeID {
	ctx, cancel := context.WithTimeout(ctx, 2*peerTimeout)
	defer cancel()
	unreachable := map[core.NodeID][]core.NodeID{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for node, peers := range peersByNode {
		calls.Go(func() {
			failed := &nodeList{Nodes: slices.Compact(slices.Sorted(slices.Values(peers)))}
			if response, err := checkLinksMethod.Call(ctx, s.endpoint, node, failed); err == nil {
				failed = response
			}
			mu.Lock()
			defer mu.Unlock()
			unreachable[node] = failed.Nodes
		})
	}
	calls.Wait()
	return unreachable
}
