//go:build linux

package server

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"encoding/xml"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/background/fsck"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// A fixture is a ZIP file with the data directories of a cluster after a power cut. Released
// fixtures never change, and so neither may the values in this file.

var fixtureName = flag.String("write-fixture", "", "first write testdata/`NAME`.zip with the current version")

const (
	fixtureNodeCount = 8 // enough for erasure coding
	manifestType     = "application/vnd.oci.image.manifest.v1+json"
	copyCount        = 5
)

var (
	largeContent = strings.Repeat("a blob with its own file and several blocks\n", 60_000)

	rootToken   = auth.Token{ID: "DVFIXTUREROOTAAAAAAA", Secret: "not-a-secret", Grants: auth.AllGrants}
	scopedToken = auth.Token{
		ID: "DVFIXTURESCOPEDAAAAA", Secret: "not-a-secret", Grants: auth.Read, Prefixes: []core.Path{"files/"},
	}
	revokedToken = auth.Token{ID: "DVFIXTUREREVOKEDAAAA", Secret: "not-a-secret", Grants: auth.Read}
)

func formatManifest(config string) string {
	return fmt.Sprintf(`{"schemaVersion":2,"mediaType":%q,"config":{"mediaType":"text/plain","digest":"sha256:%s","size":%d},"layers":[]}`,
		manifestType, hashContent(config), len(config))
}

func TestDataDirectoriesOfAllVersionsOpen(t *testing.T) {
	current := filepath.Join(t.TempDir(), "current.zip")
	if *fixtureName != "" {
		current = filepath.Join("testdata", *fixtureName+".zip")
	}
	synctest.Test(t, func(t *testing.T) { writeFixture(t, current) })
	recorded, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, recorded)
	for _, path := range append(recorded, current) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			directory := extractFixture(t, path)
			isFormat1 := strings.Contains(t.Name(), "format-1")
			synctest.Test(t, func(t *testing.T) { verifyFixture(t, directory, loadDisks(t, directory), isFormat1) })
		})
	}
}

func populateCluster(c caller) {
	c.requireSuccess("PUT /v1/files/files/small", "small", "Content-Type", "text/plain", "X-Amz-Meta-Build", "7")
	c.requireSuccess("PUT /v1/files/files/empty", "")
	c.requireSuccess("PUT /v1/files/files/deleted", "deleted")
	for index := range copyCount {
		c.requireSuccess(fmt.Sprint("PUT /v1/files/files/large-", index), largeContent)
	}
	c.requireSuccess("PUT /v1/retention?prefix=files/&max_age=30d", "")
	c.requireSuccess("PUT /empty-bucket", "")
	c.requireSuccess("PUT /bucket/object", "object")
	upload := decodeUpload(c.t, c.requireSuccess("POST /bucket/multipart?uploads", ""))
	c.requireSuccess("PUT /bucket/multipart?partNumber=1&uploadId="+upload.ID, "part")
	c.requireSuccess("POST /v2/image/blobs/uploads/?digest=sha256:"+hashContent("config"), "config")
	c.requireSuccess("PUT /v2/image/manifests/latest", formatManifest("config"), "Content-Type", manifestType)
	// The above become confirmed. The rest leave a pending blob and outbox rows.
	time.Sleep(time.Minute)
	c.requireSuccess("PUT /v1/files/files/pending", "pending")
	c.requireSuccess("DELETE /v1/files/files/deleted", "")
}

func verifyFixture(t *testing.T, directory string, disks []*vfs.MemFS, isFormat1 bool) {
	cluster := startFixture(t, disks)
	c := newCaller(t, cluster.Nodes[1], rootToken, slog.DiscardHandler)
	target := "/bucket/multipart?uploadId=" + decodeUpload(t, c.requireSuccess("GET /bucket?uploads", "")).ListedID
	etag := decodeUpload(t, c.requireSuccess("GET "+target, "")).PartETag
	c.requireSuccess("POST "+target, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+etag+
		"</ETag></Part></CompleteMultipartUpload>")
	require.Contains(t, c.requireSuccess("PUT /v1/files/files/new", "small"), `"deduplicated":true`)
	converged := waitUntilConverged(t, cluster)
	require.Positive(t, converged.RefCount)
	verifyOutcomes(c, directory)
	// The rest applies the rules of the newest version to the rows of the fixture's.
	require.Contains(t, c.requireSuccess("POST "+schema.FinalizationRoute, ""),
		fmt.Sprint(`"active_version":`, core.MaxVersion))
	waitUntilConverged(t, cluster)
	for target, expected := range map[string]string{
		"/v1/files/files/small": "small", "/v1/files/files/empty": "", "/v1/files/files/large-4": largeContent,
		"/v1/files/files/pending": "pending",
		"/bucket/object":          "object", "/bucket/multipart": "part",
		"/v2/image/manifests/latest":                      formatManifest("config"),
		"/v2/image/blobs/sha256:" + hashContent("config"): "config",
	} {
		require.Equal(t, hashContent(expected), hashContent(c.requireSuccess("GET "+target, "")), target)
	}
	for target, expected := range map[string]string{
		"/": "<Name>empty-bucket</Name>", "/v2/image/tags/list": `["latest"]`, "/v1/retention": `"30d"`,
		"/v1/shared": fmt.Sprint(`"ref_count":`, copyCount),
	} {
		require.Contains(t, c.requireSuccess("GET "+target, ""), expected)
	}
	require.Equal(t, isFormat1, strings.Contains(c.requireSuccess("GET /v1/retention", ""), `"files_only":true`),
		"a rule of format 1 must not start to delete images")
	var usage schema.Usage
	require.NoError(t, json.Unmarshal([]byte(c.requireSuccess("GET /v1/usage", "")), &usage))
	require.Equal(t, converged.LogicalBytes, usage.LogicalBytes)
	header := c.useToken(scopedToken).sendRequest("HEAD /v1/files/files/small", "").Header()
	require.Equal(t, []string{"text/plain", "7"}, []string{header.Get("Content-Type"), header.Get("X-Amz-Meta-Build")})
	require.Equal(t, http.StatusNotFound, c.sendRequest("GET /v1/files/files/deleted", "").Code)
	require.Equal(t, http.StatusForbidden, c.useToken(scopedToken).sendRequest("GET /v1/files/bucket/object", "").Code)
	require.Equal(t, http.StatusUnauthorized,
		c.useToken(revokedToken).sendRequest("GET /v1/files/files/small", "").Code)

	if !isFormat1 {
		verifyFormat2(c)
	}
	deleteAllLinks(t, cluster.Nodes[0].Volume)
	emptied := waitUntilConverged(t, cluster)
	emptied.Problems = nil
	require.Equal(t, &fsck.Report{Converged: true}, emptied, "deleting every link must free every ref, entry and blob")
}

