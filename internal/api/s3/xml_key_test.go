package s3_test

import (
	"bytes"
	"net/http"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

// s3cmd does not escape a carriage return, which an XML parser converts to a line feed.
func TestDeleteObjectsKeepsTheCarriageReturnOfAKey(t *testing.T) {
	f := newFixture(t)
	formatRequest := func(key string) string {
		return "<Delete>\r\n<Object>\r\n<Key>" + key + "</Key>\r\n</Object>\r\n</Delete>"
	}
	for _, key := range []string{"a&\r", "a&\n", "a&\r\n"} {
		f.putObject(key, nil)
	}
	for _, ambiguous := range []string{"a&amp;\r\n", "<![CDATA[a&\r]]>"} {
		f.requireRefusal("MalformedXML", http.MethodPost, "/artifacts?delete", formatRequest(ambiguous))
	}
	_, body := f.sendSigned(http.MethodPost, "/artifacts?delete", formatRequest("a&amp;\r"))
	require.Contains(t, body, "<Deleted><Key>a&#x26;&#xD;</Key></Deleted>")
	require.Equal(t, []string{"a&\n", "a&\r\n"}, f.listKeys(sdk.ListObjectsV2Input{}))
	f.sendSigned(http.MethodPost, "/artifacts?delete", formatRequest("a&amp;&#13;\n"))
	require.Equal(t, []string{"a&\n"}, f.listKeys(sdk.ListObjectsV2Input{}))
}

func TestMultipartUploadAcceptsAKeyThatXMLForbids(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"control\x01", "noncharacter\uffff"} {
		created, err := f.client.CreateMultipartUpload(t.Context(), &sdk.CreateMultipartUploadInput{
			Bucket: new(bucket), Key: &key,
		})
		require.NoError(t, err)
		require.Nil(t, created.Key)
		part, err := f.client.UploadPart(t.Context(), &sdk.UploadPartInput{
			Bucket: new(bucket), Key: &key, UploadId: created.UploadId, PartNumber: new(int32(1)),
			Body: bytes.NewReader([]byte("data")),
		})
		require.NoError(t, err)
		listed, err := f.client.ListParts(t.Context(), &sdk.ListPartsInput{
			Bucket: new(bucket), Key: &key, UploadId: created.UploadId,
		})
		require.NoError(t, err)
		require.Len(t, listed.Parts, 1)
		_, err = f.client.CompleteMultipartUpload(t.Context(), &sdk.CompleteMultipartUploadInput{
			Bucket: new(bucket), Key: &key, UploadId: created.UploadId,
			MultipartUpload: &types.CompletedMultipartUpload{
				Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}},
			},
		})
		require.NoError(t, err)
		f.requireObject(key, []byte("data"))
	}
}

func TestListBucketsOmitsANameThatXMLForbids(t *testing.T) {
	f := newFixture(t)
	for _, resource := range []string{"/control%01/key", "/tab%09/key"} {
		status, _ := f.sendSigned(http.MethodPut, resource, "")
		require.Equal(t, http.StatusOK, status)
	}
	require.Equal(t, []string{"tab\t"}, f.listBuckets())
}
