package native_test

import (
	"context"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/native"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/testsupport/nativetest"
)

// reclaimingVolume finds no content for a batch of links once isReclaimed is set.
type reclaimingVolume struct {
	access.Volume
	isReclaimed atomic.Bool
}

func (v *reclaimingVolume) LinkAll(ctx context.Context, requests []volume.LinkRequest) []volume.SaveOutcome {
	if v.isReclaimed.Load() {
		return slices.Repeat([]volume.SaveOutcome{{Err: core.ErrContentMissing}}, len(requests))
	}
	return v.Volume.LinkAll(ctx, requests)
}

// sendPackedWrite returns the result of a packed batch that consists of write.
func (c caller) sendPackedWrite(write wire.PackedWrite, headers []string) (result wire.PackedResult) {
	body, err := write.MarshalMsg(nil)
	require.NoError(c.t, err)
	_, err = result.UnmarshalMsg([]byte(c.expectStatus(200, "POST batch/write", string(body), headers...).body))
	require.NoError(c.t, err)
	return result
}

func TestRepeatedTryLinkKeepsItsResultAfterReclamation(t *testing.T) {
	cluster, _ := nativetest.Start(t)
	files := &reclaimingVolume{Volume: cluster.Nodes[0].Volume}
	server := httptest.NewServer(native.NewHandler(access.NewGate(files, cluster.Nodes[0].Mirror)))
	defer server.Close()
	caller{t, server.URL, cluster.RootToken.FormatBearer()}.expectStatus(201, "PUT files/original", "content")
	for _, kind := range []string{wire.Link, wire.AdvisoryLink} {
		t.Run(kind+" keeps its success", func(t *testing.T) {
			c, key := caller{t, server.URL, cluster.RootToken.FormatBearer()}, formatKeyHeaders("success")
			link := wire.PackedWrite{Kind: kind, Path: kind, SHA256: hashText("content")}
			first := c.sendPackedWrite(link, key)
			require.Equal(t, 201, first.Status)
			files.isReclaimed.Store(true)
			defer files.isReclaimed.Store(false)
			require.Equal(t, first, c.sendPackedWrite(link, key))
		})
		t.Run(kind+" keeps its miss until the upload", func(t *testing.T) {
			c, key := caller{t, server.URL, cluster.RootToken.FormatBearer()}, formatKeyHeaders("miss")
			link := wire.PackedWrite{Kind: kind, Path: kind + "-missed", SHA256: hashText(kind)}
			require.Equal(t, 404, c.sendPackedWrite(link, key).Status)
			c.expectStatus(201, "PUT files/"+link.Path, "later")
			c.expectStatus(201, "PUT files/original", kind)
			require.Equal(t, 404, c.sendPackedWrite(link, key).Status)
			require.Equal(t, "later", c.expectStatus(200, "GET files/"+link.Path, "").body)

			uploaded := c.sendPackedWrite(wire.PackedWrite{Kind: wire.Put, Path: link.Path, Data: []byte(kind)}, key)
			require.Equal(t, 201, uploaded.Status)
			require.Equal(t, uploaded.Modified, c.sendPackedWrite(link, key).Modified)
		})
	}
}
