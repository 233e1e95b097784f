package native_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/native"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// The budget is that of two streams if each reserved all that it may need, which would leave none for their next steps.
func TestTarStreamsDoNotWaitForEachOthersMemory(t *testing.T) {
	archive := encodeTar(t, newFileMember("a", generateText(1, 1<<20)), newFileMember("b", generateText(2, 1<<20)),
		newFileMember("large", generateText(3, 1<<20+1)))
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		local := cluster.Nodes[0]
		server := native.NewHandler(access.NewGate(local.Volume, local.Mirror).WithTrees(local.Trees))
		controller := admission.New(admission.Limits{RequestCount: 10, WaitingCount: 10, MemoryBytes: 18 << 20})
		sendConcurrently := func(method, body string, status int) {
			var requests sync.WaitGroup
			for index := range 3 {
				requests.Go(func() {
					ctx, admitted := controller.StartRequest(t.Context(), nil, 0)
					defer admitted.Finish()
					request := httptest.NewRequestWithContext(ctx, method, fmt.Sprint("/v1/trees/", index), strings.NewReader(body))
					request.Header.Set("Authorization", "Bearer "+cluster.RootToken.FormatBearer())
					response := httptest.NewRecorder()
					server.ServeHTTP(response, request)
					assert.Equal(t, status, response.Code, "%s: %.200s", method, response.Body)
				})
			}
			requests.Wait()
		}
		sendConcurrently(http.MethodPut, archive, http.StatusCreated)
		sendConcurrently(http.MethodGet, "", http.StatusOK)
	})
}
