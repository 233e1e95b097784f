package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
)

func (h *Handler) listEndpoints(*http.Request) (any, error) {
	list := schema.EndpointList{Endpoints: []schema.Endpoint{}}
	members, _ := h.config.Mirror.ListMembers()
	for _, member := range members {
		if member.AcceptsReplicas() {
			list.Endpoints = append(list.Endpoints, schema.Endpoint{URL: member.Endpoint, Zone: member.Zone, Site: member.SiteLabel})
		}
	}
	return list, nil
}

func (h *Handler) listNodes(r *http.Request) (any, error) {
	list := schema.NodeList{Nodes: h.buildStatus(h.config.Control.CollectSurvey(r.Context())).Nodes}
	includesRemoved, err := parseFlag(r, "removed")
	members, _ := h.config.Mirror.ListMembers()
	for _, member := range members {
		if includesRemoved && member.Role == core.Removed {
			list.Removed = append(list.Removed, *describeMember(member))
		}
	}
	return list, err
}

func withNodeID(operation func(context.Context, core.NodeID) error) func(*http.Request) (any, error) {
	return func(r *http.Request) (any, error) {
		id, err := core.ParseNodeID(r.PathValue("id"))
		if err != nil {
			return nil, err
		}
		return nil, operation(r.Context(), id)
	}
}

func (h *Handler) cancelDrain(ctx context.Context, id core.NodeID) error {
	return h.config.Control.SetRole(ctx, id, core.Active)
}

// parseMembers decodes texts, the node IDs in the parameter name. It requires at least one.
func (h *Handler) parseMembers(name string, texts []string) (ids []core.NodeID, _ error) {
	for _, text := range texts {
		id, err := core.ParseNodeID(text)
		if _, isMember := h.config.Mirror.GetMember(id); !isMember {
			return nil, cmp.Or(err, fmt.Errorf("%w: node %s is not a member", core.ErrNotFound, id))
		}
		ids = append(ids, id)
	}
	if len(ids) == 0 {
		return nil, fmt.Errorf("%w: %s is empty", core.ErrInvalid, name)
	}
	return ids, nil
}

func (h *Handler) forceRecovery(r *http.Request) (any, error) {
	var request schema.RecoveryRequest
	if err := decodeBody(r, &request); err != nil {
		return nil, err
	}
	lost, err := h.parseMembers("lost_nodes", request.LostNodes)
	if err != nil {
		return nil, err
	}
	if request.AbandonLostRanges {
		forcedCount, ranges, err := h.config.Operations.AbandonLostRanges(r.Context(), lost)
		return schema.RecoveryResult{ForcedShardCount: forcedCount, AbandonedRanges: ranges}, err
	}
	forcedCount, err := h.config.Operations.ForceRecovery(r.Context(), lost)
	return schema.RecoveryResult{ForcedShardCount: forcedCount}, err
}

func (h *Handler) resumeReclamation(r *http.Request) (any, error) {
	return nil, h.config.Operations.ResumeReclamation(r.Context())
}

func (h *Handler) runFsck(r *http.Request) (any, error) {
	verifyBytes, err := parseFlag(r, "verify")
	if err != nil {
		return nil, err
	}
	return h.config.Fsck.RunAndRepair(r.Context(), verifyBytes)
}
