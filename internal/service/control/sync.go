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

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// peerSampleSize is how many join addresses, and how many members, one round of peer syncs calls.
	peerSampleSize  = 3
	warningInterval = 30 * time.Second
)

var retryBackoff = core.Backoff{Min: 10 * time.Millisecond, Max: 250 * time.Millisecond}

var syncMethod = rpc.NewMethod[syncRequest, syncResponse]("control.sync")

// runPeerSyncs exchanges records with a few other nodes while no control leader answers. This is
// how an empty node finds its cluster, and an old disk the current control replicas.
func (s *Service) runPeerSyncs(ctx context.Context, replicas *multiraft.Store) {
	readReplica := func(visit func(*fsm.Reader)) error { return replicas.ReadLocal(shard.Control, visit) }
	warning := rate.Sometimes{Interval: warningInterval}
	for delay := time.Duration(0); core.Sleep(ctx, delay); {
		var err error
		if known := s.leader.Load(); known.node == 0 {
			err = errors.Join(s.syncFromReplica(ctx, readReplica), s.syncFromPeers(ctx, s.SamplePeerAddresses()))
		} else {
			select {
			case <-known.replaced:
			case <-ctx.Done():
			}
		}
		if errors.Is(err, rpc.ErrConflictingLosses) {
			warning.Do(func() { s.config.Logger.Warn("a member cannot rejoin", "error", err) })
		}
		// The first node of a new cluster may answer before it has published the control shard.
		if _, isKnown := s.mirror.shards.Lookup(shard.Control, ""); isKnown && s.syncedAt.Load() != nil {
			delay = s.heartbeatInterval
		} else if delay = retryBackoff.GetNextDelay(delay); delay == retryBackoff.Max {
			err = errors.Join(s.CheckMembership(), err)
			warning.Do(func() { s.config.Logger.Warn("no member of a cluster is reachable", "error", err) })
		}
	}
}

// syncFromReplica advances the mirror to the node's control replica, if it has one. After the loss
// of the leader, only the replicas may have the address of a voter that the next election needs.
func (s *Service) syncFromReplica(ctx context.Context, readReplica func(func(*fsm.Reader)) error) error {
	return s.mirror.fetchChanges(ctx, func(since cursor) (page changes, err error) {
		err = readReplica(func(reader *fsm.Reader) { page = readChanges(reader, since) })
		return page, err
	})
}

func (s *Service) syncFromPeers(ctx context.Context, addresses []string) error {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	failures := make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			failures[index] = s.syncFrom(ctx, func(request *syncRequest) (*syncResponse, error) {
				request.Hints = s.listHints()
				return syncMethod.CallAddress(ctx, s.endpoint, address, request)
			})
		})
	}
	calls.Wait()
	return errors.Join(failures...)
}

// callSilentMembers is the control leader's Task that gives its address to the members that are not
// alive. A member that kept its own address while all others moved has no other way to find them.
func (s *Service) callSilentMembers(ctx context.Context, _ *multiraft.Leader) {
	warning := rate.Sometimes{Interval: warningInterval}
	for core.Sleep(ctx, core.ComputeTickDelay(maxSuspectTimeout)) {
		var addresses []string
		for _, member := range s.listPresentMembers() {
			if member.Liveness != core.Alive {
				addresses = append(addresses, member.Address)
			}
		}
		for _, address := range s.samplePeers(addresses) {
			// Most such members are down.
			if err := s.callSilentMember(ctx, address); errors.Is(err, rpc.ErrConflictingLosses) {
				warning.Do(func() { s.config.Logger.Warn("a member cannot rejoin", "address", address, "error", err) })
			}
		}
	}
}

// callSilentMember also adopts a newer lineage, which means that a forced recovery has replaced this control shard.
func (s *Service) callSilentMember(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	return s.mirror.fetchChanges(ctx, func(since cursor) (changes, error) {
		request := &syncRequest{Sender: s.describeSelf(), Cursor: since, LostNodes: s.endpoint.Losses().ListDeclarations()}
		response, err := syncMethod.CallAddress(ctx, s.endpoint, address, request)
		if err != nil {
			return changes{}, err
		}
		return response.Changes, nil
	})
}

// SamplePeerAddresses returns a few of the join addresses and of the other members' addresses, and
// those of the last peers that called.
func (s *Service) SamplePeerAddresses() []string {
	addresses := slices.Concat(s.samplePeers(s.config.JoinAddresses), s.samplePeers(s.listMemberAddresses()),
		s.listCallerAddresses())
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

func (s *Service) listMemberAddresses() (addresses []string) {
	for _, member := range s.listPresentMembers() {
		// Either the record or a hint may be stale.
		addresses = append(addresses, member.Address)
		if hinted, _ := s.mirror.GetMember(member.ID); hinted.Address != member.Address {
			addresses = append(addresses, hinted.Address)
		}
	}
	return addresses
}

func (s *Service) listCallerAddresses() (addresses []string) {
	for _, caller := range []*string{s.lastCallerAddress.Load(), s.newerCallerAddress.Load()} {
		if caller != nil {
			addresses = append(addresses, *caller)
		}
	}
	return addresses
}

func (s *Service) isPeerAddress(address string) bool {
	return address != "" && address != s.config.Self.Address
}

func (s *Service) samplePeers(addresses []string) []string {
	addresses = slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return !s.isPeerAddress(address) })
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses[:min(len(addresses), peerSampleSize)]
}

// syncFrom advances the mirror to that of the node that call reaches.
func (s *Service) syncFrom(ctx context.Context, call func(*syncRequest) (*syncResponse, error)) error {
	hasUnrecordedLoss := false
	err := s.mirror.fetchChanges(ctx, func(since cursor) (changes, error) {
		response, err := call(&syncRequest{Sender: s.describeSelf(), Cursor: since})
		if err == nil && response.Responder.Cluster != s.endpoint.Cluster() {
			err = s.config.AdoptCluster(ctx, response.Responder)
		}
		if err != nil {
			return changes{}, err
		}
		s.recordHints(response.Hints)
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
	response := &syncResponse{}
	switch {
	case s.endpoint.Cluster() == 0:
		return nil, fmt.Errorf("peer %s: %w", s.config.Self.Address, errNotJoined)
	case request.Report != nil:
		if err := s.serveHeartbeat(ctx, request, response); err != nil {
			return nil, err
		}
	case request.Sender.ID == s.config.Self.ID:
		return nil, fmt.Errorf("%w: a join address leads to the node itself", core.ErrInvalid)
	default:
		s.lastCallerAddress.Store(new(request.Sender.Address))
		if request.Cursor.isAfter(s.mirror.view.Load().cursor) {
			s.newerCallerAddress.Store(new(request.Sender.Address))
		}
		s.endpoint.Losses().AddDeclarations(request.LostNodes)
		s.recordHints(request.Hints)
		response.Hints = s.listHints()
	}
	response.Responder, response.HasUnrecordedLoss = s.getIdentity(), response.HasUnrecordedLoss ||
		s.mirror.hasUnrecordedLoss()
	response.Changes = s.mirror.view.Load().readChanges(request.Cursor)
	return response, nil
}
