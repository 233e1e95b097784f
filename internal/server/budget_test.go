//go:build linux

package server

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

var (
	acceptedCodes = []int{http.StatusOK, http.StatusOK, http.StatusCreated}
	refusedCodes  = []int{http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusTooManyRequests}
)

// stallRequests starts count requests that declare size bytes and send sentSize of them. They end
// when finish is called.
func stallRequests(c caller, line string, count int, size, sentSize int64) (finish func()) {
	method, target, _ := strings.Cut(line, " ")
	sent := make([]byte, sentSize)
	var senders []net.Conn
	for range count {
		sender, remainder := net.Pipe()
		senders = append(senders, sender)
		request := httptest.NewRequest(method, target, io.MultiReader(bytes.NewReader(sent), remainder))
		request.ContentLength = size
		request.SetBasicAuth(c.token.ID, c.token.Secret)
		go c.handler.ServeHTTP(deadlineRecorder{httptest.NewRecorder(), remainder}, request)
		synctest.Wait()
	}
	return func() {
		for _, sender := range senders {
			require.NoError(c.t, sender.Close())
		}
		synctest.Wait()
	}
}

// sendBodies returns the status of a request with a buffered body on each front end.
func sendBodies(c caller, paddingSize int) []int {
	padding := strings.Repeat(" ", paddingSize)
	return []int{
		c.sendRequest("POST /v1/batch", `{"op":"delete","path":"a"}`+padding).Code,
		c.sendRequest("POST /team?delete=", "<Delete><Object><Key>a</Key></Object></Delete>"+padding).Code,
		c.sendRequest("PUT /v2/team/manifests/latest", formatManifest("layer")+padding,
			"Content-Type", manifestType).Code,
	}
}

func runBudgetTest(t *testing.T, test func(t *testing.T, root, other caller)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		root := newCaller(t, cluster.Nodes[0], cluster.RootToken, slog.DiscardHandler)
		root.requireSuccess(expandLine(frontEnds[2].save, "team", "layer"), "layer")
		test(t, root, root.useToken(cluster.CreateToken(auth.AllGrants)))
	})
}

func TestFrontEndsShareOneBudget(t *testing.T) {
	runBudgetTest(t, func(t *testing.T, root, _ caller) {
		finishLarge := stallRequests(root, "POST /v1/batch", 480, 1<<20, 1<<20-1)
		start := time.Now()
		require.Equal(t, acceptedCodes, sendBodies(root, 60<<10))
		require.Less(t, time.Since(start), time.Second, "small bodies must not wait for queued requests to time out")
		require.Equal(t, refusedCodes, sendBodies(root, 1<<20))
		finishLarge()
		finishLarge = stallRequests(root, "PUT /v1/files/large", 480, 1<<20, 1)
		require.Equal(t, refusedCodes, sendBodies(root, 1<<20))
		require.Equal(t, acceptedCodes, sendBodies(root, 60<<10))
		// Each refusal takes a queue timeout, and six of them would outlast the stalled uploads.
		finishLarge()
		finishLarge = stallRequests(root, "PUT /v1/files/large", 480, 1<<20, 1)
		time.Sleep(admission.QueueTimeout) // Queued large uploads would keep the small ones from the remainder.
		finishSmall := stallRequests(root, "PUT /v1/files/small", 1200, 32<<10, 32<<10-1)
		require.Equal(t, refusedCodes, sendBodies(root, 60<<10))
		finishLarge()
		finishSmall()
		for range 16 { // Reservations that were never released would exhaust the budget.
			require.Equal(t, acceptedCodes, sendBodies(root, 1<<20))
		}
	})
}

func TestUnsentBodiesDoNotExhaustBudget(t *testing.T) {
	runBudgetTest(t, func(t *testing.T, root, _ caller) {
		for _, size := range []int64{4 << 20, 32 << 10} {
			defer stallRequests(root, "PUT /v2/team/manifests/slow", 500, size, 1)()
			defer stallRequests(root, "POST /v1/batch", 500, size, 1)()
		}
		require.Equal(t, acceptedCodes, sendBodies(root, 60<<10))
		require.Equal(t, acceptedCodes, sendBodies(root, 3<<20))
	})
}

func TestOneTokenCannotExhaustBudget(t *testing.T) {
	runBudgetTest(t, func(t *testing.T, root, other caller) {
		defer stallRequests(other, "PUT /v1/files/large", 480, 1<<20, 1)()
		time.Sleep(admission.QueueTimeout)
		defer stallRequests(other, "PUT /v1/files/small", 1200, 32<<10, 32<<10-1)()
		require.Equal(t, refusedCodes, sendBodies(other, 60<<10))
		require.Equal(t, acceptedCodes, sendBodies(root, 1<<20))
	})
}

// deadlineRecorder applies read deadlines to the connection that carries the request body.
type deadlineRecorder struct {
	*httptest.ResponseRecorder
	connection net.Conn
}

func (r deadlineRecorder) SetReadDeadline(deadline time.Time) error {
	return r.connection.SetReadDeadline(deadline)
}

func TestOnlyBufferedBodiesHaveTotalTimeout(t *testing.T) {
	runBudgetTest(t, func(t *testing.T, root, _ caller) {
		slow := root
		slow.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body := r.Body
			sender, receiver := net.Pipe()
			defer receiver.Close()
			go func() {
				defer sender.Close()
				for core.Sleep(t.Context(), time.Second) {
					if _, err := io.CopyN(sender, body, 1); err != nil {
						return
					}
				}
			}()
			r.Body = receiver
			root.handler.ServeHTTP(deadlineRecorder{w.(*httptest.ResponseRecorder), receiver}, r)
		})
		start := time.Now()
		require.Equal(t, []int{http.StatusBadRequest, http.StatusBadRequest, http.StatusBadRequest},
			sendBodies(slow, 200))
		require.Equal(t, 3*api.BufferedBodyTimeout, time.Since(start))
		for _, lines := range frontEnds {
			content := strings.Repeat("x", 150) + lines.save
			slow.requireSuccess(expandLine(lines.save, "team", content), content)
		}
	})
}
