package s3_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// interceptor runs each hook once, before the step that is its key. An error fails that step.
type interceptor struct {
	access.Volume
	hooks map[string]func() error
}

func runHook[Result any](i interceptor, step string, runStep func() (Result, error)) (result Result, err error) {
	if hook := i.hooks[step]; hook != nil {
		delete(i.hooks, step)
		if err := hook(); err != nil {
			return result, err
		}
	}
	return runStep()
}

func (i interceptor) List(ctx context.Context, request core.ListRequest) (core.Listing, error) {
	return runHook(i, "list", func() (core.Listing, error) { return i.Volume.List(ctx, request) })
}

func (i interceptor) Put(ctx context.Context, request volume.PutRequest) (volume.SaveResult, error) {
	return runHook(i, "part", func() (volume.SaveResult, error) { return i.Volume.Put(ctx, request) })
}

func (i interceptor) Concatenate(
	ctx context.Context, target volume.Target, parts []core.File,
) (volume.SaveResult, error) {
	return runHook(i, "concatenate", func() (volume.SaveResult, error) {
		return i.Volume.Concatenate(ctx, target, parts)
	})
}

func (i interceptor) Link(ctx context.Context, request volume.LinkRequest) (volume.SaveResult, error) {
	return runHook(i, "commit", func() (volume.SaveResult, error) { return i.Volume.Link(ctx, request) })
}

func (i interceptor) Copy(
	ctx context.Context, source core.Path, choose func(core.File) (volume.Target, error),
) (volume.SaveResult, error) {
	return runHook(i, "publish", func() (volume.SaveResult, error) { return i.Volume.Copy(ctx, source, choose) })
}

// simulation is a fixture in virtual time. Its client calls the handler without a socket.
type simulation struct {
	*fixture
	hooks       map[string]func() error
	clockOffset atomic.Int64
	// coordinatorOffset is the further offset of the clock of the handler's node.
	coordinatorOffset atomic.Int64
	lastResponse      string
	// upload is open and has one part, with the bytes of uploadContent.
	upload *completion
}

var (
	uploadContent   = []byte("content")
	completionSteps = []string{"concatenate", "commit", "publish"}
)

func runSimulation(t *testing.T, test func(s *simulation)) {
	synctest.Test(t, func(t *testing.T) {
		s := &simulation{hooks: map[string]func() error{}}
		nodeOffset := &s.coordinatorOffset
		cluster := nodetest.Start(t, 3, func(config *node.Config) {
			offset := nodeOffset
			config.Clock = func() time.Time { return time.Now().Add(time.Duration(s.clockOffset.Load() + offset.Load())) }
			nodeOffset = &atomic.Int64{}
		})
		handler := newHandler(cluster, interceptor{cluster.Nodes[0].Volume, s.hooks})
		s.fixture = &fixture{T: t, cluster: cluster, token: cluster.RootToken}
		s.client = s.newClient("http://localhost",
			smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
				received := httptest.NewRequest(request.Method, request.URL.String(), request.Body)
				received.Header, received.ContentLength = request.Header, request.ContentLength
				received.Header.Set("Content-Length", fmt.Sprint(request.ContentLength))
				recorder := httptest.NewRecorder()
				handler.ServeHTTP(recorder, received)
				s.lastResponse = fmt.Sprint(recorder.Code, " ", recorder.Body)
				return recorder.Result(), nil
			}))
		s.upload = s.appendParts(s.createUpload("key", "", ""), uploadContent)
		test(s)
		require.Empty(t, s.hooks, "hooks that never ran")
		require.Empty(t, s.listHiddenFiles("parts/"))
	})
}

func forEachCompletionStep(t *testing.T, test func(s *simulation, step string)) {
	for _, step := range completionSteps {
		t.Run(step, func(t *testing.T) { runSimulation(t, func(s *simulation) { test(s, step) }) })
	}
}

func TestExactlyOneOfAbortAndCompletionSucceeds(t *testing.T) {
	forEachCompletionStep(t, func(s *simulation, step string) {
		var abortErr error
		s.hooks[step] = func() error { abortErr = s.abortUpload(s.upload); return nil }
		completeErr := s.completeUpload(s.upload)
		require.NoError(s, abortErr)
		s.requireCode("NoSuchUpload", completeErr)
		s.requireAbsent("key")
	})
	t.Run("linked", func(t *testing.T) {
		runSimulation(t, func(s *simulation) {
			var abortErr error
			s.hooks["publish"] = func() error {
				s.hooks["commit"] = func() error { abortErr = s.abortUpload(s.upload); return nil }
				return nil
			}
			require.NoError(s, s.completeUpload(s.upload))
			s.requireCode("NoSuchUpload", abortErr)
			s.requireObject("key", uploadContent)
		})
	})
}

