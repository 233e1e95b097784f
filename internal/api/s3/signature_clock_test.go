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

// An SDK signs its next attempt with the Date of a response, and attempts that are signed far apart both apply.
func TestNodeWithAWrongClockSendsACorrectClientTheClusterTime(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", uploadContent)
	member, readClusterTime := f.cluster.Nodes[0], func() time.Time { return time.Now().Add(-2 * time.Hour) }
	handler := s3.NewHandler(s3.Config{
		Volume: member.Volume, Tokens: member.Mirror, Logger: slog.New(slog.DiscardHandler),
		ReadClusterTime: readClusterTime,
	})
	getDate := func(signedAt time.Time) string {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, f.signRequestAt(signedAt, http.MethodGet, "/"+bucket+"/key", ""))
		require.Equal(t, http.StatusOK, recorder.Code, recorder.Body)
		return recorder.Header().Get("Date")
	}
	date, err := http.ParseTime(getDate(readClusterTime()))
	require.NoError(t, err)
	require.WithinDuration(t, readClusterTime(), date, 5*time.Minute)
	require.Empty(t, getDate(time.Now()), "the server must add the local time, with which this client agrees")
}
