package schema

import (
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
)

// FormatZone returns the zone, after the site and a slash if the node has one.
func (n *Node) FormatZone() string {
	if n.Site == "" {
		return n.Zone
	}
	return n.Site + "/" + n.Zone
}

// SelectDomains returns the IDs of the nodes in zones and in sites, each of which must have one. A zone may have the form of
// FormatZone, and must if several sites use its name.
func SelectDomains(nodes []Node, zones, sites []string) (ids []string, _ error) {
	for index, name := range slices.Concat(zones, sites) {
		noun, matches := "zone", func(node *Node) bool { return node.Zone == name || node.FormatZone() == name }
		if index >= len(zones) {
			noun, matches = "site", func(node *Node) bool { return node.Site == name }
		}
		selected := slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return name == "" || !matches(&node) })
		if len(selected) == 0 {
			return nil, fmt.Errorf("%w: no node is in %s %.80q; see `dedupvol node ls`", core.ErrNotFound, noun, name)
		}
		var site string
		for _, node := range selected {
			if site != "" && node.Site != "" && node.Site != site {
				return nil, fmt.Errorf("%w: several sites have a zone %.80q; name one, such as %.80q", core.ErrInvalid, name, node.FormatZone())
			}
			site, ids = max(site, node.Site), append(ids, node.ID)
		}
	}
	return ids, nil
}
