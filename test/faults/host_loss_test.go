package faults_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/faultinject"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

// saveEachScheme saves files from below the smallest code to several stripes, through every node.
func saveEachScheme(t testing.TB, cluster *testcluster.Cluster) fileSet {
	files := fileSet{}
	for index, node := range cluster.Nodes {
		for _, size := range []int{5000, 100_000, 150_000, 220_000, 600_000, (1 + index%8) << 20} {
			path := fmt.Sprint(node.Name, "/", size)
			files[path] = testcluster.GenerateContent(path, size)
			require.NoError(t, node.PutFile(t.Context(), path, files[path]))
		}
	}
	return files
}

// destroyHosts kills victims at once, erases their disks and reads files through two survivors.
func destroyHosts(t *testing.T, cluster *testcluster.Cluster, files fileSet, victims ...*testcluster.Node) {
	for _, victim := range victims {
		require.Positive(t, victim.GetReport().Usage.BlobCount)
		victim.Pause()
	}
	for _, victim := range victims {
		cluster.DiscardHost(victim)
	}
	files.verifyThrough(t, cluster.Nodes[0])
	files.verifyThrough(t, cluster.Nodes[len(cluster.Nodes)-1])
}

func TestTwoPairsOfHostsAreDestroyed(t *testing.T) {
	t.Parallel()
	for second := range codedHostCount {
		for first := range second {
			t.Run(fmt.Sprintf("%d+%d", first+1, second+1), func(t *testing.T) {
				t.Parallel()
				cluster := startCluster(t, codedHostCount)
				files := saveEachScheme(t, cluster)
				cluster.WaitForTolerance(2)
				destroyHosts(t, cluster, files, cluster.Nodes[first], cluster.Nodes[second])
				cluster.WaitForTolerance(2)
				destroyHosts(t, cluster, files, cluster.GetNode(first), cluster.GetNode(first+1+second%5))
				saveFiles(t, cluster, "after").verifyThrough(t, cluster.Nodes[0])
			})
			if !*isExhaustive {
				return
			}
		}
	}
}

func TestZoneIsDestroyed(t *testing.T) {
	t.Parallel()
	config, expectedScheme := testcluster.Config{NodeCount: 9, ZoneCount: 3, Faults: &faultinject.Config{}}, codedScheme
	if *isExhaustive {
		config.NodeCount, expectedScheme = 24, "rs(8,4)"
	}
	cluster := testcluster.Start(t, config)
	files := saveEachScheme(t, cluster)
	require.Equal(t, expectedScheme, cluster.WaitForTolerance(2).Scheme)
	cluster.WaitUntilHealthy()
	var victims []*testcluster.Node
	for _, node := range cluster.Nodes {
		if node.Zone == cluster.Nodes[0].Zone {
			victims = append(victims, node)
		}
	}
	require.Len(t, victims, config.NodeCount/config.ZoneCount)
	destroyHosts(t, cluster, files, victims...)
}

func TestScrubberReplacesCorruptParity(t *testing.T) {
	t.Parallel()
	faults := &faultinject.Config{ScrubInterval: time.Second}
	cluster := testcluster.Start(t, testcluster.Config{NodeCount: codedHostCount, Faults: faults})
	files := fileSet{"file": testcluster.GenerateContent("file", 1<<20)}
	require.NoError(t, cluster.Nodes[0].PutFile(t.Context(), "file", files["file"]))
	parityHost := cluster.WaitForScheme(files["file"], codedScheme)[5]
	cluster.WaitForTolerance(2)
	overwriteFragment(t, parityHost.FindFragments(files["file"])[0], []byte("corrupt"), 1000)
	cluster.WaitForTolerance(2)

	// The intact file of another fragment is damage too.
	holders := cluster.WaitForScheme(files["file"], codedScheme)
	other, err := os.ReadFile(holders[0].FindFragments(files["file"])[0].Path)
	require.NoError(t, err)
	overwriteFragment(t, holders[4].FindFragments(files["file"])[0], other, 0)
	cluster.WaitForTolerance(2)
	destroyHosts(t, cluster, files, cluster.WaitForScheme(files["file"], codedScheme)[:2]...)
}
