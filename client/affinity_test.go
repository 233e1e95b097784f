package client

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

func TestOnlySequentialRequestsShareAnEndpoint(t *testing.T) {
	t.Parallel()
	serveHost := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(wire.ChecksumHeader, strings.Repeat("0", 64))
		w.Header().Set(wire.MetadataPrefix+"host", r.Host)
		w.Header().Set("Content-Length", "0")
	}
	c := newTestClient(t, "", startMock(t, serveHost), startMock(t, serveHost), startMock(t, serveHost))
	getHost := func() string {
		file, err := c.Stat(t.Context(), "a")
		require.NoError(t, err)
		return file.Metadata["host"]
	}
	first := getHost()
	require.Equal(t, first, getHost())

	reader, err := c.Get(t.Context(), "a", nil)
	require.NoError(t, err)
	require.Len(t, map[string]bool{getHost(): true, getHost(): true, getHost(): true}, 3, "a read is open")
	require.NoError(t, reader.Close())
	require.NoError(t, reader.Close())
	require.Zero(t, c.activeCount.Load())
	require.Equal(t, first, getHost())

	c.affinity.Load().expires = time.Now()
	second := getHost()
	require.NotEqual(t, first, second)
	c.affinity.Load().endpoint.startQuarantine()
	require.NotEqual(t, second, getHost())
}
