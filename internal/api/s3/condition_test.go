package s3_test

import (
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"
)

// createConditionalUpload sends the condition with CreateMultipartUpload, as s3cmd and minio-go do.
func (f *fixture) createConditionalUpload(key, name, value string) (*completion, error) {
	output, err := f.client.CreateMultipartUpload(f.Context(),
		&sdk.CreateMultipartUploadInput{Bucket: new(bucket), Key: &key},
		sdk.WithAPIOptions(smithyhttp.SetHeaderValue(name, value)))
	if err != nil {
		return nil, err
	}
	return f.appendParts(&completion{
		Bucket: new(bucket), Key: &key, UploadId: output.UploadId, MultipartUpload: &types.CompletedMultipartUpload{},
	}, uploadContent), nil
}

func TestConditionOfUploadCreationHoldsAtCompletion(t *testing.T) {
	f := newFixture(t)
	f.putObject("If-Match", []byte("original"))
	for name, value := range map[string]string{"If-None-Match": "*", "If-Match": formatMD5ETag([]byte("original"))} {
		first, err := f.createConditionalUpload(name, name, value)
		require.NoError(t, err)
		second, err := f.createConditionalUpload(name, name, value)
		require.NoError(t, err)
		require.NoError(t, f.completeUpload(first))
		require.Empty(t, f.requireObject(name, uploadContent).Metadata)
		f.requireCode("PreconditionFailed", f.completeUpload(second))
		_, err = f.createConditionalUpload(name, name, value)
		f.requireCode("PreconditionFailed", err)
	}
}

func TestETagConditionIsAtomicWithTheWrite(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		require.NoError(s, s.abortUpload(s.upload))
		protected := []byte("final")
		s.hooks["part"] = func() error { s.putObject("state", protected); return nil }
		input := newPutInput("state", []byte("draft"))
		input.IfNoneMatch = new(formatMD5ETag(protected))
		_, err := s.client.PutObject(s.Context(), input)
		s.requireCode("PreconditionFailed", err)
		s.requireObject("state", protected)
	})
}

func TestConditionalDeleteOfAnAbsentKeyFails(t *testing.T) {
	f := newFixture(t)
	f.putObject("other", nil)
	for _, etag := range []string{"*", formatMD5ETag(uploadContent)} {
		_, err := f.client.DeleteObject(t.Context(),
			&sdk.DeleteObjectInput{Bucket: new(bucket), Key: new("absent"), IfMatch: &etag})
		f.requireCode("NoSuchKey", err)
		objects := []types.ObjectIdentifier{{Key: new("conditional"), ETag: &etag}, {Key: new("unconditional")}}
		output, err := f.client.DeleteObjects(t.Context(),
			&sdk.DeleteObjectsInput{Bucket: new(bucket), Delete: &types.Delete{Objects: objects}})
		require.NoError(t, err)
		require.Len(t, output.Errors, 1)
		require.Equal(t, []string{"conditional", "NoSuchKey"}, []string{*output.Errors[0].Key, *output.Errors[0].Code})
		require.Equal(t, []types.DeletedObject{{Key: new("unconditional")}}, output.Deleted)
	}
}
