package api

import (
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
)

type deadlineWriter struct {
	http.ResponseWriter
	connection net.Conn
}

func (w deadlineWriter) SetReadDeadline(deadline time.Time) error {
	return w.connection.SetReadDeadline(deadline)
}

func TestSlowBodyContinuesUntilItStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, receiver := net.Pipe()
		go func() {
			for range 100 {
				time.Sleep(BodyStallTimeout - time.Second)
				_, _ = sender.Write([]byte("x"))
			}
		}()
		data, err := io.ReadAll(WrapBody(deadlineWriter{connection: receiver}, &http.Request{Body: receiver}))
		require.Len(t, data, 100)
		require.ErrorIs(t, err, access.ErrIncompleteBody)
		require.Equal(t, http.StatusBadRequest, ClassifyError(err).Status)
	})
}
