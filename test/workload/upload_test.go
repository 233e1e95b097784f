package workload

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/testsupport/history"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

// errorRecorder keeps the workload's verdict from failing the test.
type errorRecorder struct {
	testing.TB
	hasError bool
}

func (r *errorRecorder) Errorf(string, ...any) { r.hasError = true }

func TestLostUploadFailsTheRun(t *testing.T) {
	for name, test := range map[string]struct {
		lostMethod string
		status     int
	}{
		"completion":       {lostMethod: http.MethodPost, status: 404},
		"after status 200": {lostMethod: http.MethodPost, status: 200},
		"part":             {lostMethod: http.MethodPut, status: 404},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				body := "<Result><Key>a</Key><UploadId>1</UploadId></Result>"
				if request.Method == test.lostMethod && request.URL.Query().Has("uploadId") {
					writer.WriteHeader(test.status)
					body = "<Error><Code>NoSuchUpload</Code></Error>"
				}
				_, _ = io.WriteString(writer, body)
			}))
			defer server.Close()
			recorder, endpoint := &errorRecorder{TB: t}, testcluster.Endpoint{URL: server.URL}
			w := &Workload{
				Client: clientDriver{}, t: recorder, config: Config{Endpoints: []testcluster.Endpoint{endpoint}},
				log: newOperationLog(t, t.TempDir()),
			}
			operation := NewPut(Prefix+"a", Content{Size: 1})
			operation.Variant = variantMultipart
			require.Equal(t, history.Refused, w.ExecuteOperation(&s3Driver{w}, operation))
			require.True(t, recorder.hasError)
		})
	}
}
