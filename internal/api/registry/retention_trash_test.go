package registry

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestRetentionKeepsWhatTheTrashOfARemovedPolicyNeeds(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		const trashAge = 20 * time.Second
		image.setProtection(core.Policy{TrashAge: trashAge})
		image.pushUntagged()
		index := image.newIndex(describeItem(imagespec.MediaTypeImageManifest, image.manifest))
		index.pushTag("index")
		require.Equal(t, 202, index.deleteManifest())
		untagged, abandoned := image.withLabel("untagged", nil), image.withLabel("abandoned", nil)
		untagged.pushAndUntag()
		abandoned.pushTag("abandoned")
		image.requireStatus(202, "DELETE", "/v2/app/manifests/abandoned", nil)
		image.setProtection(core.Policy{})
		time.Sleep(expiredAge)

		image.applyRuleNow(core.Policy{IsUntaggedOnly: true}, nil)
		require.NoError(t, index.restoreTag("index", core.Precondition{}))
		require.NoError(t, untagged.restoreTag("latest", core.Precondition{}))
		require.True(t, abandoned.isStored())
		time.Sleep(trashAge)
		image.applyRuleNow(core.Policy{IsUntaggedOnly: true}, nil)
		require.False(t, abandoned.isStored())
	})
}

func TestTrashedIndexDoesNotStopRetentionOnAFullCluster(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		image.setProtection(core.Policy{TrashAge: time.Hour})
		image.pushUntagged()
		index := image.newIndex(describeItem(imagespec.MediaTypeImageManifest, image.manifest))
		index.pushUntagged()
		require.Equal(t, 202, index.deleteManifest())
		expired := image.withLabel("expired", nil)
		expired.pushUntagged()
		image.setProtection(core.Policy{})
		for _, files := range image.cluster.Disks {
			files.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 64 << 20})
		}
		time.Sleep(20 * time.Second)
		image.requireStatus(507, "POST", "/v2/new/blobs/uploads/", nil)

		image.applyRuleNow(core.Policy{IsUntaggedOnly: true}, nil)
		require.Equal(t, []bool{true, false}, []bool{image.isStored(), expired.isStored()})
	})
}
