//go:build linux

package server

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"regexp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// policyFixture has an administrator, and on another node a team that owns the prefix "team/".
type policyFixture struct {
	*nodetest.Cluster
	root, team caller
	logPath    string
}

func runPolicyTest(t *testing.T, test func(*testing.T, policyFixture)) {
	synctest.Test(t, func(t *testing.T) {
		logFile, err := os.Create(t.TempDir() + "/log")
		require.NoError(t, err)
		defer logFile.Close()
		cluster := nodetest.Start(t, 3, func(config *node.Config) {
			config.Logger = slog.New(slog.NewTextHandler(logFile, nil))
			config.EpochInterval, config.Maintenance.AuditInterval = time.Second, 10*time.Second
		})
		token := cluster.CreateToken(auth.Read|auth.Write|auth.Delete, "team/")
		test(t, policyFixture{
			Cluster: cluster, logPath: logFile.Name(),
			root: newCaller(t, cluster.Nodes[0], cluster.RootToken, slog.DiscardHandler),
			team: newCaller(t, cluster.Nodes[2], token, slog.DiscardHandler),
		})
	})
}

// expireTemporaryFiles does what a day would, so that no lease keeps a layer.
func (f policyFixture) expireTemporaryFiles(t *testing.T) {
	listing, err := f.Nodes[0].Volume.List(t.Context(), core.ListRequest{Prefix: core.HiddenPrefix})
	require.NoError(t, err)
	for _, file := range listing.Files {
		if file.IsTemporary {
			require.NoError(t, f.Nodes[0].Volume.Delete(t.Context(), volume.DeleteRequest{Path: file.Path}))
		}
	}
}

func (c caller) requireRefusal(status int, code, line, body string, headers ...string) {
	c.t.Helper()
	response := c.sendRequest(line, body, headers...)
	require.Equal(c.t, status, response.Code, "%s: %s", line, response.Body)
	require.Contains(c.t, response.Body.String(), code)
}

func (c caller) pushConfig(config string) {
	c.requireSuccess("POST /v2/team/app/blobs/uploads/?digest=sha256:"+hashContent(config), config)
}

// pushImage returns the digest of the manifest.
func (c caller) pushImage(tag, config string) string {
	c.pushConfig(config)
	c.requireSuccess("PUT /v2/team/app/manifests/"+tag, formatManifest(config))
	return "sha256:" + hashContent(formatManifest(config))
}

// uploadPart returns the target of a new multipart upload, and the body that completes it.
func (c caller) uploadPart(object, content string) (target, completion string) {
	target = object + "?uploadId=" + decodeUpload(c.t, c.requireSuccess("POST "+object+"?uploads", "")).ID
	etag := c.sendRequest("PUT "+target+"&partNumber=1", content).Header().Get("ETag")
	return target, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag +
		"</ETag></Part></CompleteMultipartUpload>"
}

func (c caller) listTrash() (entries []schema.TrashEntry) {
	var list schema.TrashList
	require.NoError(c.t, json.Unmarshal([]byte(c.requireSuccess("GET /v1/trash?prefix=team/", "")), &list))
	return list.Entries
}

func TestImmutablePrefixOnAllFrontEnds(t *testing.T) {
	runPolicyTest(t, func(t *testing.T, f policyFixture) {
		f.root.requireSuccess("PUT /v1/protections?prefix=team/&immutable=true", "")
		f.root.requireSuccess("PUT /v1/protections?prefix=team/&trash_age=1h", "")
		f.root.requireSuccess("PUT /v1/retention?prefix=team/&max_age=20s", "")
		for target, code := range map[string]string{"/v1/files/team/a": "immutable", "/team/b": "ObjectImmutable"} {
			f.team.requireSuccess("PUT "+target, "1")
			f.team.requireSuccess("PUT "+target, "1", "Content-Type", "application/octet-stream")
			f.team.requireSuccess("PUT "+target, "1", "X-Amz-Checksum-Crc32", "g9zvtw==")
			f.team.requireRefusal(http.StatusConflict, "x-amz-meta-build", "PUT "+target, "1", "X-Amz-Meta-Build", "2")
			f.team.requireRefusal(http.StatusConflict, "content-type", "PUT "+target, "1", "Content-Type", "text/plain")
			f.team.requireRefusal(http.StatusConflict, code, "PUT "+target, "")
			f.root.requireRefusal(http.StatusConflict, code, "DELETE "+target, "")
			require.Empty(t, f.team.sendRequest("HEAD "+target, "").Header().Get("X-Amz-Meta-Build"))
		}
		upload, completion := f.team.uploadPart("/team/b", "2")
		f.team.requireRefusal(http.StatusConflict, "ObjectImmutable", "POST "+upload, completion)
		f.team.requireSuccess("DELETE "+upload, "")

		digest := f.team.pushImage("v1", "first")
		f.team.pushImage("v1", "first")
		f.team.pushImage("v2", "second")
		f.team.requireRefusal(http.StatusConflict, "DENIED", "PUT /v2/team/app/manifests/v1", formatManifest("second"))
		f.team.requireRefusal(http.StatusConflict, "DENIED", "DELETE /v2/team/app/manifests/v1", "")
		f.team.requireRefusal(http.StatusConflict, "DENIED", "DELETE /v2/team/app/manifests/"+digest, "")

		time.Sleep(time.Minute)
		require.Equal(t, "1", f.team.requireSuccess("GET /team/a", ""))
		require.Equal(t, formatManifest("first"), f.team.requireSuccess("GET /v2/team/app/manifests/v1", ""))
		require.Empty(t, f.team.listTrash())
		f.root.requireSuccess("DELETE /v1/protections?prefix=team/", "")
		f.team.requireSuccess("PUT /team/a", "2")
		f.root.requireRefusal(http.StatusNotFound, "not_found", "DELETE /v1/protections?prefix=team/", "")
	})
}

