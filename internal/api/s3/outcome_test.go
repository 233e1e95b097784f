package s3_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/api/s3"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/service/control"
)

func (s *simulation) sweepUploads() {
	require.NoError(s, s3.SweepUploads(s.Context(), s3.Config{Volume: s.cluster.Nodes[1].Volume}))
}

// interruptCompletion leaves s.upload committed, without an object.
func (s *simulation) interruptCompletion() {
	s.hooks["publish"] = func() error { return core.ErrUnavailable }
	s.requireCode("ServiceUnavailable", s.completeUpload(s.upload))
}

func (s *simulation) setImmutability() {
	policy := core.Policy{Prefix: bucket + "/", IsImmutable: true}
	require.NoError(s, s.cluster.Nodes[0].Control.UpdatePolicy(s.Context(), control.ImmutabilityPart, policy))
	time.Sleep(15 * time.Second) // The shard's leader installs it.
}

func (f *fixture) countUploads() int {
	listed, err := f.client.ListMultipartUploads(f.Context(), &sdk.ListMultipartUploadsInput{Bucket: new(bucket)})
	require.NoError(f, err)
	return len(listed.Uploads)
}

func TestInterruptedCompletionKeepsItsParts(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.interruptCompletion()
		time.Sleep(2 * time.Minute)
		s.sweepUploads()
		s.interruptCompletion()
		s.clockOffset.Store(int64(6 * 24 * time.Hour))
		time.Sleep(2 * time.Minute)
		require.NoError(s, s.completeUpload(s.upload))
		s.requireObject("key", uploadContent)
	})
}

func TestInterruptedCompletionCanBeListedAndAborted(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.interruptCompletion()
		require.Equal(s, 1, s.countUploads())
		require.NoError(s, s.abortUpload(s.upload))
		s.requireCode("NoSuchUpload", s.completeUpload(s.upload))
		s.requireAbsent("key")
	})
}

func TestSlowCompletionSurvivesASweep(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.hooks["publish"] = func() error {
			time.Sleep(2 * time.Minute)
			s.sweepUploads()
			return nil
		}
		require.NoError(s, s.completeUpload(s.upload))
		s.requireObject("key", uploadContent)
	})
}

func TestCompletionInterruptedAfterItsLinkStaysSuccessful(t *testing.T) {
	for name, resolveCommit := range map[string]func(*simulation){
		"sweep": (*simulation).sweepUploads,
		"abort": func(s *simulation) { s.requireCode("NoSuchUpload", s.abortUpload(s.upload)) },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(s *simulation) {
				s.hooks["publish"] = func() error {
					s.hooks["commit"] = func() error { return core.ErrUnavailable } // the next write of the marker
					return nil
				}
				require.NoError(s, s.completeUpload(s.upload))
				s.putObject("key", []byte("later"))
				require.Zero(s, s.countUploads())
				time.Sleep(2 * time.Minute)
				resolveCommit(s)
				require.Empty(s, s.listHiddenFiles("parts/"))
				require.Zero(s, s.countUploads())
				require.NoError(s, s.completeUpload(s.upload))
				s.requireObject("key", []byte("later"))
			})
		})
	}
}

func TestCommitOfFormat3KeepsItsOutcome(t *testing.T) {
	for expected, wasLinked := range map[string]bool{string(uploadContent): false, "later": true} {
		runSimulation(t, func(s *simulation) {
			s.interruptCompletion()
			files, marker := s.cluster.Nodes[0].Volume, s.listHiddenFiles("upload/")[0]
			delete(marker.Attributes.Metadata, "upload-commit-id")
			marker.Attributes.Metadata["upload-etag"] = formatMD5ETag(uploadContent)
			marker.Attributes.Expires = core.NewTimestamp(time.Now().Add(time.Hour))
			marker, err := access.SaveMarker(s.Context(), files, volume.Target{Path: marker.Path, Attributes: marker.Attributes})
			require.NoError(s, err)
			if wasLinked {
				key := volume.Idempotency{Key: marker.Ref.String(), Expires: marker.Attributes.Expires}
				_, err = access.SaveMarker(s.Context(), files, volume.Target{Path: bucket + "/key", Idempotency: key})
				require.NoError(s, err)
			}
			s.putObject("key", []byte("later"))
			output, err := s.client.CompleteMultipartUpload(s.Context(), s.upload)
			require.NoError(s, err)
			require.Equal(s, formatMD5ETag(uploadContent), *output.ETag)
			s.requireObject("key", []byte(expected))
		})
	}
}

func TestRefusedAttemptDoesNotReopenACompletedUpload(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.hooks["publish"] = func() error {
			require.NoError(s, s.completeUpload(s.upload))
			return core.ErrQuotaExceeded
		}
		for range 2 {
			require.NoError(s, s.completeUpload(s.upload))
		}
		s.requireCode("NoSuchUpload", s.abortUpload(s.upload))
	})
}

func TestLatePartDoesNotEndRepeatsOfACompletion(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.hooks["part"] = func() error { return s.completeUpload(s.upload) }
		_, err := s.uploadPart(s.upload, 1, uploadContent)
		s.requireCode("NoSuchUpload", err)
		time.Sleep(2 * time.Minute)
		s.sweepUploads()
		require.NoError(s, s.completeUpload(s.upload))
	})
}

func TestOverlappingCompletionsGetTheSameRefusal(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.putObject("key", []byte("original"))
		s.setImmutability()
		s.hooks["publish"] = func() error {
			s.requireCode("ObjectImmutable", s.completeUpload(s.upload))
			return nil
		}
		s.requireCode("ObjectImmutable", s.completeUpload(s.upload))
		require.NoError(s, s.abortUpload(s.upload))
	})
}

