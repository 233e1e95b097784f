//go:build linux

package server

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/wutong-build/dedupvol/internal/api/admin"
	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
)

type metricWriter chan<- prometheus.Metric

func (w metricWriter) writeGauge(name, help string, value int64, labels prometheus.Labels) {
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc("dedupvol_"+name, help, nil, labels),
		prometheus.GaugeValue, float64(value))
}

func (w metricWriter) writeCounter(name, help string, value int64) {
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc("dedupvol_"+name+"_total", help, nil, nil),
		prometheus.CounterValue, float64(value))
}

// newCollector exports the node's metrics and, on the control leader alone, those of the cluster.
func newCollector(local *node.Node, administration *admin.Handler) prometheus.Collector {
	return uncheckedCollector(func(metrics metricWriter) {
		metrics.writeNode(local)
		metrics.writeDisks(local.Blobs)
		if status := administration.GetHeartbeatStatus(); status != nil {
			metrics.writeCluster(status)
			metrics.writeRetention(local)
		}
	})
}

// uncheckedCollector describes no metrics, because their set depends on the node's role.
type uncheckedCollector func(metricWriter)

func (uncheckedCollector) Describe(chan<- *prometheus.Desc)           {}
func (c uncheckedCollector) Collect(metrics chan<- prometheus.Metric) { c(metrics) }

func (w metricWriter) writeNode(local *node.Node) {
	usage := local.Blobs.GetUsage()
	w.writeGauge("node_physical_bytes", "Content bytes in the blob store.", usage.ContentBytes, nil)
	w.writeGauge("node_garbage_bytes", "Bytes of deleted small blobs that are not erased yet.", usage.GarbageBytes, nil)
	w.writeGauge("node_capacity_bytes", "Size of the data directory and the active disks.", usage.CapacityBytes, nil)
	w.writeGauge("node_free_bytes", "Space that new blobs may use.", usage.FreeBytes, nil)
	w.writeGauge("node_blobs", "Stored blobs.", usage.BlobCount, nil)
	w.writeGauge("node_pending_blobs", "Blobs that are not yet confirmed.", usage.PendingCount, nil)
	w.writeGauge("node_corrupt_blobs", "Blobs that failed verification.", usage.CorruptCount, nil)
	w.writeGauge("node_uploads", "Large blobs being written.", usage.UploadCount, nil)
	w.writeGauge("node_epoch", "Current epoch.", int64(local.Endpoint.Epochs().Now()), nil)
	w.writeGauge("node_control_reachable", "1 if the control leader answered the last heartbeat.",
		toGauge(local.Control.HasLeader()), nil)
	isSuspended := local.Control.IsSuspendedByRecovery()
	w.writeGauge("node_reclamation_suspended", "1 if a forced recovery awaits its resumption.",
		toGauge(isSuspended), nil)
	w.writeGauge("node_slow", "1 if the disk or network is much slower than on other nodes.",
		toGauge(local.Health.IsSlow()), nil)
	repairs := &local.Repairer.Progress
	w.writeGauge("node_repairs_queued", "Contents that await a repair which the node directs.",
		repairs.QueuedCount.Load(), nil)
	w.writeGauge("node_repairs_deferred", "Contents whose repair waits for the return of a host.",
		repairs.DeferredCount.Load(), nil)
	w.writeCounter("node_repair_copied_bytes", "Bytes that those repairs have copied.", repairs.CopiedBytes.Load())
	w.writeCounter("node_repairs_without_source", "Repair attempts that found every replica missing or corrupt.",
		repairs.SourcelessCount.Load())
	w.writeCounter("node_repair_failures", "Repair attempts that failed for another reason.",
		repairs.FailureCount.Load())
	w.writeCounter("node_maintenance_failures", "Failed attempts to resolve, audit or move blobs.",
		local.Maintenance.CountFailures())
	counts := map[string]int64{"leader": 0, "follower": 0, "recovering": 0}
	for _, status := range local.Shards.ListStatuses() {
		switch {
		case status.IsRecovering:
			counts["recovering"]++
		case status.IsLeader:
			counts["leader"]++
		default:
			counts["follower"]++
		}
	}
	w.writeCounts("node_replicas", "Shard replicas on the node.", "state", counts)
}

