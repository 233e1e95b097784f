//go:build linux

package server

import (
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

// fillableFS reports that little of the reserve is free, once isFull is set.
type fillableFS struct {
	vfs.FS
	isFull *atomic.Bool
}

func (f fillableFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 29}
	if f.isFull.Load() {
		usage.AvailBytes = 1 << 20
	}
	usage.UsedBytes = usage.TotalBytes - usage.AvailBytes
	return usage, nil
}

func TestTrashIsRestoredUnderALowReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		cluster := nodetest.Start(t, 3, func(config *node.Config) { config.FS = fillableFS{config.FS, &isFull} })
		root := newCaller(t, cluster.Nodes[0], cluster.RootToken, slog.DiscardHandler)
		root.requireSuccess("PUT /v1/protections?prefix=team/&trash_age=1h", "")
		root.requireSuccess("PUT /v1/files/team/file", "content")
		digest := root.pushImage("v1", "{}")
		isFull.Store(true)
		time.Sleep(10 * time.Second)
		root.requireRefusal(http.StatusInsufficientStorage, "no_space", "PUT /v1/files/team/duplicate", "content")
		for _, line := range []string{
			"DELETE /v1/files/team/file", "POST /v1/trash/restore?path=team/file", "GET /v1/files/team/file",
			"DELETE /v2/team/app/manifests/" + digest, "POST /v1/trash/restore?path=team/app:v1",
			"GET /v2/team/app/manifests/v1",
		} {
			root.requireSuccess(line, "")
		}
	})
}