// waitUntilConverged returns the first fsck report without problems, which include pending refs.
func waitUntilConverged(t *testing.T, cluster *nodetest.Cluster) (report *fsck.Report) {
	cluster.WaitUntil(func() (err error) {
		time.Sleep(10 * time.Second)
		if report, err = cluster.Nodes[0].Fsck.Run(t.Context(), true); err != nil || !report.Converged {
			return errors.Join(err, fmt.Errorf("fsck report: %+v", report))
		}
		return nil
	})
	return report
}

// deleteAllLinks deletes the hidden links of the front ends too.
func deleteAllLinks(t *testing.T, files *volume.Volume) {
	for _, prefix := range []core.Path{"", core.HiddenPrefix} {
		listing, err := files.List(t.Context(), core.ListRequest{Prefix: prefix})
		require.NoError(t, err)
		require.Empty(t, listing.Next)
		for _, file := range listing.Files {
			require.NoError(t, files.Delete(t.Context(), volume.DeleteRequest{Path: file.Path}))
		}
	}
}

// multipartUpload has one field of each S3 response that describes an upload.
type multipartUpload struct {
	ID       string `xml:"UploadId"`
	ListedID string `xml:"Upload>UploadId"`
	PartETag string `xml:"Part>ETag"`
}

func decodeUpload(t *testing.T, body string) (upload multipartUpload) {
	require.NoError(t, xml.Unmarshal([]byte(body), &upload))
	return upload
}

func writeFixture(t *testing.T, path string) {
	cluster := nodetest.Start(t, fixtureNodeCount, delaySyncs)
	for _, token := range []auth.Token{rootToken, scopedToken, revokedToken} {
		require.NoError(t, cluster.Nodes[0].Control.CreateToken(t.Context(), token))
	}
	require.NoError(t, cluster.Nodes[0].Control.RevokeToken(t.Context(), revokedToken.ID))
	client := newCaller(t, cluster.Nodes[0], rootToken, slog.DiscardHandler)
	populateFormat2(client)
	populateCluster(client)
	requireCodedContent(client)
	disks, outcomes := crashUnderLoad(cluster, client)
	directory := t.TempDir()
	for index, disk := range disks {
		_, err := vfs.Clone(disk, vfs.Default, "/data", fmt.Sprint(directory, "/node-", index))
		require.NoError(t, err)
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, outcomesFile), outcomes, 0o644))
	var buffer bytes.Buffer
	archive := zip.NewWriter(&buffer)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close()))
	require.NoError(t, os.WriteFile(path, buffer.Bytes(), 0o644))
}

func extractFixture(t *testing.T, path string) string {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	return directory
}

func loadDisks(t *testing.T, directory string) (disks []*vfs.MemFS) {
	nodeDirectories, err := filepath.Glob(directory + "/node-*")
	require.NoError(t, err)
	for index := range nodeDirectories {
		disk := vfs.NewCrashableMem()
		_, err := vfs.Clone(vfs.Default, disk, fmt.Sprint(directory, "/node-", index), "/data")
		require.NoError(t, err)
		disks = append(disks, cloneDisk(disk))
	}
	return disks
}

// cloneDisk returns a copy of disk in which all its writes are durable.
func cloneDisk(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

func startFixture(t *testing.T, disks []*vfs.MemFS) *nodetest.Cluster {
	time.Sleep(10 * time.Minute) // every bubble starts at the same time, so nothing in a fixture expires
	cluster := nodetest.StartEmpty(t, len(disks))
	for index := range disks {
		cluster.StopNode(index)
	}
	for index := range disks {
		cluster.Disks[index] = disks[index]
		require.NoError(t, cluster.StartNode(index))
	}
	cluster.WaitUntilReady()
	return cluster
}
