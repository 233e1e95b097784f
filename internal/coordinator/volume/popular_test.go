package volume_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
)

func TestThirdReplicaFollowsTheReturnOfAHost(t *testing.T) {
	runCluster(t, func(c testCluster) {
		time.Sleep(time.Minute)
		c.StopNode(2)
		time.Sleep(time.Minute)
		for index := range 100 {
			c.putFile(0, core.Path(fmt.Sprint("build/", index)), generateData(100))
		}
		time.Sleep(30 * time.Second)
		require.NoError(c, c.StartNode(2))
		time.Sleep(30 * time.Second)
		require.EqualValues(c, 3, c.waitForConvergence().BlobCount)
	}, func(config *node.Config) {
		if config.DeadTimeout = 10 * time.Second; config.Host == "host-3" {
			config.Host = "host-0" // leaves three hosts
		}
	})
}

func TestThirdReplicaFollowsGrowthToThreeHosts(t *testing.T) {
	runCluster(t, func(c testCluster) {
		for index := range 100 {
			c.putFile(0, core.Path(fmt.Sprint("build/", index)), generateData(100))
		}
		time.Sleep(time.Minute)
		require.EqualValues(c, 2, c.waitForConvergence().BlobCount)
		c.AddNode()
		time.Sleep(30 * time.Second)
		require.EqualValues(c, 3, c.waitForConvergence().BlobCount)
	}, func(config *node.Config) {
		config.Host = strings.NewReplacer("host-2", "host-0", "host-3", "host-1").Replace(config.Host)
	})
}
