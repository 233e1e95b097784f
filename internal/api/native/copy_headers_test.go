package native_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

func TestCopyWithNewMetadataKeepsTheStoredHeaders(t *testing.T) {
	cluster, urls := nativetest.Start(t)
	c := caller{t, urls[0], cluster.RootToken.FormatBearer()}
	c.expectStatus(201, "PUT files/page", "content", "X-Amz-Meta-Old: 1", "X-Restore-Headers: content-encoding=gzip")
	for _, path := range []string{"copy", "page"} {
		c.expectStatus(201, "PUT files/"+path, "", "X-Copy-Source: page", "X-Amz-Meta-New: 2")
		file, err := cluster.Nodes[0].Volume.Stat(t.Context(), core.Path(path))
		require.NoError(t, err)
		require.Equal(t, map[string]string{"content-encoding": "gzip", "x-amz-meta-new": "2"}, file.Attributes.Metadata)
	}
}
