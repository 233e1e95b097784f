package client

import (
	"errors"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/wire"
	"github.com/wutong-build/dedupvol/internal/testsupport/knownbug"
)

func TestClientWithASlowClockWritesAfterAnUnansweredAttempt(t *testing.T) {
	var writeCount atomic.Int64
	serve := func(w http.ResponseWriter, r *http.Request) {
		now := time.Now().Add(5 * time.Minute)
		w.Header().Set("Date", now.UTC().Format(http.TimeFormat))
		switch expires, _ := strconv.ParseInt(r.Header.Get(wire.KeyExpiresHeader), 10, 64); {
		case r.Method != http.MethodDelete:
		case writeCount.Add(1) == 1:
			panic(http.ErrAbortHandler)
		case expires <= now.Unix():
			respondWith(400, `{"code":"key_expired"}`)(w, r)
		}
	}
	c := newTestClient(t, "", startMock(t, serve), startMock(t, serve), startMock(t, serve))
	err := c.Delete(t.Context(), "a", nil)
	require.True(t, err == nil || errors.Is(err, ErrOutcomeUnknown) && isKeyExpired(err), err)
	knownbug.Expect(t, err)
}
