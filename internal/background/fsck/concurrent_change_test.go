package fsck_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/background/fsck"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
)

var largeData = make([]byte, 2<<20) // as in newFixture

// firstProbeHook is presenceHook for the probes of both files of the fixture.
type firstProbeHook struct{ presenceHook }

func (h firstProbeHook) Call(ctx context.Context, address string, request []byte) ([]byte, error) {
	if hook := h.hook.Load(); hook != nil && bytes.Contains(request, []byte("fsck.presence")) {
		if fingerprint := sha256.Sum256(largeData); bytes.Contains(request, fingerprint[:]) {
			(*hook)()
			ctx = context.WithoutCancel(ctx)
		}
	}
	return h.presenceHook.Call(ctx, address, request)
}

// listProblemsDuring runs change after fsck has read the first entries, and before it reads any ref.
func listProblemsDuring(t *testing.T, change func(f *fixture)) []fsck.Problem {
	hook := new(atomic.Pointer[func()])
	f := newFixture(t, func(config *node.Config) { config.Transport = firstProbeHook{presenceHook{config.Transport, hook}} })
	var hasChanged atomic.Bool
	hook.Store(new(func() {
		if !hasChanged.Swap(true) {
			change(f)
		}
	}))
	problems := f.listProblems()
	require.True(t, hasChanged.Load())
	return problems
}

func TestBlobsOnNodesThatJoinDuringTheCheckAreNotLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		problems := listProblemsDuring(t, func(f *fixture) {
			for range 3 {
				f.AddNode()
			}
			f.WaitUntilReady()
			for _, old := range f.Nodes[:3] {
				assert.NoError(t, old.DrainMember(t.Context(), old.ID()))
			}
			time.Sleep(3 * time.Minute)
		})
		require.Empty(t, problems)
	})
}

func TestRefThatIsAddedDuringTheCheckIsNoWrongCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		problems := listProblemsDuring(t, func(f *fixture) {
			for position, data := range [][]byte{smallData, largeData} {
				link := volume.LinkRequest{Fingerprint: sha256.Sum256(data), Size: int64(len(data))}
				link.Path = core.Path(fmt.Sprint("added/", position))
				_, err := f.Nodes[0].Volume.Link(t.Context(), link)
				assert.NoError(t, err)
			}
			time.Sleep(5 * time.Second)
		})
		require.Empty(t, problems)
	})
}
