package node

import "github.com/wutong-build/dedupvol/internal/service/watermark"

func (n *Node) GetWatermarkTracker() *watermark.Tracker { return n.watermark }
