package control

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wutong-build/dedupvol/internal/codec"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/rpc"
	"github.com/wutong-build/dedupvol/internal/shard"
)

const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 250 * time.Millisecond
	// peerSampleSize is how many join addresses, and how many members, one round of peer syncs calls.
	peerSampleSize  = 3
	warningInterval = 30 * time.Second
	// maxHeartbeatRate bounds the heartbeats per second of the whole cluster during a burst of changes.
	maxHeartbeatRate = 5000
)

var syncMethod = rpc.NewMethod[syncRequest, syncResponse]("control.sync")

// runHeartbeats keeps one heartbeat open to the control leader. It bypasses the Router, whose
// probes for a slow leader would keep the control shard from becoming idle.
func (s *Service) runHeartbeats(ctx context.Context) {
	warning := rate.Sometimes{Interval: warningInterval}
	for delay := minRetryDelay; core.Sleep(ctx, delay); delay = min(2*delay, maxRetryDelay) {
		if _, isKnown := s.mirror.shards.Lookup(shard.Control, ""); !isKnown {
			delay = minRetryDelay
			continue
		}
		leader, err := s.findLeader(ctx)
		for maxWait := time.Duration(0); err == nil && ctx.Err() == nil; maxWait = s.heartbeatInterval {
			if err = s.sendHeartbeat(ctx, leader, maxWait); err == nil {
				s.leader.Store(uint64(leader))
				s.mirror.expireAddressHints(maxSuspectTimeout)
				delay = minRetryDelay
				core.Sleep(ctx, time.Duration(len(s.mirror.view.Load().members))*time.Second/maxHeartbeatRate)
			}
		}
		s.leader.Store(0)
		if delay == maxRetryDelay && ctx.Err() == nil {
			warning.Do(func() { s.config.Logger.Warn("heartbeat to the control leader failed", "error", err) })
		}
	}
}

func (s *Service) findLeader(ctx context.Context) (core.NodeID, error) {
	leader, err := leaderQuery.Call(ctx, s.config.Router, shard.Header{}, &codec.Empty{})
	return leader.Node, err
}

func (s *Service) sendHeartbeat(ctx context.Context, leader core.NodeID, maxWait time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, maxWait+max(s.heartbeatInterval, time.Second))
	defer cancel()
	return s.syncFrom(ctx, func(request *syncRequest) (*syncResponse, error) {
		request.Report, request.MaxWait = s.buildReport(), maxWait
		return syncMethod.Call(ctx, s.endpoint, leader, request)
	})
}

// AnnounceStop asks the control leader to mark this node as suspect, so that it gets no new
// leadership, replicas or clients.
func (s *Service) AnnounceStop(ctx context.Context) {
	s.isStopping.Store(true)
	ctx, cancel := context.WithTimeout(ctx, maxRetryDelay)
	defer cancel()
	_ = s.sendHeartbeat(ctx, core.NodeID(s.leader.Load()), maxRetryDelay) // the next heartbeat repeats it
}

// runPeerSyncs exchanges records with a few other nodes while no control leader answers. This is
// how an empty node finds its cluster, and an old disk the current control replicas.
func (s *Service) runPeerSyncs(ctx context.Context) {
	warning := rate.Sometimes{Interval: warningInterval}
	for delay := time.Duration(0); core.Sleep(ctx, delay); {
		var err error
		if s.leader.Load() == 0 {
			err = s.syncFromPeers(ctx)
		}
		// The first node of a new cluster may answer before it has published the control shard.
		if _, isKnown := s.mirror.shards.Lookup(shard.Control, ""); isKnown && s.syncedAt.Load() != nil {
			delay = s.heartbeatInterval
		} else if delay = min(2*delay+minRetryDelay, maxRetryDelay); delay == maxRetryDelay {
			warning.Do(func() { s.config.Logger.Warn("no member of a cluster is reachable", "error", err) })
		}
	}
}

func (s *Service) syncFromPeers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	var memberAddresses []string
	for _, member := range s.listPresentMembers() {
		current, _ := s.mirror.GetMember(member.ID)
		memberAddresses = append(memberAddresses, current.Address)
	}
	addresses := slices.Concat(s.samplePeers(s.config.JoinAddresses), s.samplePeers(memberAddresses))
	slices.Sort(addresses)
	failures := make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range slices.Compact(addresses) {
		calls.Go(func() {
			failures[index] = s.syncFrom(ctx, func(request *syncRequest) (*syncResponse, error) {
				return syncMethod.CallAddress(ctx, s.endpoint, address, request)
			})
		})
	}
	calls.Wait()
	return errors.Join(failures...)
}

func (s *Service) samplePeers(addresses []string) []string {
	addresses = slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return address == s.config.Self.Address })
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses[:min(len(addresses), peerSampleSize)]
}

// syncFrom advances the mirror to that of the node that call reaches.
func (s *Service) syncFrom(ctx context.Context, call func(*syncRequest) (*syncResponse, error)) error {
	hasUnrecordedLoss := false
	err := s.mirror.fetchChanges(ctx, func(since cursor) (changes, error) {
		response, err := call(&syncRequest{Sender: s.config.Self, Cursor: since})
		if err == nil && response.Responder.Cluster != s.endpoint.Cluster() {
			err = s.config.AdoptCluster(ctx, response.Responder.Cluster)
		}
		if err != nil {
			return changes{}, err
		}
		s.mirror.recordAddress(response.Responder.Node, response.Responder.Address)
		hasUnrecordedLoss = response.HasUnrecordedLoss
		return response.Changes, nil
	})
	if err == nil {
		s.peerHasUnrecordedLoss.Store(hasUnrecordedLoss)
		s.syncedAt.Store(new(time.Now()))
	}
	return err
}

func (s *Service) serveSync(ctx context.Context, request *syncRequest) (*syncResponse, error) {
	switch {
	case s.endpoint.Cluster() == 0:
		return nil, fmt.Errorf("peer %s: %w", s.config.Self.Address, errNotJoined)
	case request.Report != nil:
		if err := s.serveHeartbeat(ctx, request); err != nil {
			return nil, err
		}
	case request.Sender.ID == s.config.Self.ID:
		return nil, fmt.Errorf("%w: a join address leads to the node itself", core.ErrInvalid)
	default:
		s.mirror.recordAddress(request.Sender.ID, request.Sender.Address)
	}
	return &syncResponse{
		Responder: s.getIdentity(), HasUnrecordedLoss: s.mirror.hasUnrecordedLoss(), Changes: s.mirror.view.Load().readChanges(request.Cursor),
	}, nil
}
