package control

import (
	"context"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
)

// submitCommand applies a command exactly once, and then updates the local mirror.
func submitCommand[Request any](
	ctx context.Context, s *Service, command fsm.Command[Request, codec.Empty], request *Request,
) error {
	header := fsm.Header{ID: core.NewID[core.CommandID](), Epoch: s.endpoint.Epochs().Now()}
	_, err := command.Call(ctx, s.config.Router, header, request)
	if err == nil {
		// The command has applied whether or not this succeeds, and the next heartbeat brings it.
		_ = s.mirror.Refresh(ctx)
	}
	return err
}

// Publish records entry in the directory, unless that has a newer one. A node has one such command in flight.
// After a restart of all nodes, every shard would otherwise send one at once, and repeat it after each timeout.
func (s *Service) Publish(ctx context.Context, entry DirectoryEntry) error {
	select {
	case s.publicationSlot <- struct{}{}:
		defer func() { <-s.publicationSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	_, err := publishCommand.Call(ctx, s.config.Router, fsm.Header{}, &entry)
	return err
}

// Initialize stores the first token. It fails with core.ErrPrecondition if another was the first.
func (s *Service) Initialize(ctx context.Context, token auth.Token) error {
	return submitCommand(ctx, s, initializeCommand, &token)
}

// CreateToken stores token, which every node in contact with the control shard then accepts.
func (s *Service) CreateToken(ctx context.Context, token auth.Token) error {
	return submitCommand(ctx, s, putCommand, &record{Name: tokenPrefix + token.ID, Token: &token})
}

// SetRole changes the role of a member. The role core.Removed is final, and core.Draining fails with
// core.ErrPrecondition if fewer than two usable hosts would remain.
func (s *Service) SetRole(ctx context.Context, node core.NodeID, role core.Role) error {
	return submitCommand(ctx, s, setRoleCommand, &roleChange{Node: node, Role: role, MergesDefaultHosts: true})
}

// RemoveDisplaced removes node, unless it is no longer displaced. Its disk may still return.
func (s *Service) RemoveDisplaced(ctx context.Context, node core.NodeID) error {
	return submitCommand(ctx, s, removeDisplacedCommand, &node)
}

// RecordLoss removes nodes permanently and suspends reclamation on all others.
func (s *Service) RecordLoss(ctx context.Context, nodes []core.NodeID) error {
	return submitCommand(ctx, s, declareLostCommand, &nodeList{Nodes: nodes})
}
