package cli

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// serveTrash serves a trash under "team/" whose first entry cannot be restored. The result receives the query of each
// other restore.
func serveTrash(t *testing.T) <-chan string {
	return serveTrashWithError(t, http.StatusNotFound, "not_found")
}

// serveTrashWithError is serveTrash with the status and the error code of the first entry's restore.
func serveTrashWithError(t *testing.T, status int, code string) <-chan string {
	queries, mux := make(chan string, 10), http.NewServeMux()
	mux.HandleFunc("/v1/trash", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("prefix") != "team/" {
			_, _ = io.WriteString(w, "{}")
			return
		}
		fmt.Fprintf(w, `{"entries": [{"path": "team:stale", "digest": "sha256:1", "deleted": %[1]q},
			{"path": "team:v1", "digest": "sha256:2", "deleted": %[1]q}]}`,
			time.Now().Add(-30*time.Hour).Format(time.RFC3339))
	})
	mux.HandleFunc("/v1/trash/restore", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("path") != "team:stale" {
			queries <- r.URL.RawQuery
			return
		}
		w.WriteHeader(status)
		fmt.Fprintf(w, `{"code": %q, "message": "the manifest is not in the trash"}`, code)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	t.Setenv("DEDUPVOL_ENDPOINTS", server.URL)
	t.Setenv(tokenVariable, "test")
	return queries
}

func TestTrashRestoreContinuesAfterARefusedEntry(t *testing.T) {
	queries := serveTrash(t)
	for _, age := range []string{"30.5h", "2d"} {
		requireFailure(t, "trash restore -r --overwrite --parallel 1 --within "+age+" team", "could not restore 1 path")
		require.Len(t, queries, 1)
		require.Contains(t, <-queries, "unless_restored=true")
	}
	requireFailure(t, "trash restore -r --within 1d team", "nothing to restore")
	requireFailure(t, "trash restore -r --within soon team", "is not an age")
}

func TestTrashListsImagesByReference(t *testing.T) {
	serveTrash(t)
	require.Regexp(t, `^.* team:v1\n$`, requireSuccess(t, "trash ls team:v1"))
}

func TestTrashRestoreContinuesAfterAnIndexWithoutItsChild(t *testing.T) {
	queries := serveTrashWithError(t, http.StatusBadRequest, "invalid")
	requireFailure(t, "trash restore -r --parallel 1 team", "could not restore 1 path")
	require.Len(t, queries, 1)
}

func TestTrashRestoreContinuesAfterAnIncompleteImage(t *testing.T) {
	queries := serveTrashWithError(t, http.StatusServiceUnavailable, "outcome_unknown")
	requireFailure(t, "trash restore -r --parallel 1 team", "could not restore 1 path")
	require.Len(t, queries, 1)
}
