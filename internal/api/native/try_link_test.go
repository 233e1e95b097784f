package native_test

import (
	"context"
	"fmt"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/native"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/testsupport/knownbug"
	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

// reclaimingVolume finds no content for a batch of links once isReclaimed is set.
type reclaimingVolume struct {
	api.Volume
	isReclaimed atomic.Bool
}

func (v *reclaimingVolume) LinkAll(ctx context.Context, requests []volume.LinkRequest) []volume.SaveOutcome {
	if v.isReclaimed.Load() {
		return slices.Repeat([]volume.SaveOutcome{{Err: core.ErrContentMissing}}, len(requests))
	}
	return v.Volume.LinkAll(ctx, requests)
}

func TestRepeatedTryLinkKeepsItsResultAfterReclamation(t *testing.T) {
	cluster, _ := nativetest.Start(t)
	files := &reclaimingVolume{Volume: cluster.Nodes[0].Volume}
	server := httptest.NewServer(native.NewHandler(files, cluster.Nodes[0].Mirror))
	defer server.Close()
	c := caller{t, server.URL, cluster.RootToken.FormatBearer()}
	c.expectStatus(201, "PUT files/original", "content")
	repeatWrite := func(operation string) (status int) {
		key, write := formatKeyHeaders(operation), packArray(t, operation, operation, hashText("content"))
		var results [2]wire.PackedResult
		for index := range results {
			files.isReclaimed.Store(index > 0)
			_, err := results[index].UnmarshalMsg([]byte(c.expectStatus(200, "POST batch/write", write, key...).body))
			require.NoError(t, err)
		}
		require.Equal(t, 201, results[0].Status)
		return results[1].Status
	}
	require.Equal(t, 201, repeatWrite("link"))
	var violation error
	if status := repeatWrite("try-link"); status != 201 {
		violation = fmt.Errorf("the repeat got %d", status)
	}
	knownbug.Expect(t, violation)
}
