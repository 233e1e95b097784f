//go:build linux

package server

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/node/nodetest"
)

// stallBatches starts count batch requests that declare size bytes, and send none until finish is called.
func stallBatches(c caller, count int, size int64) (finish func()) {
	body, sender := io.Pipe()
	for range count {
		request := httptest.NewRequest(http.MethodPost, "/v1/batch", body)
		request.ContentLength = size
		request.SetBasicAuth(c.token.ID, c.token.Secret)
		go c.handler.ServeHTTP(httptest.NewRecorder(), request)
	}
	synctest.Wait()
	return func() {
		sender.CloseWithError(io.ErrUnexpectedEOF)
		synctest.Wait()
	}
}

func TestFrontEndsShareOneBodyBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		root := newCaller(t, cluster.Nodes[0], cluster.RootToken, slog.DiscardHandler)
		root.requireSuccess(expandLine(frontEnds[2].save, "team", "layer"), "layer")
		sendBodies := func(paddingSize int) []int {
			padding := strings.Repeat(" ", paddingSize)
			return []int{
				root.sendRequest("POST /v1/batch", `{"op":"delete","path":"a"}`+padding).Code,
				root.sendRequest("POST /team?delete=", "<Delete><Object><Key>a</Key></Object></Delete>"+padding).Code,
				root.sendRequest("PUT /v2/team/manifests/latest", formatManifest("layer")+padding, "Content-Type", manifestType).Code,
			}
		}
		accepted := []int{http.StatusOK, http.StatusOK, http.StatusCreated}
		refused := []int{http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusTooManyRequests}
		finishLarge := stallBatches(root, 256, 1<<20)
		require.Equal(t, refused, sendBodies(1<<20))
		require.Equal(t, accepted, sendBodies(60<<10))
		finishSmall := stallBatches(root, 1200, 32<<10)
		require.Equal(t, refused, sendBodies(60<<10))
		finishLarge()
		finishSmall()
		for range 16 { // Reservations that were never released would exhaust the budget.
			require.Equal(t, accepted, sendBodies(1<<20))
		}
	})
}
