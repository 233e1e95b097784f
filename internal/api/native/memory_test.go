package native_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/native"
	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// peakRecorder records the most memory that was reserved while it received the response.
type peakRecorder struct {
	*httptest.ResponseRecorder
	controller    *admission.Controller
	reservedBytes int64
}

func (p *peakRecorder) Write(data []byte) (int, error) {
	p.reservedBytes = max(p.reservedBytes, p.controller.GetUsage().ReservedBytes)
	return p.ResponseRecorder.Write(data)
}

func postWithMemory(cluster *nodetest.Cluster, memoryBytes int64, route, body string, headers ...string) *peakRecorder {
	recorder := &peakRecorder{
		ResponseRecorder: httptest.NewRecorder(),
		controller:       admission.New(admission.Limits{RequestCount: 1, MemoryBytes: memoryBytes}),
	}
	request := httptest.NewRequest(http.MethodPost, route, strings.NewReader(body))
	for _, header := range append(headers, "Authorization: Bearer "+cluster.RootToken.FormatBearer()) {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	ctx, admitted := recorder.controller.StartRequest(request.Context(), nil, 0)
	defer admitted.Finish()
	native.NewHandler(access.NewGate(cluster.Nodes[0].Volume, cluster.Nodes[0].Mirror)).ServeHTTP(recorder, request.WithContext(ctx))
	return recorder
}

func TestRequestsReserveTheStoredAttributesThatTheyRead(t *testing.T) {
	// A map entry has two string headers of 16 bytes, and its key has at least 12 bytes.
	const fileCount, entryCount, minEntryBytes = 64, 540, 44
	const minBytes = int64(fileCount * entryCount * minEntryBytes)
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3)
		files := cluster.Nodes[0].Volume
		source := volume.Target{Path: "m", Attributes: core.Attributes{Metadata: map[string]string{}}}
		var copies strings.Builder
		for index := range entryCount {
			source.Attributes.Metadata[fmt.Sprintf("x-amz-meta-%x", index)] = ""
		}
		for index := range fileCount {
			fmt.Fprintf(&copies, `{"op":"copy","path":"copies/%d","source":"m"}`+"\n", index)
		}
		_, err := access.SaveMarker(t.Context(), files, source)
		require.NoError(t, err)
		trash := func() (core.Policies, core.PolicyVersion) {
			return core.Policies{{Prefix: "copies/", TrashAge: time.Hour}}, core.PolicyVersion{Sequence: 100}
		}
		require.NoError(t, namespace.NewClient(cluster.Nodes[0].Router).InstallProtections(t.Context(), trash, ""))

		reads := strings.Repeat("\x91\xa1m", fileCount)
		read := postWithMemory(cluster, 1<<30, wire.PackedReadRoute, reads)
		assert.Equal(t, fileCount, bytes.Count(read.Body.Bytes(), []byte(core.EmptyFingerprint.String())))
		assert.Greater(t, read.reservedBytes, minBytes, "read")
		refused := postWithMemory(cluster, minBytes, wire.PackedReadRoute, reads)
		assert.Equal(t, 0, bytes.Count(refused.Body.Bytes(), []byte(core.EmptyFingerprint.String())))

		sendCopies := func(name string, headers ...string) {
			copied := postWithMemory(cluster, 1<<30, wire.BatchRoute, copies.String(), headers...)
			assert.Equal(t, fileCount, bytes.Count(copied.Body.Bytes(), []byte(`"1ff":""`)), name)
			assert.Greater(t, copied.reservedBytes, minBytes, name)
		}
		key := formatKeyHeaders("key")
		sendCopies("copy")
		sendCopies("keyed copy", key...)
		require.NoError(t, files.Delete(t.Context(), volume.DeleteRequest{Path: "m"}))
		sendCopies("repeated copy", key...)

		require.NoError(t, files.Delete(t.Context(), volume.DeleteRequest{Path: "copies/0"}))
		controller := admission.New(admission.Limits{MemoryBytes: 1 << 30})
		ctx, _ := controller.StartRequest(t.Context(), nil, 0)
		page, _, err := files.ListTrash(ctx, "copies/", namespace.TrashCursor{})
		require.NoError(t, err)
		require.Len(t, page, 1)
		assert.Greater(t, controller.GetUsage().ReservedBytes, int64(entryCount*minEntryBytes), "trash")
	})
}

func TestLongJSONLineIsRefusedBeforeItIsDecoded(t *testing.T) {
	var line strings.Builder
	line.WriteString(`{"op":"put","path":"a","size":0,"metadata":{"last":""`)
	for index := range 100_000 {
		fmt.Fprintf(&line, `,"%x":""`, index)
	}
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 2)
		escapes := `{"op":"delete","path":"` + strings.Repeat(`\n`, 40_000) + `\u0041"}`
		for _, body := range []string{line.String() + "}}", escapes} {
			assert.Equal(t, http.StatusBadRequest, postWithMemory(cluster, 1<<30, wire.BatchRoute, body).Code)
		}
		longest := fmt.Sprintf(`{"op": "put", "size": 0, "path": "%[1]s", "source": "%[1]s", "content_type": "%[2]s"}`,
			strings.Repeat(`\u0041`, core.MaxPathLength), strings.Repeat(`\u0041`, core.MaxAttributesSize))
		assert.Contains(t, postWithMemory(cluster, 1<<30, wire.BatchRoute, longest).Body.String(), `"status":201`)
	})
}