func TestRepeatedCompletionKeepsLaterWrite(t *testing.T) {
	forEachCompletionStep(t, func(s *simulation, step string) {
		s.hooks[step] = func() error {
			require.NoError(s, s.completeUpload(s.upload))
			s.requireObject("key", uploadContent)
			s.putObject("key", []byte("later"))
			return nil
		}
		for range 2 {
			require.NoError(s, s.completeUpload(s.upload))
			s.requireObject("key", []byte("later"))
		}
	})
}

func TestRetryAfterFailedCleanupKeepsLaterWrite(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.hooks["publish"] = func() error {
			s.hooks["list"] = func() error { return core.ErrUnavailable }
			return nil
		}
		require.NoError(s, s.completeUpload(s.upload))
		require.Len(s, s.listHiddenFiles("parts/"), 2)
		s.putObject("key", []byte("later"))
		time.Sleep(10 * time.Minute)
		require.NoError(s, s.completeUpload(s.upload))
		s.requireObject("key", []byte("later"))
	})
}

func TestRetryResumesFailedCompletion(t *testing.T) {
	forEachCompletionStep(t, func(s *simulation, step string) {
		s.hooks[step] = func() error { return core.ErrUnavailable }
		s.requireCode("ServiceUnavailable", s.completeUpload(s.upload))
		s.requireAbsent("key")
		require.NoError(s, s.completeUpload(s.upload))
		s.requireObject("key", uploadContent)
	})
}

func TestSweepDeletesOnlyUnreachableData(t *testing.T) {
	forEachCompletionStep(t, func(s *simulation, step string) {
		s.hooks[step] = func() error { return core.ErrUnavailable }
		s.requireCode("ServiceUnavailable", s.completeUpload(s.upload))
		s.sweepUploads()
		require.NotEmpty(s, s.listHiddenFiles("parts/"))
		time.Sleep(2 * time.Minute)
		s.sweepUploads()
		s.hooks["list"] = func() error { return core.ErrUnavailable }
		require.NoError(s, s.abortUpload(s.upload))
		require.NotEmpty(s, s.listHiddenFiles("parts/"))
		s.sweepUploads()
		require.Empty(s, s.listHiddenFiles("parts/"))
		s.requireCode("NoSuchUpload", s.completeUpload(s.upload))
		s.requireAbsent("key")
	})
}

func TestPartReplacedDuringCompletionIsNotUsed(t *testing.T) {
	forEachCompletionStep(t, func(s *simulation, step string) {
		s.hooks[step] = func() error {
			_, err := s.uploadPart(s.upload, 1, []byte("replacement"))
			require.Equal(s, step == "publish", err != nil)
			return nil
		}
		require.NoError(s, s.completeUpload(s.upload))
		s.requireObject("key", uploadContent)
	})
}

func TestAbortDuringPartUploadLeavesNoPart(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.hooks["part"] = func() error { return s.abortUpload(s.upload) }
		_, err := s.uploadPart(s.upload, 2, []byte("late"))
		s.requireCode("NoSuchUpload", err)
	})
}

func TestLongCompletionSendsKeepalives(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		for _, injected := range []error{core.ErrUnavailable, nil} {
			s.hooks["concatenate"] = func() error { time.Sleep(16 * time.Second); return injected }
			if err := s.completeUpload(s.upload); injected == nil {
				require.NoError(s, err)
			} else {
				s.requireCode("ServiceUnavailable", err)
			}
			require.Regexp(s, `^200 <\?xml.*\?>\n   <`, s.lastResponse)
		}
	})
}

func TestAbandonedUploadExpires(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		require.NoError(s, s.completeUpload(s.appendParts(s.createUpload("completed", "", ""), uploadContent)))
		s.clockOffset.Store(int64(8 * 24 * time.Hour))
		time.Sleep(5 * time.Minute)
		require.Empty(s, s.listHiddenFiles(""))
		s.requireObject("completed", uploadContent)
	})
}

func TestCompletionUsesAListedPartWithoutCommit(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		const content = "saved by a node that died"
		part := s.listHiddenFiles("parts/")[0]
		request := volume.PutRequest{Body: strings.NewReader(content), Size: int64(len(content))}
		request.Path, request.Attributes.Expires = part.Path, part.Attributes.Expires
		_, err := s.cluster.NewCommitDroppingVolume().Put(s.Context(), request)
		require.ErrorIs(s, err, core.ErrOutcomeUnknown)

		input := &sdk.ListPartsInput{Bucket: s.upload.Bucket, Key: s.upload.Key, UploadId: s.upload.UploadId}
		listed, err := s.client.ListParts(s.Context(), input)
		require.NoError(s, err)
		s.upload.MultipartUpload.Parts = []types.CompletedPart{{PartNumber: new(int32(1)), ETag: listed.Parts[0].ETag}}
		require.NoError(s, s.completeUpload(s.upload))
		s.requireObject("key", []byte(content))
	})
}
