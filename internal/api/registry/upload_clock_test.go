package registry

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func computeExpiry(lifetime time.Duration) core.Timestamp {
	return core.NewTimestamp(time.Now().Add(lifetime))
}

func TestWrongClockOfTheFrontEndChangesNoUploadOrLease(t *testing.T) {
	for _, offset := range []time.Duration{-30 * time.Hour, 30 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			readClusterClock := func() time.Time { return time.Now().Add(offset) } // The front end has time.Now.
			cluster := nodetest.Start(t, 3, func(config *node.Config) { config.Clock = readClusterClock })
			c := testClient{t: t, cluster: cluster, requestCount: &atomic.Int64{}}
			c = c.withVolume(cluster.Nodes[0].Volume).withToken(auth.AllGrants)
			c.pushBlob("app", []byte("unused layer"))
			r := repository{cluster.Nodes[0].Volume, "app"}
			session := r.newUpload(nil)
			require.NoError(t, session.saveSession(t.Context()))
			require.NoError(t, session.appendChunk(t.Context(), strings.NewReader("chunk"), 5))

			for prefix, fileCount := range map[core.Path]int{uploadPrefix: 2, r.joinPath("blobs", ""): 1} {
				listing, err := access.ListAll(t.Context(), r.volume, core.ListRequest{Prefix: prefix})
				require.NoError(t, err)
				require.Len(t, listing.Files, fileCount)
				for _, file := range listing.Files {
					require.WithinDuration(t, readClusterClock().Add(24*time.Hour), file.Attributes.Expires.Time(), time.Second)
				}
			}
		})
	}
}
