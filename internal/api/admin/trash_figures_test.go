package admin_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
)

func TestFiguresAccountForTheTrash(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		f.requireCode(http.StatusNoContent, "PUT /v1/protections?prefix=builds/&trash_age=1d")
		for index := range 4 {
			f.saveFile(fmt.Sprint("builds/", index), strings.Repeat("x", 100))
			f.saveFile(fmt.Sprint("builds/", index), fmt.Sprint(index%2))
		}
		time.Sleep(10 * time.Second)
		figures := fetchJSON[schema.Status](f, "GET /v1/status").Summary
		index := slices.IndexFunc(figures, func(figure schema.Figure) bool { return figure.Name == "deduplication" })
		assert.Equal(t, "302 B", figures[index].Value)
		contents := fetchJSON[schema.SharedContentList](f, "GET /v1/shared").Contents
		require.Len(t, contents, 1)
		assert.Empty(t, contents[0].ExamplePath)
	})
}

func TestStatusCountsATrashWhosePolicyWasRemoved(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		f.requireCode(http.StatusNoContent, "PUT /v1/protections?prefix=builds/&trash_age=1d")
		f.saveFile("builds/1", "trashed")
		f.saveFile("builds/1", "new")
		f.requireCode(http.StatusNoContent, "DELETE /v1/protections?prefix=builds/")
		require.EqualValues(t, len("trashed"), fetchJSON[schema.Status](f, "GET /v1/status").TrashBytes)
	})
}
