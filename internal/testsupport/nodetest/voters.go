package nodetest

import (
	"cmp"

	"github.com/wutong-build/dedupvol/internal/node"
)

// AssignUnevenZones is an Option that puts the first two nodes in a zone each, and all others in a third. The shards of
// up to seven nodes then have three voters.
func AssignUnevenZones(config *node.Config) {
	config.Zone = cmp.Or(map[string]string{"host-0": "zone-a", "host-1": "zone-b"}[config.Host], "zone-c")
}