func TestQuotaOnAllFrontEnds(t *testing.T) {
	runPolicyTest(t, func(t *testing.T, f policyFixture) {
		digest := f.team.pushImage("v1", "first")
		f.team.pushConfig("second")
		f.team.requireSuccess("PUT /team/logs/a", "123")
		upload, completion := f.team.uploadPart("/team/b", "1")
		imageBytes := len(formatManifest("first")) + len("first")
		f.root.requireSuccess(fmt.Sprint("PUT /v1/quotas?prefix=team/&quota_bytes=", imageBytes+3), "")
		time.Sleep(time.Second)

		const status = http.StatusInsufficientStorage
		f.team.requireRefusal(status, "quota_exceeded", "PUT /v1/files/team/b", "1")
		f.team.requireRefusal(status, "quota_exceeded", "PUT /v1/files/team/b", "", "X-Copy-Source", "team/logs/a")
		f.team.requireRefusal(status, "QuotaExceeded", "PUT /team/logs/a", "1234")
		f.team.requireRefusal(status, "QuotaExceeded", "POST "+upload, completion)
		f.team.requireRefusal(status, "DENIED", "PUT /v2/team/app/manifests/v2", formatManifest("second"))
		f.team.requireSuccess("PUT /v2/team/app/manifests/stable", formatManifest("first"))

		inherited := fmt.Sprintf(`[{"prefix": "team/", "logical_bytes": %d, "quota_bytes": %[1]d}]`, imageBytes+3)
		require.JSONEq(t, fmt.Sprintf(`{"prefix": "team/", "file_count": 1, "logical_bytes": %d, "quota_bytes": %[1]d,
			"upload_bytes": 7, "children": [
			{"prefix": "team/app/", "file_count": 0, "logical_bytes": %d, "inherited_quotas": %s},
			{"prefix": "team/logs/", "file_count": 1, "logical_bytes": 3, "inherited_quotas": %[3]s}]}`,
			imageBytes+3, imageBytes, inherited),
			f.team.requireSuccess("GET /v1/usage?prefix=team/", ""))
		require.Contains(t, f.team.requireSuccess("GET /v1/usage/metrics?prefix=team/", ""),
			`dedupvol_prefix_logical_bytes{prefix="team/logs/"} 3`)
		f.root.requireSuccess("PUT /v1/quotas?prefix=team/logs/&quota_bytes=999", "")
		metrics := f.root.requireSuccess("GET /v1/usage/metrics", "")
		require.Contains(t, metrics, fmt.Sprint(`dedupvol_prefix_quota_bytes{prefix="team/"} `, imageBytes+3))
		require.Contains(t, metrics, `dedupvol_prefix_quota_bytes{prefix="team/logs/"} 999`)
		for _, member := range f.Nodes {
			anonymous := newCaller(t, member, auth.Token{}, slog.DiscardHandler)
			require.NotContains(t, anonymous.requireSuccess("GET /-/metrics", ""), "team/")
		}

		f.team.requireSuccess("DELETE /v2/team/app/manifests/"+digest, "")
		f.team.requireSuccess("POST "+upload, completion)
	})
}

