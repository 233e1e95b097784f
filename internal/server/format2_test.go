//go:build linux

package server

import (
	"math/rand/v2"
	"net/http"

	"github.com/stretchr/testify/require"
)

// The data that only a fixture of format 2 or later has.

func makeCodedContent() string {
	content := make([]byte, 400<<10)
	_, _ = rand.NewChaCha8([32]byte{2}).Read(content)
	return string(content)
}

func populateFormat2(c caller) {
	c.requireSuccess("PUT /v1/files/coded", makeCodedContent())
	c.requireSuccess("PUT /v1/quotas?prefix=trashed/&quota_bytes=123456", "")
	c.requireSuccess("PUT /v1/protections?prefix=trashed/&trash_age=30d", "")
	c.requireSuccess("PUT /v1/protections?prefix=immutable/&immutable=true", "")
	c.requireSuccess("PUT /v1/files/immutable/a", "immutable")
	c.requireSuccess("PUT /v1/files/trashed/a", "trashed")
	c.requireSuccess("DELETE /v1/files/trashed/a", "")
}

func requireCodedContent(c caller) {
	hash := hashContent(makeCodedContent())
	require.Contains(c.t, c.requireSuccess("GET /v1/storage/"+hash, ""), "rs(4,2)")
	require.Equal(c.t, hash, hashContent(c.requireSuccess("GET /v1/files/coded", "")))
}

// verifyFormat2 also removes the protections, so that all links can be deleted.
func verifyFormat2(c caller) {
	requireCodedContent(c)
	require.Contains(c.t, c.requireSuccess("GET /v1/quotas", ""), "123456")
	require.Equal(c.t, http.StatusConflict, c.sendRequest("DELETE /v1/files/immutable/a", "").Code)
	c.requireSuccess("POST /v1/trash/restore?path=trashed/a", "")
	require.Equal(c.t, "trashed", c.requireSuccess("GET /v1/files/trashed/a", ""))
	c.requireSuccess("DELETE /v1/trash?prefix=trashed/", "")
	c.requireSuccess("DELETE /v1/protections?prefix=trashed/", "")
	c.requireSuccess("DELETE /v1/protections?prefix=immutable/", "")
}
