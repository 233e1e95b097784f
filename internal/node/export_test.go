package node

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/service/watermark"
)

// ForgetCluster gives db the identity that it had before its node entered a cluster.
func ForgetCluster(db *pebble.DB) error {
	var stored identity
	if _, err := database.Get(db, []byte(identityKey), &stored); err != nil {
		return err
	}
	return db.Set([]byte(identityKey), codec.Encode(&identity{Node: stored.Node}), pebble.Sync)
}

func (n *Node) GetWatermarkTracker() *watermark.Tracker { return n.watermark }
