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

func TestSignedHeaderIsJudgedByTheClusterTime(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", uploadContent)
	member, readClusterTime := f.cluster.Nodes[0], func() time.Time { return time.Now().Add(20 * time.Minute) }
	handler := s3.NewHandler(s3.Config{
		Volume: member.Volume, Tokens: member.Mirror, Logger: slog.New(slog.DiscardHandler),
		ReadClusterTime: readClusterTime,
	})
	for expected, signedAt := range map[int]time.Time{http.StatusOK: readClusterTime(), http.StatusForbidden: time.Now()} {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, f.signRequestAt(signedAt, http.MethodGet, "/"+bucket+"/key", ""))
		require.Equal(t, expected, recorder.Code, recorder.Body)
		date, err := http.ParseTime(recorder.Header().Get("Date"))
		require.NoError(t, err)
		require.WithinDuration(t, readClusterTime(), date, 5*time.Minute, "an SDK would adopt the wrong time")
	}
}
