package admin

import (
	"fmt"
	"net/http"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

func (h *Handler) addDiskRoutes() {
	h.addRoute("GET /v1/disks", auth.Admin, respondWithJSON(h.listDisks))
	for pattern, role := range map[string]core.Role{
		"PUT /v1/nodes/{node}/disks/{id}/drain":    core.Draining,
		"DELETE /v1/nodes/{node}/disks/{id}/drain": core.Active,
		"DELETE /v1/nodes/{node}/disks/{id}":       core.Removed,
	} {
		h.addRoute(pattern, auth.Admin, respondWithJSON(h.newDiskRoleSetter(role)))
	}
}

func (h *Handler) listDisks(r *http.Request) (any, error) {
	list := schema.DiskList{Disks: []schema.Disk{}}
	includesRemoved, err := parseFlag(r, "removed")
	if err != nil {
		return nil, err
	}
	survey := h.config.Control.CollectSurvey(r.Context())
	for _, node := range h.buildStatus(survey).Nodes {
		list.Disks = append(list.Disks, node.Disks...)
	}
	for _, report := range survey.Reports {
		member, _ := h.config.Mirror.GetMember(report.Node)
		for _, status := range report.Usage.Disks {
			if includesRemoved && status.Role == core.Removed {
				list.Removed = append(list.Removed, describeDisk(describeMember(member), status))
			}
		}
	}
	return list, nil
}

func (h *Handler) newDiskRoleSetter(role core.Role) func(*http.Request) (any, error) {
	return func(r *http.Request) (any, error) {
		owner, err := core.ParseNodeID(r.PathValue("node"))
		if err != nil {
			return nil, err
		}
		id, err := disk.ParseID(r.PathValue("id"))
		if err != nil {
			return nil, err
		}
		return nil, h.config.Operations.SetDiskRole(r.Context(), owner, id, role)
	}
}

// describeDisks omits the disks of a dead node, which another node may have taken over.
func describeDisks(node *schema.Node, statuses []disk.Status) (disks []schema.Disk) {
	if node.Liveness == core.Dead.String() {
		return nil
	}
	for _, status := range statuses {
		if status.Role != core.Removed {
			disks = append(disks, describeDisk(node, status))
		}
	}
	return disks
}

func describeDisk(node *schema.Node, status disk.Status) schema.Disk {
	described := schema.Disk{
		Node: node.ID, Host: node.Host, Directory: status.Directory,
		State: status.State.String(), Reason: status.Reason, Role: status.Role.String(),
		PhysicalBytes: status.ContentBytes, CapacityBytes: status.CapacityBytes, FreeBytes: status.FreeBytes,
		BlobCount: status.BlobCount, FailureCount: status.FailureCount,
	}
	if status.ID != 0 {
		described.ID = status.ID.String()
	}
	if !isAlive(node) {
		described.State, described.Reason = "unknown", "its node does not answer"
	}
	return described
}

func (b *statusBuilder) diagnoseDisks(node *schema.Node) {
	if !isAlive(node) {
		return
	}
	for _, described := range node.Disks {
		b.diagnoseDisk(&described)
	}
	if len(node.Disks) > 0 && b.dataFreePercents[node.ID] < lowSpacePercent {
		b.addProblem("low_space", fmt.Sprintf("the data directory of node %s on host %s is almost full",
			node.ID, node.Host),
			"small files and metadata cannot use the disks; add hosts, delete files or enlarge that file system")
	}
}

func (b *statusBuilder) diagnoseDisk(d *schema.Disk) {
	name := fmt.Sprintf("disk %s at %q on host %s", d.ID, d.Directory, d.Host)
	switch {
	case d.ID == "":
		b.addProblem("disk_unusable", fmt.Sprintf("directory %q on host %s is not used: %s",
			d.Directory, d.Host, d.Reason),
			"mount an empty disk there or one of this node, or remove the directory from `--disk`")
	case d.State != disk.Online.String():
		code := "disk_failed"
		if d.State == disk.Missing.String() {
			code = "disk_missing"
		}
		remaining := english.Plural(int(d.BlobCount), "blob", "")
		b.addProblem(code, fmt.Sprintf("%s is %s, with %s to repair: %s", name, d.State, remaining, d.Reason),
			fmt.Sprintf("mount it again, or run `dedupvol disk remove %s` after the repair and replace it", d.ID))
	case d.Role == core.Active.String() && d.FreeBytes < d.CapacityBytes/100*lowSpacePercent:
		b.addProblem("disk_full", fmt.Sprintf("%s has %s free", name, humanize.IBytes(uint64(d.FreeBytes))),
			"new blobs go to other disks; add disks or hosts, delete files or shorten retention")
	}
}
