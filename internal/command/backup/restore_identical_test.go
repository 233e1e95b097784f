package backup

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/opencontainers/go-digest"
	imagespec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/client"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

func TestRestoreRestartsTheAgesOfIdenticalItemsAndChangesNothingElse(t *testing.T) {
	for _, protection := range []string{"immutable=true", "trash_age=1d"} {
		for _, grants := range []auth.Grant{auth.Read | auth.Write, auth.Read | auth.Write | auth.Link} {
			runWithStandby(t, func(t *testing.T, cluster, _ testCluster, options Options) {
				for _, size := range []int{0, 1, maxSmallSize + 1} {
					_, err := cluster.remote.Put(t.Context(), fmt.Sprint("team/", size), strings.NewReader(strings.Repeat("x", size)),
						&client.WriteOptions{Headers: map[string]string{"cache-control": "no-store"}})
					require.NoError(t, err)
				}
				cluster.pushImage("v1", "v1")
				summary, expected := cluster.createBackup(options), cluster.readState()
				cluster.setPolicies("protections?prefix=team/&"+protection, "quotas?prefix=team/&quota_bytes=1")
				time.Sleep(time.Minute)
				cluster.connectInMemory(cluster.CreateToken(grants, "team/")).restoreSummary(summary, options, RestoreMode{})
				require.Empty(t, cluster.listTrash())

				cluster.deleteResources("/v1/protections?prefix=team/", "/v1/quotas?prefix=team/")
				cluster.setPolicies("retention?prefix=team/&max_age=30s")
				time.Sleep(25 * time.Second)
				require.Equal(t, expected.files, cluster.readState().files, protection)
				require.Equal(t, expected.tagsByDigest, cluster.readState().tagsByDigest, protection)
				time.Sleep(25 * time.Second)
				require.Empty(t, cluster.readState().files)
			})
		}
	}
}

func TestRepeatedRestoreSendsNoRequestForEachSmallFile(t *testing.T) {
	runWithStandby(t, func(t *testing.T, cluster, _ testCluster, options Options) {
		const fileCount, maxRequestCount = 300, 12
		var batch client.Batch
		for index := range fileCount {
			batch.PutBytes(fmt.Sprint("team/", index), fmt.Append(nil, index%100), nil)
		}
		_, err := cluster.remote.ApplyBatch(t.Context(), &batch)
		require.NoError(t, err)
		summary := cluster.createBackup(options)
		var requestCount atomic.Int64
		counted := cluster.withInterceptor(func(http.ResponseWriter, *http.Request) bool {
			requestCount.Add(1)
			return false
		})
		for _, token := range []auth.Token{cluster.RootToken, cluster.CreateToken(auth.Read|auth.Write, "team/")} {
			requestCount.Store(0)
			result, err := Restore(t.Context(), counted.connectInMemory(token).remote, summary, options, RestoreMode{})
			require.NoError(t, err)
			require.EqualValues(t, fileCount, result.FileCount)
			require.LessOrEqual(t, requestCount.Load(), int64(maxRequestCount))
		}
	})
}

func TestOverwritingRestoreKeepsTheTrashMarkOfAnIdenticalTag(t *testing.T) {
	for _, isBackupLater := range []bool{false, true} {
		runWithStandby(t, func(t *testing.T, primary, standby testCluster, options Options) {
			saveVersion := func(cluster testCluster, text string) {
				cluster.saveFile("team/file", text)
				cluster.pushSpacedImage(text, "stable")
			}
			standby.setPolicies("protections?prefix=team/&trash_age=1d")
			saveVersion(primary, "good")
			saveVersion(standby, "good")
			saveVersion(standby, "bad")
			names := []string{"team/app:stable", "team/file"}
			for _, name := range names {
				require.NoError(t, standby.repeatTrashRestore(name))
			}
			if time.Sleep(time.Second); isBackupLater {
				saveVersion(primary, "good")
			}
			expectedTrash := standby.listTrash()
			standby.restoreSummary(primary.createBackup(options), options, RestoreMode{Overwrites: true})
			assert.Equal(t, expectedTrash, standby.listTrash())
			for _, name := range names {
				assert.ErrorIs(t, standby.repeatTrashRestore(name), client.ErrPrecondition, name)
			}
		})
	}
}

func TestOverwritingRestoreMovesATagToAnotherDigestOfItsBytes(t *testing.T) {
	runWithStandby(t, func(t *testing.T, primary, standby testCluster, options Options) {
		data := []byte(`{"schemaVersion": 2, "manifests": []}`)
		pushIndex := func(cluster testCluster, algorithm digest.Algorithm) {
			require.NoError(t, cluster.remote.PutManifest(t.Context(), testRepository, client.Manifest{
				Digest: algorithm.FromBytes(data).String(), MediaType: imagespec.MediaTypeImageIndex, Data: data,
			}, "v1"))
		}
		pushIndex(primary, digest.SHA512)
		pushIndex(standby, digest.SHA256)
		standby.restoreSummary(primary.createBackup(options), options, RestoreMode{Overwrites: true})
		require.Equal(t, []string{"v1"}, standby.readState().tagsByDigest[digest.SHA512.FromBytes(data).String()])
	})
}
