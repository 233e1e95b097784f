//go:build linux

package server

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/disk"
)

func (w metricWriter) writeDisks(store *blob.Store) {
	capacityBytes, freeBytes := store.GetDataSpace()
	w.writeGauge("node_data_capacity_bytes", "Size of the data directory's file system.", capacityBytes, nil)
	w.writeGauge("node_data_free_bytes", "Space that new blobs may use in the data directory.", freeBytes, nil)
	for _, status := range store.ListDisks() {
		labels := prometheus.Labels{"disk": status.ID.String(), "directory": status.Directory}
		w.writeGauge("disk_online", "1 if the disk is usable.", toGauge(status.State == disk.Online), labels)
		w.writeGauge("disk_draining", "1 if the disk is draining.", toGauge(status.Role == core.Draining), labels)
		w.writeGauge("disk_failures", "Failures and hangs since the mount or the start.", status.FailureCount, labels)
		w.writeGauge("disk_blobs", "Blobs on the disk.", status.BlobCount, labels)
		w.writeGauge("disk_physical_bytes", "Content bytes on the disk.", status.ContentBytes, labels)
		w.writeGauge("disk_capacity_bytes", "Size of the disk's file system.", status.CapacityBytes, labels)
		w.writeGauge("disk_free_bytes", "Space that new blobs may use on the disk.", status.FreeBytes, labels)
	}
}
