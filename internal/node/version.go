package node

import (
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/service/upgrade"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
)

// openVersionGate starts the endpoint at the version of the data directory.
func (n *Node) openVersionGate() error {
	format := n.startFormat
	hasReplicas, err := n.hasStoredReplicas()
	if err != nil {
		return err
	}
	// A node that crashed while it entered a cluster must not bring that cluster's version to another. One with replicas
	// has lost the cluster's ID to a truncated log.
	if n.Endpoint.Cluster() == 0 && !hasReplicas && format != initialFormat {
		format = initialFormat
		if err := writeFormat(n.config.FS, n.config.Directory, format); err != nil {
			return err
		}
	}
	versions := core.NewVersionGate(format.active, n.storeVersions)
	n.Endpoint.SetVersions(versions)
	upgrade.ServePreparation(n.Endpoint)
	return versions.Prepare(format.prepared)
}

func (n *Node) hasStoredReplicas() (exists bool, _ error) {
	err := database.Scan(n.db, []byte{fsm.StatePrefix}, []byte{fsm.StatePrefix + 1}, func(_, _ []byte) error {
		exists = true
		return nil
	})
	return exists, err
}

func (n *Node) storeVersions(active, prepared core.ClusterVersion) error {
	err := writeFormat(n.config.FS, n.config.Directory, directoryFormat{active, prepared})
	if err == nil {
		n.config.Logger.Info("cluster version changed", "active", active, "prepared", prepared)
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
