package workload

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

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

func TestOnlyAClockJumpOfItsNodeExcusesALostCompletion(t *testing.T) {
	const part, completion, year = http.MethodPut, http.MethodPost, 365 * 24 * time.Hour
	for name, test := range map[string]struct {
		lostMethod                       string
		status                           int
		offset                           time.Duration
		isOtherNode, hasEnded, isExcused bool
	}{
		"clock ahead":         {lostMethod: completion, status: 404, offset: 30 * time.Hour, isExcused: true},
		"clock far behind":    {lostMethod: completion, status: 404, offset: -year, isExcused: true},
		"no offset":           {lostMethod: completion, status: 404},
		"after status 200":    {lostMethod: completion, status: 200},
		"small jump forward":  {lostMethod: completion, status: 404, offset: 10 * time.Minute},
		"small jump backward": {lostMethod: completion, status: 404, offset: -30 * time.Hour},
		"other node":          {lostMethod: completion, status: 404, offset: year, isOtherNode: true},
		"earlier jump":        {lostMethod: completion, status: 404, offset: year, hasEnded: true},
		"part":                {lostMethod: part, status: 404, offset: year},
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
			if test.isOtherNode {
				endpoint.URL = "other"
			}
			if end := w.BeginClockJump(endpoint, test.offset); test.hasEnded {
				end()
			}
			operation := NewPut(Prefix+"a", Content{Size: 1})
			operation.Variant = variantMultipart
			require.Equal(t, history.Refused, w.ExecuteOperation(&s3Driver{w}, operation))
			require.Equal(t, !test.isExcused, recorder.hasError)
		})
	}
}
