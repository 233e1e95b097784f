package fsck_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/background/fsck"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
)

// presenceHook runs the function in hook, if any, before each of fsck's probes of smallData.
type presenceHook struct {
	rpc.Transport
	hook *atomic.Pointer[func()]
}

func (h presenceHook) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	fingerprint := sha256.Sum256(smallData)
	isProbe := bytes.Contains(request, []byte("fsck.presence")) && bytes.Contains(request, fingerprint[:])
	if hook := h.hook.Load(); hook != nil && isProbe {
		(*hook)()
		ctx = context.WithoutCancel(ctx)
	}
	return h.Transport.Call(ctx, address, request)
}

func TestBlobsThatAreUnlistedDuringTheCheckAreNotMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hook := new(atomic.Pointer[func()])
		f := newFixture(t, func(config *node.Config) { config.Transport = presenceHook{config.Transport, hook} })
		var isDeleted atomic.Bool
		hook.Store(new(func() {
			if !isDeleted.Swap(true) {
				assert.NoError(t, f.Nodes[0].Volume.Delete(t.Context(), volume.DeleteRequest{Path: f.ref.Path}))
			}
			time.Sleep(5 * time.Minute)
		}))
		problems := f.listProblems()
		require.True(t, isDeleted.Load())
		require.NotContains(t, problems, fsck.MissingBlobs)
		require.NotContains(t, problems, fsck.LostEntries)
	})
}
