package admin

import (
	"fmt"
	"maps"
	"slices"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
)

// minQuorumZoneCount is the fewest zones in which a majority of voters survives the loss of any one.
const minQuorumZoneCount = 3

func (b *statusBuilder) groupNodesByZone() map[string][]*schema.Node {
	nodesByZone := map[string][]*schema.Node{}
	for index, node := range b.Nodes {
		nodesByZone[node.Zone] = append(nodesByZone[node.Zone], &b.Nodes[index])
	}
	return nodesByZone
}

// addZoneTolerance reports whether all shards and all content survive the loss of any zone. The placement of content
// provides for only one. mayLackBlobs means that some host is newly silent, or has missing blobs.
func (b *statusBuilder) addZoneTolerance(topology *redundancy.Topology, scheme core.Scheme, mayLackBlobs bool) {
	b.ZoneCount = len(b.groupNodesByZone())
	isSuspect := func(node schema.Node) bool { return node.Liveness == core.Suspect.String() }
	isImpaired := mayLackBlobs || slices.ContainsFunc(b.Nodes, isSuspect) || b.hasDegradedContent ||
		len(b.misplacedHosts) > 0 || b.ToleratedHostFailures == 0
	keepsQuorums := true
	for _, descriptor := range b.listConfigurations() {
		getZone := func(node *schema.Node) string { return node.Zone }
		keepsQuorums = keepsQuorums && b.countToleratedFailures(descriptor, getZone) > 0
	}
	switch {
	case b.ZoneCount < 2:
	case b.ZoneCount < minQuorumZoneCount:
		b.ZoneAction = "add hosts in a third zone: with two, the loss of either stops most requests"
	case isImpaired, !keepsQuorums && b.misplacedCount+b.degradedCount > 0:
		b.ZoneAction = "stop no node until the problems clear"
	case !keepsQuorums || !topology.CanSpreadOverZones(scheme):
		b.ZoneAction = "restore or add hosts with free space in the smaller zones"
	case b.hasConfinedContent:
		b.ZoneAction = "wait for the encoding queue, or add free space in the fullest zones"
	default:
		b.ToleratedZoneFailures = 1
	}
}

// diagnoseZones reports each zone of several nodes of which none answers, and returns the names of those zones.
func (b *statusBuilder) diagnoseZones() (silentZones []string) {
	nodesByZone := b.groupNodesByZone()
	for _, zone := range slices.Sorted(maps.Keys(nodesByZone)) {
		nodes := nodesByZone[zone]
		isUnannounced := slices.ContainsFunc(nodes, func(node *schema.Node) bool { return !isInMaintenance(node) })
		if len(nodes) < 2 || len(nodesByZone) < 2 || slices.ContainsFunc(nodes, isAlive) || !isUnannounced {
			continue
		}
		message := fmt.Sprintf("zone %q is down: none of its %d nodes answers", zone, len(nodes))
		action := "restore its power or its network, and stop no other node meanwhile"
		if slices.ContainsFunc(nodes, func(node *schema.Node) bool { return node.Liveness == core.Dead.String() }) {
			message += ", and other zones take over their data"
			action = "restore its power or its network; if it is permanently lost, " +
				"run `dedupvol node remove` for each of its nodes in `dedupvol node ls` once their data is copied"
		}
		b.addProblem("zone_unreachable", message, action)
		silentZones = append(silentZones, zone)
	}
	return silentZones
}
