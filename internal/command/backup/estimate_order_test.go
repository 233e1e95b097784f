package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A restore that skips the tags of the repository "other", or the segment that has them, must not reorder the rest.
func TestEstimatesDoNotDependOnTheTagsThatARestoreSkips(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		runWithStandby(t, func(t *testing.T, primary, standby testCluster, options Options) {
			primary.pushSpacedImages("v1", "v2", "v3")
			source := removeImageTimes(t, options, primary.createBackup(options))
			records, err := readSegment(t.Context(), options.Store, source.Segments[0])
			require.NoError(t, err)
			var others []record
			for _, item := range records {
				if item.Tag != nil {
					item.Tag = new(*item.Tag)
					item.Tag.Repository = "other"
					others = append(others, item)
				}
			}
			summary := &Summary{Started: source.Started, Finished: source.Finished}
			writer := segmentWriter{store: options.Store, summary: summary}
			for _, segment := range [][]record{others, records} {
				require.NoError(t, writer.addRecords(t.Context(), segment))
				require.NoError(t, writer.flushSegment(t.Context()))
			}
			unfiltered := options
			unfiltered.Prefix = ""
			_, err = Restore(t.Context(), standby.remote, summary, unfiltered, RestoreMode{})
			require.ErrorContains(t, err, "left out 3 items") // "other" has no blobs

			standby.deleteResources("/v2/team/app/manifests/v3")
			if hash := summary.Segments[0].SHA256; isDamaged {
				require.NoError(t, os.Remove(filepath.Join(options.Store.(directoryStore).root, "content", hash[:2], hash)))
			}
			_, err = Restore(t.Context(), standby.remote, summary, options, RestoreMode{})
			require.Equal(t, isDamaged, err != nil, err)
			require.Contains(t, standby.listKeptTags("1"), "v3")
		})
	}
}