func TestCompletionReturnsTheETagOfAKeptImmutableObject(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		request := volume.PutRequest{Body: strings.NewReader(string(uploadContent)), Size: core.UnknownSize}
		request.Path, request.Attributes.Metadata = bucket+"/key", map[string]string{"x-amz-meta-build": "7"}
		_, err := s.cluster.Nodes[0].Volume.Put(s.Context(), request)
		require.NoError(s, err)
		s.setImmutability()
		for range 2 {
			output, err := s.client.CompleteMultipartUpload(s.Context(), s.upload)
			require.NoError(s, err)
			require.Equal(s, *s.requireObject("key", uploadContent).ETag, *output.ETag)
		}
	})
}

func TestCompletionOverAnImmutableObjectVerifiesItsOwnChecksum(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		require.NoError(s, s.abortUpload(s.upload))
		require.NoError(s, s.completeUpload(s.appendParts(s.createUpload("key", "CRC32", "COMPOSITE"), uploadContent)))
		s.setImmutability()
		upload := s.appendParts(s.createUpload("key", "CRC32", "FULL_OBJECT"), uploadContent)
		upload.ChecksumCRC32 = upload.MultipartUpload.Parts[0].ChecksumCRC32
		for range 2 {
			require.NoError(s, s.completeUpload(upload))
		}
		upload.ChecksumCRC32 = new("AAAAAA==")
		s.requireCode("BadDigest", s.completeUpload(upload))
	})
}

func TestUploadListingOmitsDirectoriesOfCompletedUploads(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"completed/key", "open/completed"} {
		require.NoError(t, f.completeUpload(f.appendParts(f.createUpload(key, "", ""), uploadContent)))
	}
	f.createUpload("open/key", "", "")
	listed, err := f.client.ListMultipartUploads(f.Context(), &sdk.ListMultipartUploadsInput{
		Bucket: new(bucket), Delimiter: new("/"), MaxUploads: new(int32(1)),
	})
	require.NoError(t, err)
	require.Len(t, listed.CommonPrefixes, 1)
	require.Equal(t, "open/", *listed.CommonPrefixes[0].Prefix)
}

func TestRepeatedInvocationGetsTheFirstAnswer(t *testing.T) {
	f := newFixture(t)
	const object, source = "/" + bucket + "/key", "/" + bucket + "/source"
	checkRepeat := func(name string, expected int, change func(), method, resource, body string, headers ...string) {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, expected, f.sendAttempt(name, time.Now(), method, resource, body, headers...))
			change()
			require.Equal(t, expected, f.sendAttempt(name, time.Now(), method, resource, body, headers...))
		})
	}
	putKey := func() { f.putObject("key", []byte("original")) }
	deleteKey := func() { f.sendSigned(http.MethodDelete, object, "") }
	upload := f.appendParts(f.createUpload("key", "", ""), uploadContent)
	uploadResource := object + "?uploadId=" + *upload.UploadId
	partList := fmt.Sprintf("<C><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></C>",
		formatMD5ETag(uploadContent))
	otherETag := formatMD5ETag([]byte("other"))
	putSource := func() { f.putObject("source", []byte("other")) }

	putKey()
	checkRepeat("completion", 412, deleteKey, http.MethodPost, uploadResource, partList, "If-None-Match", "*")
	putKey()
	checkRepeat("delete", 412, deleteKey, http.MethodDelete, object, "", "If-Match", otherETag)
	checkRepeat("put", 404, putKey, http.MethodPut, object, "new", "If-Match", otherETag)
	f.putObject("source", []byte("s"))
	checkRepeat("copy", 412, putSource, http.MethodPut, object, "",
		"X-Amz-Copy-Source", source, "X-Amz-Copy-Source-If-Match", otherETag)
	f.putObject("source", []byte("s"))
	checkRepeat("part copy", 400, putSource, http.MethodPut, uploadResource+"&partNumber=2", "",
		"X-Amz-Copy-Source", source, "X-Amz-Copy-Source-Range", "bytes=0-3")
	checkRepeat("abort", 204, func() {}, http.MethodDelete, uploadResource, "")
	f.sendSigned(http.MethodPut, "/other", "")
	checkRepeat("bucket", 204, func() { f.sendSigned(http.MethodPut, "/other/key", "") }, http.MethodDelete, "/other", "")
	f.sendSigned(http.MethodPut, "/other", "")
	checkRepeat("nonempty bucket", 409, func() { f.sendSigned(http.MethodDelete, "/other/key", "") },
		http.MethodDelete, "/other", "")
}

func TestInvalidCompletionStaysRefused(t *testing.T) {
	f := newFixture(t)
	upload := f.createUpload("key", "", "")
	partList := fmt.Sprintf("<C><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></C>",
		formatMD5ETag(uploadContent))
	resource := "/" + bucket + "/key?uploadId=" + *upload.UploadId
	f.requireRefusal("InvalidPart", http.MethodPost, resource, partList, "Amz-Sdk-Invocation-Id", "first")
	upload = f.appendParts(upload, uploadContent)
	f.requireRefusal("InvalidPart", http.MethodPost, resource, partList, "Amz-Sdk-Invocation-Id", "first")
	f.requireAbsent("key")
	require.NoError(t, f.completeUpload(upload))
}

func TestRepeatedCompletionVerifiesItsChecksum(t *testing.T) {
	f := newFixture(t)
	upload := f.appendParts(f.createUpload("key", "CRC32", "FULL_OBJECT"), uploadContent)
	output, err := f.client.CompleteMultipartUpload(f.Context(), upload)
	require.NoError(t, err)
	upload.ChecksumCRC32 = new("AAAAAA==")
	f.requireCode("BadDigest", f.completeUpload(upload))
	upload.ChecksumCRC32 = output.ChecksumCRC32
	require.NoError(t, f.completeUpload(upload))
}
