package client

import (
	"hash/maphash"
	"strings"
	"sync/atomic"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

var directorySeed = maphash.MakeSeed()

// leaderTable maps the hash of a directory to the endpoint that last led a path in it. A collision or a
// stale entry costs only the hop that the table would have saved.
type leaderTable [256]atomic.Pointer[endpoint]

func (t *leaderTable) getEntry(route string) *atomic.Pointer[endpoint] {
	directory := route[:strings.LastIndexByte(route, '/')+1]
	return &t[maphash.String(directorySeed, directory)%uint64(len(t))]
}

// selectLeader returns the endpoint for the first attempt of a small request, or nil.
func (c *Client) selectLeader(call *request) *endpoint {
	if leader := c.leaders.getEntry(call.route).Load(); leader != nil && !call.isLong && leader.admitRequest() {
		c.startDueDiscovery()
		return leader
	}
	return nil
}

// recordLeader accepts only an endpoint of the first tier, so a hint never sends the token to another
// address, nor a request to another zone.
func (c *Client) recordLeader(call *request, reply *attempt) {
	url := reply.response.Header.Get(wire.LeaderHeader)
	var leader *endpoint
	for _, candidate := range (*c.tiers.Load())[0] {
		if candidate.url == url {
			leader = candidate
		}
	}
	c.leaders.getEntry(call.route).Store(leader)
}
