//go:build linux

package server

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestoreTrashesWhatItOverwritesWithoutAPolicy(t *testing.T) {
	runPolicyTest(t, func(t *testing.T, f policyFixture) {
		f.root.requireSuccess("PUT /v1/protections?prefix=team/&trash_age=1h", "")
		for _, version := range []string{"previous", "current"} {
			f.team.requireSuccess("PUT /v1/files/team/a", version)
			f.team.pushImage("latest", version)
		}
		manifest := f.team.requireSuccess("GET /v2/team/app/manifests/latest", "")
		f.root.requireSuccess("DELETE /v1/protections?prefix=team/", "")
		for range 2 {
			f.team.requireSuccess("POST /v1/trash/restore?path=team/a", "")
			f.team.requireSuccess("POST /v1/trash/restore?path=team/app:latest", "")
		}
		require.Equal(t, "current", f.team.requireSuccess("GET /team/a", ""))
		require.Equal(t, manifest, f.team.requireSuccess("GET /v2/team/app/manifests/latest", ""))
	})
}

func TestRepeatedRestoreKeepsTheRestoredVersion(t *testing.T) {
	runPolicyTest(t, func(t *testing.T, f policyFixture) {
		f.root.requireSuccess("PUT /v1/protections?prefix=team/&trash_age=1h", "")
		for _, version := range []string{"1", "2"} {
			f.team.requireSuccess("PUT /v1/files/team/overwritten", version)
			f.team.requireSuccess("PUT /v1/files/team/deleted", version)
			f.team.pushImage("latest", version)
		}
		f.team.requireSuccess("DELETE /team/deleted", "")
		for _, path := range []string{"team/overwritten", "team/deleted", "team/app:latest"} {
			line := "POST /v1/trash/restore?unless_restored=true&path=" + path
			f.team.requireSuccess(line, "")
			require.Equal(t, http.StatusPreconditionFailed, f.team.sendRequest(line, "").Code, path)
		}
		require.Equal(t, "1", f.team.requireSuccess("GET /team/overwritten", ""))
		require.Equal(t, "2", f.team.requireSuccess("GET /team/deleted", ""))
	})
}

func TestRestoredDirectoryDisplacesNoNewerOne(t *testing.T) {
	runPolicyTest(t, func(_ *testing.T, f policyFixture) {
		f.root.requireSuccess("PUT /v1/protections?prefix=team/&trash_age=1h", "")
		f.team.requireSuccess("PUT /v1/files/team/1/app", "old")
		time.Sleep(time.Second)
		f.team.requireSuccess("PUT /v1/files/team/2/app", "new")
		f.root.requireSuccess("PUT /v1/retention?prefix=team/&max_age=15s&keep_last=1", "")
		time.Sleep(25 * time.Second)
		f.team.requireSuccess("POST /v1/trash/restore?path=team/1/app", "")
		time.Sleep(12 * time.Second)
		f.team.requireSuccess("GET /team/1/app", "")
		f.team.requireSuccess("GET /team/2/app", "")
	})
}
