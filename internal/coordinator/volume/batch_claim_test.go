package volume_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
)

func TestBatchDoesNotWaitForItsOwnClaim(t *testing.T) {
	runCluster(t, func(c testCluster) {
		links := make([]volume.LinkRequest, 16)
		for index := range links {
			links[index] = volume.LinkRequest{Fingerprint: core.Fingerprint{1}, Size: 5 << 20, Claimant: fmt.Sprint(index)}
			links[index].Path = core.Path(links[index].Claimant)
		}
		start := time.Now()
		for _, outcome := range c.getVolume(0).LinkAll(c.Context(), links) {
			require.ErrorIs(c, outcome.Err, core.ErrContentMissing)
		}
		require.Less(c, time.Since(start), 2*time.Second)
	})
}
