package blob

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// compactsSlack reports whether a segment with slack is compacted beside slowCount due segments whose reads time out.
func compactsSlack(t *testing.T, slowCount int) (isCompacted bool) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keysByPath := map[string][]Key{}
		var paths []string
		for _, key := range f.addBlobs(3*testSegmentSize/smallSize+10, smallSize) {
			path, _ := f.locateBlob(key)
			if keysByPath[path] = append(keysByPath[path], key); !slices.Contains(paths, path) {
				paths = append(paths, path)
			}
		}
		f.setInterceptor(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && slices.Contains(paths[:slowCount], op.Path) {
				time.Sleep(backgroundReadTimeout + 5*time.Second)
			}
			return nil
		})
		require.NoError(t, f.Delete(slices.Concat(keysByPath[paths[0]][1:], keysByPath[paths[1]][1:])))
		time.Sleep(2 * time.Minute)
		others := keysByPath[paths[2]]
		for index := 1; index < len(others); index += 3 {
			require.NoError(t, f.Delete(others[index:index+1]))
		}
		time.Sleep(10 * time.Minute)
		f.setInterceptor(nil)
		path, _ := f.locateBlob(others[0])
		time.Sleep(time.Minute) // The last slow read ends.
		isCompacted = path != paths[2]
	})
	return isCompacted
}

func TestTwoSlowSegmentsKeepNoSlackOfOthers(t *testing.T) {
	require.True(t, compactsSlack(t, 1))
	require.True(t, compactsSlack(t, 2))
}
