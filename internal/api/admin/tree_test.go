package admin_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/treetest"
)

// saveTree saves two levels, with "leaked" in the member key.
func (f *fixture) saveTree(path core.Path, neighbor string) core.File {
	files := map[string]string{"a": "a", "b": "b", "c": "c", "key": "leaked", "neighbor": neighbor}
	saved, err := treetest.SaveFiles(f.t.Context(), f.Nodes[1].Trees, path, files)
	require.NoError(f.t, err)
	return saved
}

func (f *fixture) findMatches(fingerprint core.Fingerprint) (matches []string) {
	for _, match := range fetchJSON[schema.MatchList](f, "GET /v1/find?sha256="+fingerprint.String()).Matches {
		matches = append(matches, fmt.Sprint(match.Kind, " ", match.Path, " ", match.Member))
	}
	return matches
}

func TestFindNamesTheMembersOfReadableTrees(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		leaked := core.Fingerprint(sha256.Sum256([]byte("leaked")))
		f.saveTree("a/tree", "first")
		require.Equal(t, []string{"tree a/tree key"}, f.findMatches(leaked), "its refs are still queued")
		saved := f.saveTree("a/tree", "second") // Its leaf borrows the ref.
		f.saveTree("b/tree", "second")
		f.saveFile("b/file", "leaked")
		require.Equal(t, []string{"tree a/tree key", "file b/file ", "tree b/tree key"}, f.findMatches(leaked))
		token := f.CreateToken(auth.Read, "a/")
		f.bearer = token.FormatBearer()
		require.Equal(t, []string{"tree a/tree key"}, f.findMatches(leaked))
		require.Equal(t, []string{"tree a/tree "}, f.findMatches(saved.Fingerprint))
	})
}

func TestTrashRestoresATreeAsATree(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		f.requireCode(http.StatusNoContent, "PUT /v1/protections?prefix=a/&trash_age=1d")
		saved := f.saveTree("a/tree", "first")
		require.NoError(t, f.Nodes[0].Volume.Delete(t.Context(), volume.DeleteRequest{Path: "a/tree"}))
		require.Equal(t, saved.Tree.TotalSize, fetchJSON[schema.TrashList](f, "GET /v1/trash?prefix=a/").Entries[0].Size)
		require.Equal(t, []string{"trash a/tree key"}, f.findMatches(sha256.Sum256([]byte("leaked"))))
		f.requireCode(http.StatusNoContent, "POST /v1/trash/restore?path=a/tree")
		restored, err := f.Nodes[0].Trees.ResolveTree(t.Context(), "a/tree")
		require.NoError(t, err)
		require.True(t, restored.File.IsFromTrash)
		data, err := treetest.ReadFile(t.Context(), restored, "neighbor")
		require.NoError(t, err)
		require.Equal(t, "first", string(data))
	})
}
