package native_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/native"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func TestTarSaveRepeatsARefusedStep(t *testing.T) {
	archive := encodeTar(t, newFileMember("a", "content"))
	for outage, expectedStatus := range map[time.Duration]int{
		25 * time.Second: http.StatusCreated, 90 * time.Second: http.StatusServiceUnavailable,
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := nodetest.Start(t, 3)
			sender, waitForResponse := startTarSave(t, cluster, archive)
			cluster.StopNode(1)
			cluster.StopNode(2)
			require.NoError(t, sender.Close())
			time.Sleep(outage)
			require.NoError(t, cluster.StartNode(1))
			require.NoError(t, cluster.StartNode(2))
			response := waitForResponse()
			require.Equal(t, expectedStatus, response.Code, response.Body.String())
		})
	}
}

func TestTarSaveRepeatsTheUploadOfALargeMember(t *testing.T) {
	archive := encodeTar(t, newFileMember("large", generateText(1, 1<<20+1)))
	synctest.Test(t, func(t *testing.T) {
		const headerSize = 512
		cluster := nodetest.Start(t, 3)
		sender, waitForResponse := startTarSave(t, cluster, archive[:headerSize+1000])
		cluster.StopNode(1)
		cluster.StopNode(2)
		go func() {
			_, _ = io.WriteString(sender, archive[headerSize+1000:]) // The status shows whether it was read.
			_ = sender.Close()
		}()
		time.Sleep(25 * time.Second)
		require.NoError(t, cluster.StartNode(1))
		require.NoError(t, cluster.StartNode(2))
		response := waitForResponse()
		require.NoError(t, sender.Close())
		require.Equal(t, http.StatusCreated, response.Code, response.Body.String())
	})
}

func TestTarSaveWithoutABaseIsRetryableAfterALoss(t *testing.T) {
	content := generateText(1, 1<<20+1)
	archive := encodeTar(t, newFileMember("large", content))
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		sender, waitForResponse := startTarSave(t, cluster, archive)
		time.Sleep(3 * time.Minute) // The save then no longer relies on its own seal.
		require.Positive(t, cluster.CorruptAllBlobs([]byte(content[:1000])))
		require.NoError(t, sender.Close())
		response := waitForResponse()
		require.Equal(t, http.StatusServiceUnavailable, response.Code, response.Body.String())
	})
}

// startTarSave returns once node 0 has opened a lease and read archive. The save continues when sender is closed.
func startTarSave(
	t *testing.T, cluster *nodetest.Cluster, archive string,
) (sender io.WriteCloser, waitForResponse func() *httptest.ResponseRecorder) {
	local := cluster.Nodes[0]
	server := native.NewHandler(access.NewGate(local.Volume, local.Mirror).WithTrees(local.Trees))
	body, writer := io.Pipe()
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/v1/trees/tree", body)
	request.Header.Set("Authorization", "Bearer "+cluster.RootToken.FormatBearer())
	request.Header.Set("X-Verify-Duplicates", "true")
	response, done := httptest.NewRecorder(), make(chan struct{})
	go func() {
		defer close(done)
		server.ServeHTTP(response, request)
	}()
	_, err := io.WriteString(writer, archive)
	require.NoError(t, err)
	return writer, func() *httptest.ResponseRecorder {
		<-done
		return response
	}
}
