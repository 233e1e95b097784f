package database

import (
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAPersistentlyFullDiskIsFatal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fatalErr error
		config := Config{Logger: slog.New(slog.DiscardHandler), OnFatal: func(err error) { fatalErr = err }}
		handleError := newBackgroundErrorHandler(config)
		repeatError := func(err error, interval time.Duration) {
			for range 12 {
				handleError(err)
				time.Sleep(interval)
			}
		}
		repeatError(syscall.ENOSPC, time.Minute)
		repeatError(syscall.EINTR, time.Second)
		require.NoError(t, fatalErr)
		repeatError(syscall.ENOSPC, time.Second)
		require.ErrorIs(t, fatalErr, syscall.ENOSPC)
	})
}
