package admin_test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

func (f *fixture) findPaths(content string) (_ []string, pageCount int) {
	paths := map[string]bool{}
	for after := ""; pageCount == 0 || after != ""; pageCount++ {
		page := fetchJSON[schema.MatchList](f,
			fmt.Sprintf("GET /v1/find?sha256=%x&after=%s", sha256.Sum256([]byte(content)), after))
		for _, match := range page.Matches {
			paths[match.Path] = true
		}
		after = page.Next
	}
	return slices.Sorted(maps.Keys(paths)), pageCount
}

func TestFind(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, f *fixture) {
		fingerprint := core.Fingerprint(sha256.Sum256([]byte("leaked")))
		countRefs := func() int64 {
			entry, err := index.NewClient(f.Nodes[0].Router).Lookup(t.Context(), fingerprint)
			require.NoError(t, err)
			return entry.RefCount
		}
		for _, path := range []string{"a/kept", "a/overwritten", "b/kept"} {
			f.saveFile(path, "leaked")
		}
		paths, _ := f.findPaths("leaked")
		require.Equal(t, []string{"a/kept", "a/overwritten", "b/kept"}, paths)
		require.Less(t, countRefs(), int64(3), "the search must precede the last acquisition")

		const copyCount = 1100
		var saves errgroup.Group
		for number := range copyCount {
			request := volume.LinkRequest{Fingerprint: fingerprint, Size: core.UnknownSize}
			request.Path = core.Path(fmt.Sprint("c/", number))
			saves.Go(func() error {
				_, err := f.Nodes[1].Volume.Link(t.Context(), request)
				return err
			})
		}
		require.NoError(t, saves.Wait())
		f.WaitUntil(func() error {
			if count := countRefs(); count < copyCount+3 {
				return fmt.Errorf("the index has only %d refs", count)
			}
			return nil
		})
		f.saveFile("a/overwritten", "other")
		paths, pageCount := f.findPaths("leaked")
		require.Len(t, paths, copyCount+2)
		require.Equal(t, 2, pageCount)

		f.requireCode(http.StatusNoContent, "PUT /v1/protections?prefix=b/&trash_age=1h")
		f.saveFile("b/secret", "secret")
		f.saveFile("b/secret", "redacted")
		page := fetchJSON[schema.MatchList](f, fmt.Sprintf("GET /v1/find?sha256=%x", sha256.Sum256([]byte("secret"))))
		require.Len(t, page.Matches, 1)
		require.Equal(t, "trash b/secret", page.Matches[0].Kind+" "+page.Matches[0].Path)

		f.bearer = new(f.CreateToken(auth.Read, "a/")).FormatBearer()
		paths, pageCount = f.findPaths("leaked")
		require.Equal(t, []string{"a/kept"}, paths)
		require.Equal(t, 1, pageCount)
		paths, _ = f.findPaths("unknown")
		require.Empty(t, paths)
		for _, query := range []string{"", "abc", core.EmptyFingerprint.String(), fingerprint.String() + "&after=00"} {
			f.requireCode(http.StatusBadRequest, "GET /v1/find?sha256="+query)
		}
		f.bearer = new(f.CreateToken(auth.Write)).FormatBearer()
		f.requireCode(http.StatusForbidden, "GET /v1/find?sha256="+fingerprint.String())
	})
}
