package registry

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
)

// purgeCancelingVolume cancels the request after each purge.
type purgeCancelingVolume struct {
	access.Volume
	cancel context.CancelFunc
}

func (v purgeCancelingVolume) PurgeTrashed(ctx context.Context, path core.Path, ref core.RefID) error {
	defer v.cancel()
	return v.Volume.PurgeTrashed(ctx, path, ref)
}

func TestCanceledRestoreLeavesNoLayerWithoutItsManifestInTheTrash(t *testing.T) {
	runWithImage(t, func(t *testing.T, image testImage) {
		image.setProtection(core.Policy{TrashAge: time.Hour})
		image.pushUntagged()
		require.Equal(t, 202, image.deleteManifest())
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		r := repository{purgeCancelingVolume{image.getVolume(), cancel}, "app"}
		_, _ = r.newRestoration().restoreManifest(ctx, describeContent(image.manifest).Digest)
		require.True(t, image.isStored())
		require.Zero(t, image.sumTrashedBytes())
	})
}
