package client

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/wire"
)

func TestLongRead(t *testing.T) {
	data := generateBytes(minReadaheadLength + 12345)
	digest := fmt.Sprintf("%x", sha256.Sum256(data))
	c := newTestClient(t, "token", startMock(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(wire.ChecksumHeader, digest)
		w.Header().Set("Content-Length", fmt.Sprint(len(data)))
		last := len(data) - 1
		_, _ = w.Write(data[:last])
		switch strings.TrimPrefix(r.URL.Path, wire.FilesRoute+"/") {
		case "intact":
			_, _ = w.Write(data[last:])
		case "corrupt":
			_, _ = w.Write([]byte{^data[last]})
		case "stalled":
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		}
	}))

	t.Run("intact", func(t *testing.T) { requireContent(t, c, "intact", nil, data) })

	t.Run("corrupt", func(t *testing.T) {
		received, err := readFile(t, c, "corrupt", nil)
		require.ErrorIs(t, err, ErrHashMismatch)
		require.Less(t, len(received), len(data))
	})

	t.Run("Close interrupts the background read", func(t *testing.T) {
		reader, err := c.Get(t.Context(), "stalled", nil)
		require.NoError(t, err)
		_, err = io.CopyN(io.Discard, reader, int64(len(data)-1))
		require.NoError(t, err)
		require.NoError(t, reader.Close())
		_, err = reader.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrClosed)
	})
}
