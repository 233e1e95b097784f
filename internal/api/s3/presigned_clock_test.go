package s3_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/s3"
)

func TestPresignedURLExpiresByTheClusterTime(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		require.NoError(s, s.completeUpload(s.upload))
		presigned, err := sdk.NewPresignClient(s.client).PresignGetObject(s.Context(),
			&sdk.GetObjectInput{Bucket: new(bucket), Key: new("key")}, sdk.WithPresignExpires(5*time.Minute))
		require.NoError(s, err)
		getStatus := func(localLead time.Duration) int {
			member, recorder := s.cluster.Nodes[0], httptest.NewRecorder()
			s3.NewHandler(s3.Config{
				Volume: member.Volume, Tokens: member.Mirror, Logger: slog.New(slog.DiscardHandler),
				ReadClusterTime: func() time.Time { return time.Now().Add(-localLead) },
			}).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, presigned.URL, nil))
			return recorder.Code
		}
		require.Equal(s, http.StatusForbidden, getStatus(-10*time.Minute))
		time.Sleep(10 * time.Minute)
		require.Equal(s, http.StatusOK, getStatus(10*time.Minute))
		time.Sleep(10 * time.Minute)
		require.Equal(s, http.StatusOK, getStatus(20*time.Minute))
		require.Equal(s, http.StatusForbidden, getStatus(-30*time.Hour))
	})
}
