package admin

import (
	"fmt"
	"maps"
	"slices"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
)

// minQuorumDomainCount is the fewest zones or sites in which a majority of voters survives the loss of any one.
const minQuorumDomainCount = 3

// domainLevel is the zones or the sites.
type domainLevel struct {
	noun    string
	getName func(*schema.Node) string
}

var (
	zoneLevel = domainLevel{"zone", (*schema.Node).FormatZone}
	siteLevel = domainLevel{"site", func(node *schema.Node) string { return node.Site }}
)

func (b *statusBuilder) groupNodes(level domainLevel) map[string][]*schema.Node {
	groups := map[string][]*schema.Node{}
	for index := range b.Nodes {
		name := level.getName(&b.Nodes[index])
		groups[name] = append(groups[name], &b.Nodes[index])
	}
	return groups
}

// addDomainTolerance reports whether all shards and all content survive the loss of any zone, and of any site. The
// placement of content provides for only one. mayLackBlobs means that some host is newly silent, or has missing blobs.
func (b *statusBuilder) addDomainTolerance(topology *redundancy.Topology, scheme core.Scheme, mayLackBlobs bool) {
	isSuspect := func(node schema.Node) bool { return node.Liveness == core.Suspect.String() }
	isImpaired := mayLackBlobs || slices.ContainsFunc(b.Nodes, isSuspect) || b.hasDegradedContent ||
		len(b.misplacedHosts) > 0 || b.ToleratedHostFailures == 0
	assessLevel := func(level domainLevel, count int) (toleratedCount int, action string) {
		keepsQuorums := true
		for _, descriptor := range b.listConfigurations() {
			keepsQuorums = keepsQuorums && b.countToleratedFailures(descriptor, level.getName) > 0
		}
		switch {
		case count < 2:
			return 0, ""
		case count < minQuorumDomainCount:
			return 0, fmt.Sprintf("add hosts in a third %s: with two, the loss of either stops most requests", level.noun)
		case isImpaired, !keepsQuorums && b.misplacedCount+b.degradedCount > 0:
			return 0, "stop no node until the problems clear"
		case !keepsQuorums || !topology.CanSpreadOverZones(scheme):
			return 0, fmt.Sprintf("restore or add hosts with free space in the smaller %ss", level.noun)
		case b.hasConfinedContent:
			return 0, fmt.Sprintf("wait for the encoding queue, or add free space in the fullest %ss", level.noun)
		}
		return 1, ""
	}
	b.ZoneCount = len(b.groupNodes(zoneLevel))
	b.ToleratedZoneFailures, b.ZoneAction = assessLevel(zoneLevel, b.ZoneCount)

	sites := b.groupNodes(siteLevel)
	_, lacksLabels := sites[""]
	delete(sites, "")
	switch b.SiteCount = len(sites); {
	case b.SiteCount < 2:
	case lacksLabels:
		b.SiteAction = missingSiteAction
	case !topology.HasSites():
		b.SiteAction = "add hosts in the smaller sites: placement ignores the sites while one has over seven eighths of the hosts"
	default:
		b.ToleratedSiteFailures, b.SiteAction = assessLevel(siteLevel, b.SiteCount)
	}
}

const missingSiteAction = "restart the nodes without a site in `dedupvol node ls` with `--site`"

// diagnoseSiteLabels reports the nodes without a site, if others have one.
func (b *statusBuilder) diagnoseSiteLabels() {
	var hosts []string
	for _, node := range b.groupNodes(siteLevel)[""] {
		hosts = append(hosts, node.Host)
	}
	if len(hosts) > 0 && len(hosts) < len(b.Nodes) {
		b.addProblem("site_missing", "other nodes have a site, but not those on "+formatHosts(hosts), missingSiteAction)
	}
}

// diagnoseOutages reports each site, and each zone of another site, that has several nodes of which none answers. It
// returns the IDs of those nodes.
func (b *statusBuilder) diagnoseOutages() (isReported map[string]bool) {
	isReported = map[string]bool{}
	for _, level := range []domainLevel{siteLevel, zoneLevel} {
		groups := b.groupNodes(level)
		for _, name := range slices.Sorted(maps.Keys(groups)) {
			nodes := groups[name]
			isUnannounced := slices.ContainsFunc(nodes, func(node *schema.Node) bool { return !isInMaintenance(node) })
			if len(nodes) < 2 || len(groups) < 2 || slices.ContainsFunc(nodes, isAlive) || isReported[nodes[0].ID] ||
				!isUnannounced || name == "" && level.noun == siteLevel.noun {
				continue
			}
			message := fmt.Sprintf("%s %q is down: none of its %d nodes answers", level.noun, name, len(nodes))
			action := "restore its power or its network, and stop no other node meanwhile"
			if slices.ContainsFunc(nodes, func(node *schema.Node) bool { return node.Liveness == core.Dead.String() }) {
				message += fmt.Sprintf(", and other %ss take over their data", level.noun)
				action = "restore its power or its network; if it is permanently lost, " +
					"run `dedupvol node remove` for each of its nodes in `dedupvol node ls` once their data is copied"
			}
			b.addProblem(level.noun+"_unreachable", message, action)
			for _, node := range nodes {
				isReported[node.ID] = true
			}
		}
	}
	return isReported
}
