package node

import (
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
)

// openVersionGate starts the endpoint at the version of the data directory.
func (n *Node) openVersionGate() error {
	version := n.formatVersion
	// A node that crashed while it entered a cluster must not bring that cluster's version to another.
	if n.Endpoint.Cluster() == 0 && version > core.MinVersion {
		version = core.MinVersion
		if err := writeFormat(n.config.FS, n.config.Directory, version); err != nil {
			return err
		}
	}
	n.Endpoint.SetVersions(core.NewVersionGate(version, n.storeVersion))
	return nil
}

func (n *Node) storeVersion(version core.ClusterVersion) error {
	err := writeFormat(n.config.FS, n.config.Directory, version)
	if err == nil {
		n.config.Logger.Info("cluster version is active", "version", version)
	}
	return err
}

// enterVersion activates the version of the cluster that the node is about to create or join.
func (n *Node) enterVersion(version core.ClusterVersion) error {
	versions := n.Endpoint.Versions()
	if active := versions.GetActive(); active > version {
		return fmt.Errorf("%w: the cluster has version %d, and a failed init has left node %s at version %d; restart it",
			core.ErrPrecondition, version, n.ID(), active)
	}
	return versions.Raise(version)
}
