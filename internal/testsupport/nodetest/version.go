package nodetest

import (
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
)

// WithVersion makes a new cluster start at version, like one whose upgrade is not finalized.
func WithVersion(version core.ClusterVersion) Option {
	return func(config *node.Config) { config.InitialVersion = version }
}

// RaiseVersion activates core.MaxVersion on every running node.
func (c *Cluster) RaiseVersion() {
	for _, running := range c.Nodes {
		if running != nil {
			require.NoError(c.t, running.Endpoint.Versions().Raise(core.MaxVersion))
		}
	}
}
