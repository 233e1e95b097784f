package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/control"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
)

const (
	maxUnreadableExamples = 10
	// acquisitionTimeout bounds the wait for the index to receive the refs of earlier saves.
	acquisitionTimeout = 10 * time.Second
)

// checkStop answers whether all shards and content stay available without the nodes of selectMembers.
func (h *Handler) checkStop(r *http.Request) (any, error) {
	if err := checkParameters(r, "node", "host", "zone", "site"); err != nil {
		return nil, err
	}
	stopping, err := h.selectMembers(r)
	if err != nil {
		return nil, err
	}
	// Until the index has the refs of all earlier links, it may lack their entries, or count them as released.
	ctx, cancel := context.WithCancel(r.Context())
	var delivery errgroup.Group
	defer func() {
		cancel()
		_ = delivery.Wait() // A shard without a quorum is the answer.
	}()
	delivery.Go(func() error {
		return namespace.Acquisitions.WaitForDelivery(ctx, h.config.Router, acquisitionTimeout, h.selectMissingAcquisitions)
	})
	survey := h.config.Control.CollectSurvey(r.Context())
	status := h.buildStatus(survey)
	check := schema.StopCheck{
		UnavailableShards: []string{}, UnreadableContent: []string{}, ImpairedHosts: []schema.ImpairedHost{},
	}
	reports := map[core.NodeID]*control.Report{}
	for position := range survey.Reports {
		reports[survey.Reports[position].Node] = &survey.Reports[position]
	}

	var outage index.Outage
	canVote := map[core.NodeID]bool{}
	members, _ := h.config.Mirror.ListMembers()
	for _, member := range members {
		node, report, isNamed := status.nodes[member.ID], reports[member.ID], slices.Contains(stopping, member.ID)
		isRunning := isAlive(node) && report != nil && !report.IsStopping
		canVote[member.ID] = isRunning && !isNamed
		switch {
		case isRunning && isNamed:
			outage.Stopping = append(outage.Stopping, member.ID)
		case !isRunning || report.Usage.MayLackBlobs:
			outage.Unavailable = append(outage.Unavailable, member.ID)
		}
		impaired := schema.ImpairedHost{Host: member.Host, State: describeImpairment(node, report)}
		if impaired.State != "" && !isNamed && !slices.Contains(check.ImpairedHosts, impaired) {
			check.ImpairedHosts = append(check.ImpairedHosts, impaired)
		}
	}

	checkLinks := func(peersByNode map[core.NodeID][]core.NodeID) map[core.NodeID][]core.NodeID {
		return h.config.Control.CheckLinks(r.Context(), peersByNode)
	}
	check.UnavailableShards = append(check.UnavailableShards, listShardsWithoutQuorum(status, canVote, checkLinks)...)
	if len(check.UnavailableShards) > 0 {
		return check, nil
	}
	if err := delivery.Wait(); err != nil {
		return nil, fmt.Errorf("wait for the index to receive the refs of earlier saves: %w", err)
	}
	effect, err := index.NewClient(h.config.Router).EvaluateOutage(r.Context(), outage)
	if err != nil {
		return nil, err
	}
	for _, fingerprint := range effect.Unreadable[:min(len(effect.Unreadable), maxUnreadableExamples)] {
		check.UnreadableContent = append(check.UnreadableContent, fingerprint.String())
	}
	check.IsOK, check.ReadEntryCount = len(effect.Unreadable) == 0, effect.ReadEntryCount
	return check, nil
}

// selectMissingAcquisitions returns those of rows whose refs the index lacks, or all if it does not answer.
func (h *Handler) selectMissingAcquisitions(
	ctx context.Context, rows []fsm.Record[namespace.Acquisition],
) []fsm.Record[namespace.Acquisition] {
	refs := make([]index.Ref, len(rows))
	for position, row := range rows {
		refs[position] = index.Ref{Fingerprint: row.Value.Content.Fingerprint, ID: row.ID, Path: core.Path(row.Key)}
	}
	missing, err := index.NewClient(h.config.Router).FindMissingRefs(ctx, refs)
	return slices.DeleteFunc(rows, func(row fsm.Record[namespace.Acquisition]) bool {
		return err == nil && !slices.ContainsFunc(missing, func(ref index.Ref) bool { return ref.ID == row.ID })
	})
}

// describeImpairment returns a schema.ImpairedHost.State, or "" for a healthy or removed node.
func describeImpairment(node *schema.Node, report *control.Report) string {
	switch {
	case node == nil:
		return ""
	case !isAlive(node):
		return node.Liveness
	case report == nil || report.Usage.MayLackBlobs:
		return "unverified"
	case report.IsStopping:
		return "stopping"
	case slices.ContainsFunc(report.Replicas, func(replica control.ReplicaReport) bool { return replica.IsRecovering }):
		return "recovering"
	}
	return ""
}

// listShardsWithoutQuorum returns the IDs of the shards in which no majority of the voters are in canVote, have caught
// up and reach each other. It tests the links of each shard that lacks a voter.
func listShardsWithoutQuorum(
	status *statusBuilder, canVote map[core.NodeID]bool,
	checkLinks func(peersByNode map[core.NodeID][]core.NodeID) map[core.NodeID][]core.NodeID,
) (ids []string) {
	configurations := status.listConfigurations()
	remaining, peersByNode := make([][]core.NodeID, len(configurations)), map[core.NodeID][]core.NodeID{}
	for position, descriptor := range configurations {
		voters := slices.DeleteFunc(status.listReadyVoters(descriptor), func(id core.NodeID) bool { return !canVote[id] })
		if remaining[position] = voters; len(voters) < descriptor.CountVoters() {
			for _, voter := range voters {
				peersByNode[voter] = append(peersByNode[voter], voters...)
			}
		}
	}
	for node, peers := range checkLinks(peersByNode) {
		status.unreachable[node] = slices.Concat(status.unreachable[node], peers)
	}
	for position, descriptor := range configurations {
		if 2*len(status.selectConnected(remaining[position])) <= descriptor.CountVoters() {
			ids = append(ids, descriptor.ID.String())
		}
	}
	return slices.Compact(ids)
}
