//go:build linux

package server

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTrashRestoresVersionsInReverseOrderWhateverTheirTimes(t *testing.T) {
	runPolicyTest(t, func(t *testing.T, f policyFixture) {
		f.root.requireSuccess("PUT /v1/protections?prefix=team/&trash_age=1h", "")
		// The clock stands still, so all versions have one deletion time. Their modification times decrease.
		const versionCount = 6
		for version := range versionCount {
			modified := time.Now().Add(-time.Duration(version+1) * time.Hour).Format(time.RFC3339)
			f.root.requireSuccess("PUT /v1/files/team/a", fmt.Sprint(version), "X-Restore-Modified", modified)
		}
		f.team.requireSuccess("DELETE /team/a", "")
		for version := versionCount - 1; version >= 0; version-- {
			f.team.requireSuccess("POST /v1/trash/restore?path=team/a", "")
			require.Equal(t, fmt.Sprint(version), f.team.requireSuccess("GET /team/a", ""))
			f.team.requireSuccess("DELETE /team/a", "")
			f.team.requireSuccess("POST /v1/trash/restore?path=team/a", "")
			require.Equal(t, fmt.Sprint(version), f.team.requireSuccess("GET /team/a", ""))
			f.root.requireSuccess("DELETE /v1/protections?prefix=team/", "")
			f.team.requireSuccess("DELETE /team/a", "")
			f.root.requireSuccess("PUT /v1/protections?prefix=team/&trash_age=1h", "")
		}
		require.Empty(t, f.team.listTrash())
	})
}

func TestExactPurgeOfTagAndImage(t *testing.T) {
	runPolicyTest(t, func(t *testing.T, f policyFixture) {
		f.root.requireSuccess("PUT /v1/protections?prefix=team/&trash_age=1h", "")
		purged, other := f.team.pushImage("v1", "secret"), f.team.pushImage("v10", "other")
		f.team.pushImage("stable", "secret")
		f.team.requireSuccess("DELETE /v2/team/app/manifests/"+other, "")
		f.team.requireSuccess("DELETE /v2/team/app/manifests/stable", "")
		requirePurge := func(reference string, expectedCount int) {
			response := f.root.requireSuccess("DELETE /v1/trash?exact=true&prefix="+reference, "")
			require.JSONEq(t, fmt.Sprintf(`{"purged_count": %d}`, expectedCount), response, reference)
		}
		requirePurge("team/app@"+purged, 0) // the image is stored, so its trashed tag can be restored
		f.team.requireSuccess("DELETE /v2/team/app/manifests/"+purged, "")
		requirePurge("team/app:v1", 1)
		requirePurge("team/app@"+purged, 2)

		require.Len(t, f.team.listTrash(), 2, "the other image and its tag")
		f.expireTemporaryFiles(t)
		require.EqualValues(t, 2, waitUntilConverged(t, f.Cluster).RefCount, "the other image and its config")
		f.team.requireSuccess("POST /v1/trash/restore?path=team/app:v10", "")
	})
}
