package backup

import (
	"testing"
	"time"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
)

func TestLaterCopiesOfIdenticalTagsDisplaceNoTag(t *testing.T) {
	runWithStandby(t, func(t *testing.T, primary, standby testCluster, options Options) {
		primary.pushSpacedImages("v1", "v2", "v3")
		standby.pushSpacedImages("v1", "v2")
		primary.restoreSummary(standby.createBackup(options), options, RestoreMode{})
		require.Equal(t, []string{"v2", "v3"}, primary.listKeptTags("1"))
		primary.pushSpacedImages("v4")
		require.Equal(t, []string{"v4"}, primary.listKeptTags("1"))
	})
}

func TestRestoreRestartsTheAgeOfAnIdenticalTag(t *testing.T) {
	runWithStandby(t, func(t *testing.T, primary, _ testCluster, options Options) {
		primary.setPolicies("retention?prefix=team/&max_age=30s")
		primary.pushImage("v1", "v1")
		summary := primary.createBackup(options)
		time.Sleep(24 * time.Second)
		primary.restoreSummary(summary, options, RestoreMode{Overwrites: true})
		time.Sleep(24 * time.Second)
		names, _ := primary.listImageTimes()
		require.Equal(t, []string{"v1"}, names)
	})
}

func TestOverwritingRestoreMovesATagToAnotherDigestOfItsBytes(t *testing.T) {
	runWithStandby(t, func(t *testing.T, primary, standby testCluster, options Options) {
		data := []byte(`{"schemaVersion": 2, "manifests": []}`)
		pushIndex := func(cluster testCluster, algorithm digest.Algorithm) {
			require.NoError(t, cluster.remote.PutManifest(t.Context(), testRepository, client.Manifest{
				Digest: algorithm.FromBytes(data).String(), MediaType: imagespec.MediaTypeImageIndex, Data: data,
			}, "v1"))
		}
		pushIndex(primary, digest.SHA512)
		pushIndex(standby, digest.SHA256)
		standby.restoreSummary(primary.createBackup(options), options, RestoreMode{Overwrites: true})
		require.Equal(t, []string{"v1"}, standby.readState().tagsByDigest[digest.SHA512.FromBytes(data).String()])
	})
}

func TestLaterCopiesOfIdenticalTagsKeepTheirEstimates(t *testing.T) {
	runWithStandby(t, func(t *testing.T, primary, standby testCluster, options Options) {
		primary.pushSpacedImages("v8", "v9", "v10")
		standby.restoreSummary(removeImageTimes(t, options, primary.createBackup(options)), options, RestoreMode{})
		time.Sleep(time.Second)
		primary.pushSpacedImages("v10", "v8", "v9")
		standby.restoreSummary(primary.createBackup(options), options, RestoreMode{})
		third := startSimulatedCluster(t)
		third.restoreSummary(standby.createBackup(options), options, RestoreMode{})
		for _, cluster := range []testCluster{standby, third} {
			require.ElementsMatch(t, []string{"v9", "v10"}, cluster.listKeptTags("1"))
		}
	})
}

func TestSecondOldBackupKeepsTheOnlyRankOfAnIdenticalTag(t *testing.T) {
	runWithStandby(t, func(t *testing.T, primary, standby testCluster, options Options) {
		for _, tags := range [][]string{{"v8", "v9", "v10"}, {"v10", "v8", "v9"}} {
			primary.pushSpacedImages(tags...)
			standby.restoreSummary(removeImageTimes(t, options, primary.createBackup(options)), options, RestoreMode{})
		}
		require.ElementsMatch(t, []string{"v9", "v10"}, standby.listKeptTags("1"))
	})
}
