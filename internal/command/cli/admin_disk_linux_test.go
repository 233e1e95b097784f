package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovalOfDisksCanBeRepeated(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		removed := ""
		if r.URL.Query().Get("removed") == "true" {
			removed = `{"id": "1", "node": "9", "directory": "/a"}, {"id": "3", "node": "9", "directory": "/b"}`
		}
		_, _ = io.WriteString(w, `{"disks": [{"id": "2", "node": "9", "directory": "/b"}], "removed": [`+removed+`]}`)
	}))
	t.Cleanup(server.Close)
	t.Setenv("DEDUPVOL_ENDPOINTS", server.URL)
	t.Setenv(tokenVariable, "test")
	require.Equal(t, "Disk 1 is removed\nDisk 2 is removed\n", requireSuccess(t, "disk remove /a /b"))
	requireFailure(t, "disk remove /c", `"/c"`)
	requireFailure(t, "disk drain /a", `"/a"`)
}
