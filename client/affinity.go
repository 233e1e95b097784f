package client

import "time"

// affinityPeriod is how long requests stay with one endpoint. It is finite so that a long-lived client
// still spreads its files, and returns to its zone after a failure.
const affinityPeriod = 10 * time.Second

// affinity keeps the small requests of a client that sends one at a time on one connection. In rotation,
// each would pay for a TCP and a TLS handshake until the client had visited every endpoint.
type affinity struct {
	endpoint *endpoint
	expires  time.Time
}

// getAffinity returns the endpoint for the first attempt of call, or nil if call takes part in the rotation.
func (c *Client) getAffinity(call *request) *endpoint {
	current := c.affinity.Load()
	if current == nil || call.isLong && !call.isBatch || c.activeCount.Load() > 1 || !current.isValid() {
		return nil
	}
	return current.endpoint
}

// recordAffinity notes that answered has a working connection.
func (c *Client) recordAffinity(answered *endpoint) {
	if current := c.affinity.Load(); current == nil || !current.isValid() {
		c.affinity.Store(&affinity{endpoint: answered, expires: time.Now().Add(affinityPeriod)})
	}
}

func (a *affinity) isValid() bool {
	return a.endpoint.quarantineEnd.Load() == nil && time.Now().Before(a.expires)
}
