package s3_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/s3"
)

func TestSignedHeaderIsValidByTheLocalOrTheClusterTime(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", uploadContent)
	member, readClusterTime := f.cluster.Nodes[0], func() time.Time { return time.Now().Add(20 * time.Minute) }
	handler := s3.NewHandler(s3.Config{
		Volume: member.Volume, Tokens: member.Mirror, Logger: slog.New(slog.DiscardHandler),
		ReadClusterTime: readClusterTime,
	})
	for offset, expected := range map[time.Duration]int{
		-20 * time.Minute: http.StatusForbidden, 0: http.StatusOK, 20 * time.Minute: http.StatusOK,
		40 * time.Minute: http.StatusForbidden,
	} {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, f.signRequestAt(time.Now().Add(offset), http.MethodGet, "/"+bucket+"/key", ""))
		require.Equal(t, expected, recorder.Code, "offset %s: %s", offset, recorder.Body)
	}
}
