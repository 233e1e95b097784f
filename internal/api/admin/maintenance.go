package admin

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/control"
)

// selectMembers returns the nodes that the query parameters "node", "host", "zone" and "site" name. It requires at least one.
func (h *Handler) selectMembers(r *http.Request) (ids []core.NodeID, err error) {
	query := r.URL.Query()
	if query.Has("node") || !query.Has("host") && !query.Has("zone") && !query.Has("site") {
		if ids, err = h.parseMembers("node", query["node"]); err != nil {
			return nil, err
		}
	}
	members, _ := h.config.Mirror.ListMembers()
	members = slices.DeleteFunc(slices.Clone(members), func(member core.Member) bool { return member.Role == core.Removed })
	for _, name := range query["host"] {
		previousCount := len(ids)
		for _, member := range members {
			if strings.EqualFold(name, member.Host) {
				ids = append(ids, member.ID)
			}
		}
		if len(ids) == previousCount {
			return nil, fmt.Errorf("%w: no node has the host %.80q", core.ErrNotFound, name)
		}
	}
	nodes := batching.Map(members, func(member core.Member) schema.Node { return *describeMember(member) })
	selected, err := schema.SelectDomains(nodes, query["zone"], query["site"])
	if err != nil {
		return nil, err
	}
	for index, node := range nodes {
		if slices.Contains(selected, node.ID) {
			ids = append(ids, members[index].ID)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

func (h *Handler) startMaintenance(r *http.Request) (any, error) {
	if err := checkParameters(r, "node", "host", "zone", "site", "duration"); err != nil {
		return nil, err
	}
	duration, err := parseDuration("duration", r.URL.Query().Get("duration"))
	if err != nil {
		return nil, err
	}
	if duration > control.MaxMaintenanceDuration {
		return nil, fmt.Errorf("%w: duration %s exceeds the limit of %s; drain the nodes, or announce it again later",
			core.ErrInvalid, duration, control.MaxMaintenanceDuration)
	}
	return h.setMaintenance(r, core.NewTimestamp(h.config.Mirror.ReadClock().Add(duration)))
}

func (h *Handler) cancelMaintenance(r *http.Request) (any, error) {
	if err := checkParameters(r, "node", "host", "zone", "site"); err != nil {
		return nil, err
	}
	return h.setMaintenance(r, 0)
}

func (h *Handler) setMaintenance(r *http.Request, end core.Timestamp) (any, error) {
	ids, err := h.selectMembers(r)
	if err != nil {
		return nil, err
	}
	result := schema.Maintenance{Until: describeDeadline(end)}
	for _, id := range ids {
		result.Nodes = append(result.Nodes, id.String())
	}
	if err := h.config.Control.SetMaintenance(r.Context(), ids, end); err != nil {
		return nil, err
	}
	h.config.Logger.Info("maintenance changed", "members", result.Nodes, "until", result.Until)
	return result, nil
}

// describeDeadline returns the zero time, which JSON omits, for no deadline.
func describeDeadline(deadline core.Timestamp) time.Time {
	if deadline == 0 {
		return time.Time{}
	}
	return deadline.Time()
}

func isInMaintenance(node *schema.Node) bool { return !node.MaintenanceUntil.IsZero() }

// diagnoseMaintenance reports the nodes that are down as announced, all in one problem.
func (b *statusBuilder) diagnoseMaintenance() {
	var hosts []string
	var ends []time.Time
	for _, node := range b.Nodes {
		if isInMaintenance(&node) && !isAlive(&node) {
			hosts, ends = append(hosts, node.Host), append(ends, node.MaintenanceUntil)
		}
	}
	if len(hosts) > 0 {
		end := slices.MinFunc(ends, time.Time.Compare).Format(time.RFC3339)
		b.addProblem("maintenance", fmt.Sprintf("maintenance has stopped %s, and ends at %s", formatHosts(hosts), end),
			"start them by then, or extend it with `dedupvol node maintenance`; only endangered content is copied meanwhile")
	}
}

// describeDeferral continues the message about a dead node.
func describeDeferral(node *schema.Node) string {
	if node.RepairDeferredUntil.IsZero() {
		return ""
	}
	return "; content that still tolerates two failures waits for it until " + node.RepairDeferredUntil.Format(time.RFC3339)
}