func (w metricWriter) writeCluster(status *schema.Status) {
	w.writeGauge("cluster_healthy", "1 if the status lists no problem.", toGauge(status.Healthy), nil)
	w.writeGauge("cluster_files", "Paths.", status.FileCount, nil)
	w.writeGauge("cluster_contents", "Distinct contents.", status.ContentCount, nil)
	w.writeGauge("cluster_logical_bytes", "Sum of the sizes of all files and images.", status.LogicalBytes, nil)
	w.writeGauge("cluster_distinct_bytes", "Sum of the sizes of all distinct contents.", status.DistinctBytes, nil)
	w.writeGauge("cluster_reclaimable_bytes", "Distinct bytes that no path names.", status.ReclaimableBytes, nil)
	w.writeGauge("cluster_uncompressed_bytes", "The physical bytes without compression.", status.UncompressedBytes, nil)
	w.writeGauge("cluster_physical_bytes", "Content bytes in all blob stores.", status.PhysicalBytes, nil)
	w.writeGauge("cluster_free_bytes", "Space that new blobs may use on all nodes.", status.FreeBytes, nil)
	w.writeRedundancy(&status.Redundancy)
	nodes := map[string]int64{"alive": 0, "suspect": 0, "dead": 0}
	shards := map[string]int64{}
	problems := map[string]int64{}
	for _, member := range status.Nodes {
		nodes[member.Liveness]++
	}
	for _, shard := range status.Shards {
		shards[shard.Kind]++
	}
	for _, problem := range status.Problems {
		problems[problem.Code]++
	}
	w.writeCounts("cluster_nodes", "Members.", "liveness", nodes)
	w.writeCounts("cluster_shards", "Shards.", "kind", shards)
	w.writeCounts("cluster_problems", "Problems that the status lists.", "code", problems)
}

func (w metricWriter) writeRetention(local *node.Node) {
	version := local.Endpoint.Versions().GetActive()
	inactive := local.Mirror.ListPolicies().Select(func(policy *core.Policy) bool {
		return policy.HasRetention() && !policy.IsRuleActive(version)
	})
	w.writeGauge("cluster_inactive_retention_rules", "Rules that are paused, or await the end of an upgrade.",
		int64(len(inactive)), nil)
}

func (w metricWriter) writeRedundancy(status *schema.Redundancy) {
	w.writeGauge("cluster_encodings_queued", "Contents that await their final scheme, and blobs that await a disk.",
		status.EncodingQueuedCount, nil)
	w.writeGauge("cluster_encoding_backlog_seconds", "Age of the oldest content that awaits a code or a third replica.",
		status.EncodingBacklogSeconds, nil)
	w.writeCounts("cluster_tolerated_host_failures", "Further hosts that can be lost.", "scope", map[string]int64{
		"all":       int64(status.ToleratedHostFailures),
		"converged": int64(status.ConvergedToleratedHostFailures),
		"expected":  int64(status.ExpectedToleratedHostFailures),
	})
	w.writeGauge("cluster_tolerated_zone_failures", "Zones that can be lost: 0 or 1.",
		int64(status.ToleratedZoneFailures), nil)
	w.writeGauge("cluster_tolerated_site_failures", "Sites that can be lost: 0 or 1.",
		int64(status.ToleratedSiteFailures), nil)
}

func (w metricWriter) writeCounts(name, help, label string, counts map[string]int64) {
	for value, count := range counts {
		w.writeGauge(name, help, count, prometheus.Labels{label: value})
	}
}

func toGauge(condition bool) int64 {
	if condition {
		return 1
	}
	return 0
}
