package acceptance_test

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/test/testcluster"
)

func TestRefusalReachesClientThatIsSending(t *testing.T) {
	t.Parallel()
	endpoint := testcluster.Start(t, testcluster.Config{NodeCount: 3}).ListEndpoints()[0]
	endpoint.Token = "UNKNOWN.secret"
	body := make([]byte, 24<<20)

	// These clients read only after their last byte.
	for target, expected := range map[string]int{"/v1/files/a": 401, "/v2/app/blobs/uploads/A": 401, "/bucket/a": 403} {
		request := endpoint.NewRequest(t.Context(), http.MethodPut, target, bytes.NewReader(body))
		if expected == http.StatusForbidden {
			request.Header.Del("Authorization")
		}
		conn, err := net.Dial("tcp", request.URL.Host)
		require.NoError(t, err)
		require.NoError(t, request.Write(conn), target)
		response, err := http.ReadResponse(bufio.NewReader(conn), request)
		require.NoError(t, err)
		require.Equal(t, expected, response.StatusCode, target)
		require.NoError(t, response.Body.Close())
		require.NoError(t, conn.Close())
	}

	// The SDK sends "Expect: 100-continue", but does not wait for the answer.
	client := s3.New(s3.Options{
		BaseEndpoint: &endpoint.URL, UsePathStyle: true, Region: "us-east-1", Retryer: aws.NopRetryer{},
		HTTPClient: &http.Client{Transport: &http.Transport{}},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: "UNKNOWN", SecretAccessKey: "secret"}, nil
		}),
	})
	for range 10 {
		_, err := client.PutObject(t.Context(),
			&s3.PutObjectInput{Bucket: new("bucket"), Key: new("a"), Body: bytes.NewReader(body[:6<<20])})
		var refusal smithy.APIError
		require.ErrorAs(t, err, &refusal)
		require.Equal(t, "InvalidAccessKeyId", refusal.ErrorCode())
	}
}
