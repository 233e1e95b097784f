package nodetest

import (
	"fmt"
	"slices"
	"time"

	"github.com/wutong-build/dedupvol/internal/node"
)

// AssignSites returns an Option that gives the node at each index the site that is named by that byte of sites, or none
// for a dash.
func AssignSites(sites string) Option {
	return func(config *node.Config) {
		var index int
		_, _ = fmt.Sscanf(config.Host, "host-%d", &index)
		if sites[index] != '-' {
			config.Site = sites[index : index+1]
		}
	}
}

// SetSiteRoundTrip delays the frames between nodes that have different bytes in sites.
func (c *Cluster) SetSiteRoundTrip(sites string, roundTrip time.Duration) {
	addresses := slices.Clone(c.Addresses)
	c.Network.SetLinkDelay(func(from, to string) time.Duration {
		if sites[slices.Index(addresses, from)] == sites[slices.Index(addresses, to)] {
			return 0
		}
		return roundTrip / 2
	})
}
