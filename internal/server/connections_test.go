//go:build linux

package server

import (
	"context"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

type closeRecorder struct {
	net.Conn
	isClosed bool
}

func (c *closeRecorder) Close() error {
	c.isClosed = true
	return nil
}

func TestFullTableEvictsUnauthenticatedThenIdleConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		table := newConnectionTable(ctx, 3)
		finishRequest := map[*closeRecorder]context.CancelFunc{}
		acceptConnection := func(hasToken bool, expectedWait time.Duration) *closeRecorder {
			conn, start := &closeRecorder{}, time.Now()
			requestCtx, finish := context.WithCancel(table.addConnection(t.Context(), conn))
			finishRequest[conn] = finish
			require.Equal(t, expectedWait, time.Since(start))
			handler := table.trackRequests(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
				if hasToken {
					assert.NoError(t, access.Admit(requestCtx, &auth.Token{}))
				}
				<-requestCtx.Done()
			}))
			go handler(nil, new(http.Request).WithContext(requestCtx))
			synctest.Wait()
			return conn
		}
		active, idle := acceptConnection(true, 0), acceptConnection(true, 0)
		finishRequest[idle]()
		anonymous := acceptConnection(false, 0)

		acceptConnection(true, minEvictionAge)
		require.True(t, anonymous.isClosed)
		require.False(t, idle.isClosed)
		acceptConnection(true, 0)
		require.True(t, idle.isClosed)

		time.AfterFunc(time.Minute, func() { table.recordState(active, http.StateClosed) })
		acceptConnection(true, time.Minute)
		require.False(t, active.isClosed)
		time.AfterFunc(time.Minute, stop)
		acceptConnection(true, time.Minute)
	})
}
