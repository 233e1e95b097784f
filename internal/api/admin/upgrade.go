package admin

import (
	"context"
	"fmt"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/upgrade"
)

func (h *Handler) newUpgradeCoordinator() upgrade.Coordinator {
	return upgrade.Coordinator{Control: h.config.Control, Mirror: h.config.Mirror, Router: h.config.Router}
}

func (h *Handler) getUpgrade(r *http.Request) (any, error) {
	return h.describeUpgrade(r.Context(), h.newUpgradeCoordinator().Inspect(r.Context())), nil
}

// finalizeUpgrade continues if the client disconnects, so that it seldom leaves nodes prepared.
func (h *Handler) finalizeUpgrade(r *http.Request) (any, error) {
	state, err := h.newUpgradeCoordinator().Finalize(context.WithoutCancel(r.Context()))
	if err != nil {
		return nil, err
	}
	return h.describeUpgrade(r.Context(), state), nil
}

func (h *Handler) describeUpgrade(ctx context.Context, state *upgrade.State) schema.Upgrade {
	described := schema.Upgrade{
		ActiveVersion: int(state.Active), TargetVersion: int(core.MaxVersion), CanRollBack: state.CanRollBack(),
		CanFinalize: state.Active < core.MaxVersion && len(state.Obstacles) == 0,
		Steps:       append([]string{}, state.Obstacles...),
	}
	if state.Active < core.MaxVersion {
		described.Steps = append(described.Steps, "run `dedupvol upgrade finalize`")
	}
	binaries := map[core.NodeID]string{}
	for _, report := range h.config.Control.CollectSurvey(ctx).Reports {
		binaries[report.Node] = report.Usage.BinaryVersion
	}
	for _, node := range state.Nodes {
		described.Nodes = append(described.Nodes, schema.UpgradeNode{
			ID: node.ID.String(), Host: node.Host, Zone: node.Zone, Binary: binaries[node.ID],
			State: describeUpgradeState(&node, state.Active),
		})
		if node.Supported != 0 && node.Supported < state.Active {
			described.Steps = append(described.Steps, fmt.Sprintf("restart host %s with the new binary", node.Host))
		}
	}
	return described
}

func describeUpgradeState(node *upgrade.Node, active core.ClusterVersion) string {
	switch {
	case node.Supported == 0 && node.Liveness == core.Dead:
		return "dead"
	case node.Supported == 0:
		return "unreachable"
	case node.Supported < active:
		return "refused"
	case node.Supported < core.MaxVersion:
		return "old"
	case node.Active == core.MaxVersion:
		return "finalized"
	case node.Prepared == core.MaxVersion:
		return "prepared"
	}
	return "upgraded"
}
