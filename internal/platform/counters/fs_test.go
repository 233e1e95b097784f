package counters

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestWrapFSCountsWritesAndSyncsByCategory(t *testing.T) {
	diskBytes.Reset()
	diskSyncs.Reset()
	files := WrapFS(vfs.NewMem())
	log, err := files.Create("log", "first")
	require.NoError(t, err)
	_, err = log.Write(make([]byte, 10))
	require.NoError(t, errors.Join(err, log.Sync(), log.SyncData(), log.Close()))
	log, err = files.OpenReadWrite("log", "second")
	require.NoError(t, err)
	_, err = log.WriteAt(make([]byte, 3), 1)
	require.NoError(t, errors.Join(err, log.Close()))
	directory, err := files.OpenDir("")
	require.NoError(t, errors.Join(err, directory.Sync(), directory.Close()))
	_, err = files.Create("missing/log", "third")
	require.Error(t, err)

	registry := prometheus.NewRegistry()
	Register(registry)
	families, err := registry.Gather()
	require.NoError(t, err)
	counts := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if value := metric.GetCounter().GetValue(); value > 0 {
				counts[family.GetName()+" "+metric.GetLabel()[0].GetValue()] = value
			}
		}
	}
	require.Equal(t, map[string]float64{
		"dedupvol_work_disk_bytes_total first": 10, "dedupvol_work_disk_syncs_total first": 2,
		"dedupvol_work_disk_bytes_total second": 3, "dedupvol_work_disk_syncs_total directory": 1,
	}, counts)
}
