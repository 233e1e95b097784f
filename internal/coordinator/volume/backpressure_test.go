package volume_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

const maxOutboxRows = 8

func limitOutbox(config *node.Config) { config.Shard.MaxOutboxRows = maxOutboxRows }

func (c testCluster) countQueuedReleases() (count int) {
	for rows, err := range namespace.Releases.ScanShards(c.Context(), c.Nodes[0].Router) {
		require.NoError(c, err)
		count += len(rows)
	}
	return count
}

func TestOverwritesWaitForTheOutbox(t *testing.T) {
	runCluster(t, func(c testCluster) {
		// A replica does not count the rows of its snapshot, so the initial moves must have ended.
		time.Sleep(time.Minute)
		for range 5 * maxOutboxRows {
			c.putFile(0, "a", []byte("content"))
			require.LessOrEqual(c, c.countQueuedReleases(), maxOutboxRows+1)
		}
	}, limitOutbox)
}
