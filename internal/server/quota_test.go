//go:build linux

package server

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const statusOverQuota = http.StatusInsufficientStorage

// requireUsageField checks one field of the usage of "team/". An absent field is zero.
func (c caller) requireUsageField(field string, expected int) {
	c.t.Helper()
	var usage map[string]any
	require.NoError(c.t, json.Unmarshal([]byte(c.requireSuccess("GET /v1/usage?prefix=team/", "")), &usage))
	actual, _ := usage[field].(float64)
	require.EqualValues(c.t, expected, actual, field)
}

func (c caller) startBlobUpload() (location string) {
	return c.sendRequest("POST /v2/team/app/blobs/uploads/", "").Header().Get("Location")
}

func (f policyFixture) setQuota(byteCount int) {
	f.root.requireSuccess(fmt.Sprint("PUT /v1/quotas?prefix=team/&quota_bytes=", byteCount), "")
	time.Sleep(time.Second)
}

func TestUsageListsInheritedQuotas(t *testing.T) {
	runPolicyTest(t, func(t *testing.T, f policyFixture) {
		f.root.requireSuccess("PUT /v1/quotas?prefix=team&quota_bytes=100", "")
		f.root.requireSuccess("PUT /v1/quotas?prefix=team/a/&quota_bytes=10", "")
		time.Sleep(time.Second)
		f.root.requireSuccess("PUT /v1/files/team/a/file", "123")
		f.root.requireSuccess("PUT /v1/files/teammate/file", "12345")
		requireReport := func(reader caller, inherited string) {
			t.Helper()
			const format = `{"prefix": "team/", "file_count": 1, "logical_bytes": 3, "inherited_quotas": [%s], "children": [
				{"prefix": "team/a/", "file_count": 1, "logical_bytes": 3, "quota_bytes": 10, "inherited_quotas": [%[1]s]}]}`
			require.JSONEq(t, fmt.Sprintf(format, inherited), reader.requireSuccess("GET /v1/usage?prefix=team/", ""))
		}
		requireReport(f.root, `{"prefix": "team", "quota_bytes": 100, "logical_bytes": 8}`)
		requireReport(f.team, `{"prefix": "team", "quota_bytes": 100}`) // The token cannot read "teammate/".
	})
}

func TestRefusalHidesTheUsageOfAnInheritedQuota(t *testing.T) {
	runPolicyTest(t, func(t *testing.T, f policyFixture) {
		f.root.requireSuccess("PUT /v1/quotas?prefix=team&quota_bytes=10", "")
		time.Sleep(time.Second)
		f.root.requireSuccess("PUT /v1/files/teammate/file", "1234567")
		time.Sleep(5 * time.Second)
		f.root.requireRefusal(statusOverQuota, "holds 7 ", "PUT /v1/files/team/file", "12345")
		f.team.requireSuccess("PUT /v1/files/team/source", "12")
		for _, response := range []*httptest.ResponseRecorder{
			f.team.sendRequest("PUT /v1/files/team/file", "12345"),
			f.team.sendRequest("PUT /v1/files/team/file", "", "X-Copy-Source", "team/source"),
		} {
			require.Equal(t, statusOverQuota, response.Code)
			require.NotContains(t, response.Body.String(), " holds ")
		}
	})
}

func TestQuotaBoundsParts(t *testing.T) {
	runPolicyTest(t, func(_ *testing.T, f policyFixture) {
		f.setQuota(100)
		first, completion := f.team.uploadPart("/team/a", strings.Repeat("a", 60))
		f.team.requireSuccess("PUT "+first+"&partNumber=1", strings.Repeat("a", 60)) // a retry replaces the part
		second, _ := f.team.uploadPart("/team/b", strings.Repeat("b", 40))
		f.team.requireRefusal(statusOverQuota, "100 in unfinished uploads", "PUT "+second+"&partNumber=2", "b")
		f.team.requireUsageField("upload_bytes", 100)
		f.root.uploadPart("/other/a", strings.Repeat("a", 200))

		f.team.requireSuccess("POST "+first, completion)
		f.team.requireSuccess("DELETE "+second, "")
		f.team.requireUsageField("upload_bytes", 0)

		overwrite, completion := f.team.uploadPart("/team/a", strings.Repeat("c", 100))
		f.team.requireRefusal(statusOverQuota, "QuotaExceeded", "PUT "+overwrite+"&partNumber=2", "c")
		f.team.requireSuccess("POST "+overwrite, completion)
		f.team.requireUsageField("logical_bytes", 100)
	})
}

func TestQuotaBoundsLayersAndChunks(t *testing.T) {
	runPolicyTest(t, func(t *testing.T, f policyFixture) {
		whole, chunked, excess := strings.Repeat("a", 1000), strings.Repeat("b", 1000), strings.Repeat("c", 1000)
		f.setQuota(2900)
		f.team.pushConfig(whole)
		upload := f.team.startBlobUpload()
		f.team.requireSuccess("PATCH "+upload, chunked[:500])
		f.team.requireSuccess("PATCH "+upload, chunked[500:])
		requireExcessRefused := func() {
			t.Helper()
			f.team.requireRefusal(statusOverQuota, "DENIED", "PATCH "+f.team.startBlobUpload(), excess)
			line := "POST /v2/team/other/blobs/uploads/?digest=sha256:" + hashContent(excess)
			f.team.requireRefusal(statusOverQuota, "DENIED", line, excess)
		}
		requireExcessRefused()
		f.team.requireSuccess("PUT "+upload+"?digest=sha256:"+hashContent(chunked), "")
		time.Sleep(time.Second)
		f.root.requireSuccess("PUT /v1/retention?prefix=team/&max_age=1h", "") // makes each HEAD renew the lease
		time.Sleep(time.Second)
		f.team.requireSuccess("HEAD /v2/team/app/blobs/sha256:"+hashContent(whole), "")
		f.team.requireUsageField("upload_bytes", 2000)
		requireExcessRefused()

		f.team.requireSuccess("PUT /v2/team/app/manifests/v1", formatManifest(whole))
		f.team.requireSuccess("PUT /v2/team/app/manifests/v2", formatManifest(chunked))
		f.team.requireUsageField("upload_bytes", 0)
		requireExcessRefused()
		f.team.requireSuccess("DELETE /v2/team/app/manifests/sha256:"+hashContent(formatManifest(whole)), "")
		f.team.pushImage("v3", excess)
	})
}

func TestUsageHasTheTrash(t *testing.T) {
	runPolicyTest(t, func(t *testing.T, f policyFixture) {
		f.root.requireSuccess("PUT /v1/protections?prefix=team/&trash_age=1m", "")
		for _, content := range []string{"1", "22", "333"} {
			f.team.requireSuccess("PUT /team/logs/a", content)
		}
		f.team.requireSuccess("DELETE /v2/team/app/manifests/"+f.team.pushImage("v1", "config"), "")
		imageBytes := len(formatManifest("config")) + len("config")
		f.team.requireUsageField("trash_bytes", 3+imageBytes)
		f.team.requireUsageField("logical_bytes", 3)
		metrics := f.team.requireSuccess("GET /v1/usage/metrics?prefix=team/", "")
		require.Contains(t, metrics, `dedupvol_prefix_trash_bytes{prefix="team/logs/"} 3`)
		require.Contains(t, metrics, fmt.Sprint(`dedupvol_prefix_trash_bytes{prefix="team/app/"} `, imageBytes))
		time.Sleep(2 * time.Minute)
		f.team.requireUsageField("trash_bytes", 0)
	})
}
