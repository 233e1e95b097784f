// Package fragment reads cells from the fragments of an encoding, and pins those. It decodes nothing.
package fragment

import (
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/content/blobrpc"
)

// Client reads and pins the fragments on any node, and serves those of this one.
type Client struct {
	*blobrpc.Host
	cellStreams *blobrpc.StreamPool
	held        heldLeases
	// leases maps each lease on this node to the *context.CancelFunc that ends it.
	leases sync.Map
}

// NewClient returns a Client and registers its handlers.
func NewClient(local *blobrpc.Host) *Client {
	c := &Client{Host: local, held: heldLeases{leases: map[blobAddress]*heldLease{}}}
	getCellMethod.Handle(c.Endpoint, core.GuardHandler(c.Group, c.serveGetCell))
	leaseMethod.Handle(c.Endpoint, core.GuardHandler(c.Group, c.serveLease))
	searchMethod.Handle(c.Endpoint, core.GuardHandler(c.Group, c.serveSearch))
	releaseMethod.Handle(c.Endpoint, c.serveRelease)
	c.cellStreams = blobrpc.NewStreamPool(local, readCellMethod, c.sendCell)
	c.honorEarlierLeases()
	return c
}
