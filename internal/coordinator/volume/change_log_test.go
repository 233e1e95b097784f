package volume_test

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/tracing"
)

// deleteLog keeps the last log line of a delete.
type deleteLog struct{ line atomic.Value }

func (d *deleteLog) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "msg=delete ") {
		d.line.Store(string(line))
	}
	return len(line), nil
}

func TestChangeLogNamesADerivedTokenAndNotItsAccount(t *testing.T) {
	var log deleteLog
	runCluster(t, func(c testCluster) {
		c.putFile(0, "a", nil)
		ctx, trace := tracing.StartTrace(c.Context(), 0)
		trace.SetToken("derived", "job")
		ctx, _ = admission.New(admission.Limits{RequestCount: 1}).StartRequest(ctx, nil, 0)
		require.NoError(c, admission.Admit(ctx, "parent"))
		require.NoError(c, c.getVolume(0).Delete(ctx, volume.DeleteRequest{Path: "a"}))
		require.Contains(c, log.line.Load(), "token=derived")
	}, func(config *node.Config) { config.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
}
