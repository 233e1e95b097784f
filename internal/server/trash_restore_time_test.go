//go:build linux

package server

import (
	"encoding/json"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

// restoreEarlierVersion overwrites a file, sends requestLines, and restores the first version. It returns an error
// unless the restored version's Last-Modified is later than that of the second.
func restoreEarlierVersion(t *testing.T, requestLines ...string) (violation error) {
	runPolicyTest(t, func(t *testing.T, f policyFixture) {
		readModified := func() time.Time {
			response := f.team.sendRequest("GET /v1/files/team/a", "")
			modified, err := http.ParseTime(response.Header().Get("Last-Modified"))
			require.NoError(t, err)
			return modified
		}
		f.root.requireSuccess("PUT /v1/protections?prefix=team/&trash_age=1h", "")
		for _, version := range []string{"first", "second"} {
			f.team.requireSuccess("PUT /v1/files/team/a", version)
			time.Sleep(2 * time.Second)
		}
		cachedTime := readModified()
		var list schema.TrashList
		require.NoError(t, json.Unmarshal([]byte(f.team.requireSuccess("GET /v1/trash?prefix=team/", "")), &list))
		for _, line := range requestLines {
			f.root.requireSuccess(line, "")
		}
		f.team.requireSuccess("POST /v1/trash/restore?path=team/a&version="+list.Entries[0].Version, "")
		if !readModified().After(cachedTime) {
			violation = errors.New("the restored version's Last-Modified is not later than the deleted version's")
		}
	})
	return violation
}

func TestRestoredVersionIsNewerThanALaterTrashedOne(t *testing.T) {
	require.NoError(t, restoreEarlierVersion(t, "DELETE /v1/files/team/a"))
}

func TestRestoredVersionIsNewerThanOneDeletedWithoutATrash(t *testing.T) {
	require.NoError(t, restoreEarlierVersion(t, "DELETE /v1/protections?prefix=team/", "DELETE /v1/files/team/a"))
}
