package s3_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

const uploadLifetime = 7 * 24 * time.Hour

var clockOffsets = []time.Duration{
	-10 * 365 * 24 * time.Hour, -30 * time.Hour, -10 * time.Minute,
	10 * time.Minute, 30 * time.Hour, 10 * 365 * 24 * time.Hour,
}

// requireExpiry checks each hidden file under prefixes.
func (s *simulation) requireExpiry(expected time.Time, prefixes ...string) {
	s.Helper()
	for _, prefix := range prefixes {
		files := s.listHiddenFiles(core.Path(prefix))
		require.NotEmpty(s, files, prefix)
		for _, file := range files {
			require.WithinDuration(s, expected, file.Attributes.Expires.Time(), 5*time.Second, "%q", file.Path)
		}
	}
}

func TestClockStepOfTheCoordinatorChangesNoUploadLifetime(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		require.NoError(s, s.abortUpload(s.upload))
		for _, offset := range clockOffsets {
			for _, step := range []string{"commit", "part", "concatenate", "publish"} { // The first Link is the creation.
				s.Logf("offset %s from the step %q", offset, step)
				s.hooks[step] = func() error { s.coordinatorOffset.Store(int64(offset)); return nil }
				key, createdAt := fmt.Sprint("key", offset, step), time.Now()
				upload := s.appendParts(s.createUpload(key, "", ""), uploadContent)
				markerPrefix := "upload/" + bucket + "/" + key
				s.requireExpiry(createdAt.Add(uploadLifetime), markerPrefix, "parts/")
				require.NoError(s, s.completeUpload(upload))
				s.requireExpiry(time.Now().Add(time.Hour), markerPrefix)
				s.coordinatorOffset.Store(0)
				s.requireObject(key, uploadContent)
				require.NoError(s, s.completeUpload(upload))
			}
		}
	})
}

func TestWrongClockOfTheFrontEndChangesNoUploadLifetime(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		require.NoError(s, s.abortUpload(s.upload))
		for _, offset := range clockOffsets {
			s.clockOffset.Store(int64(offset)) // time.Now, which the front end has, does not follow.
			key := fmt.Sprint("key", offset)
			s.createUpload(key, "", "")
			s.requireExpiry(time.Now().Add(offset+uploadLifetime), "upload/"+bucket+"/"+key)
		}
	})
}

func TestInterruptedCompletionKeepsTheUploadLifetime(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		expires := time.Now().Add(uploadLifetime)
		s.interruptCompletion()
		s.requireExpiry(expires, "upload/", "parts/")
		time.Sleep(2 * time.Minute)
		s.sweepUploads()
		s.requireExpiry(expires, "upload/", "parts/")
		require.NoError(s, s.completeUpload(s.upload))
	})
}

// The majority's correction leaves the upload with more than volume.MaxKeyLifetime.
func TestUploadCompletesAfterAllClocksWereSetBack(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.clockOffset.Store(int64(-30 * time.Hour))
		require.NoError(s, s.completeUpload(s.upload))
		s.requireObject("key", uploadContent)
	})
}