func TestTrashKeepsFilesAndImagesUntilItsAge(t *testing.T) {
	runPolicyTest(t, func(t *testing.T, f policyFixture) {
		f.root.requireSuccess("PUT /v1/protections?prefix=team/&trash_age=90s", "")
		for _, content := range []string{"oldest", "older", "older", ""} {
			f.team.requireSuccess("PUT /team/a", content, "Content-Type", "text/plain")
			time.Sleep(time.Millisecond)
		}
		digest := f.team.pushImage("child", "config")
		index := fmt.Sprintf(`{"schemaVersion": 2, "mediaType": "application/vnd.oci.image.index.v1+json", "manifests": [
			{"mediaType": "application/vnd.oci.image.manifest.v1+json", "digest": %q, "size": %d}]}`,
			digest, len(formatManifest("config")))
		f.team.requireSuccess("PUT /v2/team/app/manifests/v1", index)
		f.team.requireSuccess("DELETE /v2/team/app/manifests/sha256:"+hashContent(index), "")
		f.team.requireSuccess("DELETE /v2/team/app/manifests/"+digest, "")
		f.expireTemporaryFiles(t)
		time.Sleep(time.Minute) // for audits and reclamation

		entries := f.team.listTrash()
		require.Len(t, entries, 6, "two versions of the file, two manifests and two tags")
		f.team.requireRefusal(http.StatusPreconditionFailed,
			"exists", "POST /v1/trash/restore?path=team/a&if_absent=true", "")
		f.team.requireSuccess("POST /v1/trash/restore?path=team/a", "")
		restored := f.team.sendRequest("GET /team/a", "")
		require.Equal(t, []string{"older", "text/plain"}, []string{
			restored.Body.String(), restored.Header().Get("Content-Type"),
		})
		for _, entry := range entries {
			if entry.SHA256 == hashContent("oldest") {
				f.team.requireSuccess("POST /v1/trash/restore?path=team/a&version="+entry.Version, "")
			}
		}
		require.Equal(t, "oldest", f.team.requireSuccess("GET /team/a", ""))
		f.team.requireSuccess("POST /v1/trash/restore?path=team/app:v1", "")
		require.JSONEq(t, `{"purged_count": 2}`, f.root.requireSuccess("DELETE /v1/trash?prefix=team/a&exact=true", ""))
		require.Len(t, f.team.listTrash(), 1, "the child's tag")

		f.expireTemporaryFiles(t)
		time.Sleep(35 * time.Second)
		require.Empty(t, f.team.listTrash())
		require.EqualValues(t, 4, waitUntilConverged(t, f.Cluster).RefCount, "the file, two manifests and the config")
		require.Equal(t, index, f.team.requireSuccess("GET /v2/team/app/manifests/v1", ""))
		require.Equal(t, "config", f.team.requireSuccess("GET /v2/team/app/blobs/sha256:"+hashContent("config"), ""))
	})
}

func TestPolicyRoutesRefuseOtherPrefixesAndBadParameters(t *testing.T) {
	runPolicyTest(t, func(t *testing.T, f policyFixture) {
		f.root.requireSuccess("PUT /v1/protections?prefix=&trash_age=1h", "")
		f.root.requireSuccess("PUT /other/a", "1")
		f.root.requireSuccess("DELETE /other/a", "")
		for _, line := range []string{
			"GET /v1/usage", "GET /v1/usage/metrics?prefix=team", "GET /v1/trash?prefix=other/",
			"POST /v1/trash/restore?path=other/a", "POST /v1/trash/restore?path=other:v1",
			"DELETE /v1/trash?prefix=team/",
			"PUT /v1/quotas?prefix=team/&quota_bytes=1", "DELETE /v1/protections?prefix=",
		} {
			f.team.requireRefusal(http.StatusForbidden, "forbidden", line, "")
		}
		const cursorBeforeOther = "AAAAAAAAAAAAAAAAAAAAAG8"
		require.JSONEq(t, `{"entries": []}`,
			f.team.requireSuccess("GET /v1/trash?prefix=team/&after="+cursorBeforeOther, ""))
		for line, message := range map[string]string{
			"PUT /v1/quotas?prefix=a&quota_bytes=0":              "quota_bytes",
			"PUT /v1/quotas?quota_bytes=1":                       "prefix is missing",
			"PUT /v1/protections?prefix=a":                       "both missing",
			"PUT /v1/protections?prefix=a&trash_age=soon":        "trash_age",
			"PUT /v1/retention?prefix=a&max_age=1d&keep_last=-1": "keep_last",
			"GET /v1/trash?after=!":                              "after",
			"POST /v1/trash/restore?path=a&version=1":            "version",
			"DELETE /v1/trash":                                   "prefix is missing",
		} {
			f.root.requireRefusal(http.StatusBadRequest, message, line, "")
		}
	})
}

func TestLogNamesTheTokenOfEachDeleteAndOverwrite(t *testing.T) {
	runPolicyTest(t, func(t *testing.T, f policyFixture) {
		for _, line := range []string{
			"PUT /v1/files/team/a%0Ab", "DELETE /v1/files/team/a%0Ab", "PUT /team/c", "PUT /team/c",
		} {
			f.team.requireSuccess(line, "")
		}
		f.team.requireSuccess("POST /v1/batch",
			`{"op": "delete", "path": "team/c"}`+"\n"+`{"op": "delete", "path": "team/d"}`+"\n")
		digest := f.team.pushImage("v1", "first")
		f.team.pushImage("v1", "first")
		f.team.pushImage("v1", "second")
		f.team.requireSuccess("DELETE /v2/team/app/manifests/"+digest, "")

		logged, err := os.ReadFile(f.logPath)
		require.NoError(t, err)
		var changes []string
		for _, match := range regexp.MustCompile(`msg=(.*) token=(.*)`).FindAllStringSubmatch(string(logged), -1) {
			require.Equal(t, f.team.token.ID, match[2])
			changes = append(changes, match[1])
		}
		require.Equal(t, []string{
			`delete path="team/a\nb"`, "overwrite path=team/c", "delete path=team/c",
			"overwrite path=team/app:v1", "delete path=team/app@" + digest,
		}, changes)
	})
}
