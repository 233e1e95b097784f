package s3_test

import (
	"net/http"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

func TestCreateBucketAcceptsAnyNameThatExists(t *testing.T) {
	f, name := newFixture(t), new("team_a")
	f.requireRefusal("InvalidBucketName", http.MethodPut, "/team_a", "")
	object := &sdk.PutObjectInput{Bucket: name, Key: new("key"), Body: strings.NewReader("")}
	_, err := f.client.PutObject(t.Context(), object)
	require.NoError(t, err)
	_, err = f.client.CreateBucket(t.Context(), &sdk.CreateBucketInput{Bucket: name})
	require.NoError(t, err)
	f.requireRefusal("MalformedXML", http.MethodPut, "/team_a/", "content without a key")
}
