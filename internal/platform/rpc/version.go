package rpc

import (
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/counters"
)

// outdatedPeerLifetime is for how long after its last frame a peer counts as running an outdated binary.
const outdatedPeerLifetime = 20 * time.Second

// ErrOutdatedPeer means that the binary of a peer does not support the active version. It has no class.
var ErrOutdatedPeer = errors.New("outdated binary")

// Versions returns the node's active cluster version. A peer's is at least that of any message that it has received.
func (e *Endpoint) Versions() *core.VersionGate { return e.versions }

// SetVersions replaces the gate, which NewEndpoint starts at core.MaxVersion. It must precede all other use of e.
func (e *Endpoint) SetVersions(versions *core.VersionGate) { e.versions = versions }

// checkVersions refuses a request unless its sender and this node each support the other's active version.
func (e *Endpoint) checkVersions(header *requestHeader) error {
	if header.Version < core.MinVersion || header.Version > core.MaxVersion {
		return fmt.Errorf("%w: the request has cluster version %d, and node %s supports only versions %d to %d",
			core.ErrUnavailable, header.Version, e.self, core.MinVersion, core.MaxVersion)
	}
	if err := e.checkSupport(header.From, header.MaxVersion); err != nil {
		return fmt.Errorf("%w: %w", core.ErrUnavailable, err)
	}
	return nil
}

// checkSupport returns ErrOutdatedPeer unless maxVersion, from a header of peer, includes the active version.
func (e *Endpoint) checkSupport(peer core.NodeID, maxVersion core.ClusterVersion) error {
	supported, active := max(maxVersion, core.Version4), e.versions.GetActive()
	if supported >= active {
		return nil
	}
	e.outdatedPeers.Store(peer, time.Now())
	return fmt.Errorf("%w: node %s supports only cluster version %d, and the cluster is finalized at version %d; "+
		"restart it with the release that the other nodes run", ErrOutdatedPeer, peer, supported, active)
}

// IsOutdated reports whether peer has recently called or answered with a binary that lacks the active version.
func (e *Endpoint) IsOutdated(peer core.NodeID) bool {
	refusedAt, isRefused := e.outdatedPeers.Load(peer)
	return isRefused && time.Since(refusedAt.(time.Time)) < outdatedPeerLifetime
}

// adoptVersion raises the active version to that of a header from cluster. Other clusters have no effect.
func (e *Endpoint) adoptVersion(cluster core.ClusterID, version core.ClusterVersion) error {
	if cluster == 0 || cluster != e.Cluster() {
		return nil
	}
	return e.versions.Raise(version)
}

// declaration is what both sides know of a method.
type declaration struct {
	name       string
	minVersion core.ClusterVersion
	sentCount  prometheus.Counter
}

func newDeclaration(name string) declaration {
	return declaration{name: name, sentCount: counters.PeerRequests.WithLabelValues(name)}
}

func (d declaration) checkVersion(endpoint *Endpoint) error {
	return endpoint.versions.Require(d.minVersion, d.name)
}

// RequireVersion returns a method whose calls fail with core.ErrVersionInactive until version is active.
func (m Method[Request, Response]) RequireVersion(version core.ClusterVersion) Method[Request, Response] {
	m.minVersion = version
	return m
}

// RequireVersion returns a method whose Open fails with core.ErrVersionInactive until version is active.
func (m StreamMethod[Request]) RequireVersion(version core.ClusterVersion) StreamMethod[Request] {
	m.minVersion = version
	return m
}

// RequireVersion returns a message that Send drops until version is active.
func (o OneWay[Message]) RequireVersion(version core.ClusterVersion) OneWay[Message] {
	o.minVersion = version
	return o
}
