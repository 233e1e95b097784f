package rpc

import (
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
)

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
	if supported, active := max(header.Version, header.MaxVersion), e.versions.GetActive(); supported < active {
		return fmt.Errorf("%w: the cluster is finalized at version %d, and this binary supports only version %d; "+
			"restart it with the release that the other nodes run", core.ErrUnavailable, active, supported)
	}
	return nil
}

// adoptVersion raises the active version to that of a header from cluster. Other clusters have no effect.
func (e *Endpoint) adoptVersion(cluster core.ClusterID, version core.ClusterVersion) error {
	if cluster == 0 || cluster != e.Cluster() {
		return nil
	}
	return e.versions.Raise(version)
}
