package s3_test

import (
	"crypto/sha256"
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

func TestCredentials(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", nil)
	f.useToken(auth.Token{ID: f.token.ID, Secret: "wrong"}).requireRefusal("SignatureDoesNotMatch", http.MethodGet,
		"/artifacts/key", "")
	f.useToken(auth.NewToken("unknown", auth.AllGrants)).requireRefusal("InvalidAccessKeyId", http.MethodGet,
		"/artifacts/key", "")
	status, _ := f.sendRequest(f.newRequest(http.MethodGet, f.server.URL+"/artifacts/key", ""))
	require.Equal(t, http.StatusForbidden, status)
}

func TestPresignedURLs(t *testing.T) {
	f := newFixture(t)
	f.putObject("private", []byte("private"))
	presigner := sdk.NewPresignClient(f.client)
	for _, key := range specialKeys {
		put, err := presigner.PresignPutObject(t.Context(), &sdk.PutObjectInput{Bucket: new(bucket), Key: &key})
		require.NoError(t, err)
		status, body := f.sendRequest(f.newRequest(http.MethodPut, put.URL, key))
		require.Equal(t, http.StatusOK, status, body)
		for _, altered := range []*http.Request{
			f.newRequest(http.MethodDelete, put.URL, ""),
			f.newRequest(http.MethodPut, strings.Replace(put.URL, bucket, "other", 1), ""),
			f.newRequest(http.MethodPut, put.URL+"&x-amz-copy-source=artifacts/private", ""),
			f.newRequest(http.MethodPut, put.URL, "", "X-Amz-Copy-Source", "artifacts/private"),
		} {
			status, body = f.sendRequest(altered)
			require.Equal(t, http.StatusForbidden, status, body)
		}
		get, err := presigner.PresignGetObject(t.Context(), &sdk.GetObjectInput{Bucket: new(bucket), Key: &key})
		require.NoError(t, err)
		_, body = f.sendRequest(f.newRequest(http.MethodGet, get.URL, ""))
		require.Equal(t, key, body)
	}
}

func TestPresignedURLCannotLinkByUnsignedHash(t *testing.T) {
	f := newFixture(t)
	private := generateData(0, 128<<10)
	f.putObject("private", private)
	put, err := sdk.NewPresignClient(f.client).PresignPutObject(t.Context(),
		&sdk.PutObjectInput{Bucket: new(bucket), Key: new("shared")})
	require.NoError(t, err)
	hashHeader := []string{"X-Amz-Content-Sha256", fmt.Sprintf("%x", sha256.Sum256(private))}
	_, body := f.sendRequest(f.newRequest(http.MethodPut, put.URL,
		string(generateData(1, len(private))), hashHeader...))
	require.Contains(t, body, "XAmzContentSHA256Mismatch")
	f.requireAbsent("shared")
	status, body := f.sendRequest(f.newRequest(http.MethodPut, put.URL, string(private), hashHeader...))
	require.Equal(t, http.StatusOK, status, body)
}

func TestEveryOperationChecksGrantAndPrefix(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", nil)
	uploadResource := "/artifacts/key?uploadId=" + *f.createUpload("key", "", "").UploadId
	otherPrefix := f.useToken(f.cluster.CreateToken(auth.AllGrants, "other/"))
	for grant, requests := range map[auth.Grant][]string{
		auth.Read: {
			"GET /artifacts/key", "HEAD /artifacts/key", "GET /artifacts/key?tagging", "GET /artifacts",
			"GET /artifacts?uploads",
		},
		auth.Delete: {"DELETE /artifacts/key", "DELETE /artifacts", "POST /artifacts?delete"},
		auth.Write: {
			"PUT /artifacts/key", "PUT /artifacts", "POST /artifacts/key?uploads",
			"PUT " + uploadResource + "&partNumber=1",
			"GET " + uploadResource, "POST " + uploadResource, "DELETE " + uploadResource,
		},
	} {
		for _, restricted := range []*fixture{otherPrefix, f.useToken(f.cluster.CreateToken(auth.AllGrants &^ grant))} {
			for _, request := range requests {
				method, resource, _ := strings.Cut(request, " ")
				status, _ := restricted.sendSigned(method, resource, "")
				require.Equal(t, http.StatusForbidden, status, request)
			}
		}
	}
	require.Empty(t, otherPrefix.listBuckets())
}

func TestPrefixWithinBucket(t *testing.T) {
	f := newFixture(t)
	f.putObject("private", []byte("private"))
	team := f.useToken(f.cluster.CreateToken(auth.Read|auth.Write|auth.Delete, "artifacts/team/"))
	team.putObject("team/key", nil)
	require.Equal(t, []string{bucket}, team.listBuckets())
	require.Equal(t, []string{"team/key"}, team.listKeys(sdk.ListObjectsV2Input{Prefix: new("team/")}))
	team.requireRefusal("AccessDenied", http.MethodGet, "/artifacts?prefix=tea", "")
	team.requireRefusal("AccessDenied", http.MethodGet, "/artifacts?uploads", "")
	team.requireRefusal("AccessDenied", http.MethodDelete, "/artifacts", "")
	for _, query := range []string{"", "?partNumber=1&uploadId=" + *team.createUpload("team/copy", "", "").UploadId} {
		team.requireRefusal("AccessDenied", http.MethodPut, "/artifacts/team/copy"+query,
			"", "X-Amz-Copy-Source", "artifacts/private")
	}
	team.requireRefusal("NoSuchUpload", http.MethodGet,
		"/artifacts/team/key?uploadId="+*f.createUpload("private", "", "").UploadId, "")

	output, err := team.client.DeleteObjects(t.Context(), &sdk.DeleteObjectsInput{
		Bucket: new(bucket), Delete: &types.Delete{
			Objects: []types.ObjectIdentifier{{Key: new("team/key")}, {Key: new("private")}},
		},
	})
	require.NoError(t, err)
	require.Equal(t, []string{"team/key", "private", "AccessDenied"}, []string{
		*output.Deleted[0].Key, *output.Errors[0].Key, *output.Errors[0].Code,
	})
	f.requireAbsent("team/key")
	f.requireObject("private", []byte("private"))
}

func TestDerivedTokenHasGrantsForEachPrefix(t *testing.T) {
	f := newFixture(t)
	f.putObject("builds/app", []byte("app"))
	scopes, err := auth.ParseScopes([]string{
		"read:artifacts/builds/", "write:artifacts/releases/", "delete,link:other/",
	})
	require.NoError(t, err)
	derived, err := f.token.Derive(auth.Terms{Name: "job", Scopes: scopes, Expires: math.MaxInt64})
	require.NoError(t, err)
	job := f.useToken(*derived)
	status, body := job.sendSigned(http.MethodPut,
		"/artifacts/releases/app", "", "X-Amz-Copy-Source", "artifacts/builds/app")
	require.Equal(t, http.StatusOK, status, body)
	f.requireObject("releases/app", []byte("app"))
	for _, request := range []string{
		"GET /artifacts/releases/app", "PUT /artifacts/builds/app", "DELETE /artifacts/releases/app",
		"GET /artifacts?prefix=releases/", "GET /artifacts?uploads&prefix=releases/",
		"POST /artifacts?delete", "PUT /other",
	} {
		method, resource, _ := strings.Cut(request, " ")
		job.requireRefusal("AccessDenied", method, resource, "")
	}
}

func TestDerivedTokenCannotTestOtherBuckets(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", nil)
	scopes, err := auth.ParseScopes([]string{"read:other/builds/"})
	require.NoError(t, err)
	derived, err := f.token.Derive(auth.Terms{Name: "job", Scopes: scopes, Expires: math.MaxInt64})
	require.NoError(t, err)
	for _, request := range []string{
		"HEAD /artifacts", "HEAD /absent", "GET /artifacts?versioning", "GET /artifacts?location",
	} {
		method, resource, _ := strings.Cut(request, " ")
		status, _ := f.useToken(*derived).sendSigned(method, resource, "")
		require.Equal(t, http.StatusForbidden, status, request)
	}
}

func TestMetadataInQueryMustBeAValidHeader(t *testing.T) {
	f := newFixture(t)
	for _, query := range []string{"x-amz-meta-a%20b=1", "x-amz-meta-a=1%0A2"} {
		f.requireRefusal("InvalidArgument", http.MethodPut, "/artifacts/key?"+query, "content")
	}
}
