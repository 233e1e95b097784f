package s3_test

import (
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestLongPartCopySendsKeepalives(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.putObject("source", uploadContent)
		for _, injected := range []error{core.ErrUnavailable, nil} {
			s.hooks["part"] = func() error { time.Sleep(16 * time.Second); return injected }
			output, err := s.client.UploadPartCopy(s.Context(), &sdk.UploadPartCopyInput{
				Bucket: s.upload.Bucket, Key: s.upload.Key, UploadId: s.upload.UploadId, PartNumber: new(int32(1)),
				CopySource: new(bucket + "/source"), CopySourceRange: new("bytes=0-3"),
			})
			require.Regexp(s, `^200 <\?xml.*\?>\n   <`, s.lastResponse)
			if injected == nil {
				require.NoError(s, err)
				require.Equal(s, formatMD5ETag(uploadContent[:4]), *output.CopyPartResult.ETag)
			} else {
				s.requireCode("ServiceUnavailable", err)
			}
		}
		require.NoError(s, s.abortUpload(s.upload))
	})
}
