package upgrade_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/test/testcluster"
	"github.com/wutong-build/dedupvol/test/workload"
)

func TestReleasedContentIsEncodedUnderLoad(t *testing.T) { runForEachRelease(t, runCodedUpgrade) }

func runCodedUpgrade(t *testing.T, binary string) {
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: 8, Binary: binary})
	random := testcluster.GenerateContent("random", 9<<20)
	files := []struct {
		path, scheme string
		content      []byte
	}{
		{"old/random", "rs(4,2)", random},
		{"old/compressible", "rs(4,2)", bytes.Repeat(random[:100_000], 100)},
		{"old/block", "rs(4,2)", random[:600_000]},
		{"old/small", "replicas(3)", random[:5000]},
	}
	for _, file := range files {
		require.NoError(t, cluster.Nodes[0].PutFile(t.Context(), file.path, file.content))
	}
	load := workload.Start(t, workload.Config{
		Endpoints: cluster.ListEndpoints(), Seed: 1, Delay: 20 * time.Millisecond, LogDirectory: cluster.Directory,
	})
	load.WaitForWrites(1000)

	cluster.InstallCurrentBinary()
	cluster.StopNodes()
	cluster.StartNodes()
	cluster.WaitUntilHealthy()
	for _, file := range files {
		cluster.WaitForScheme(file.content, file.scheme)
		require.NoError(t, cluster.Nodes[1].VerifyFile(t.Context(), file.path, file.content))
	}
	load.WaitForWrites(300)
	require.NoError(t, cluster.Nodes[0].DeletePrefix(t.Context(), "old/"))
	load.Verify()
	cluster.WaitForBlobBytes(0)
}
