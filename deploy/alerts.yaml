# Prometheus alert rules. Scrape /-/metrics on every node, in one job for each cluster whose name
# starts with "dedupvol". Only the control leader exports dedupvol_cluster_*, so those rules aggregate
# by job and survive a change of leader.
groups:
  - name: dedupvol-P1-durable-on-two-hosts
    rules:
      - alert: DedupvolNodeDown
        expr: up{job=~"dedupvol.*"} == 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: Restart it, or replace the host.
      - alert: DedupvolSeveralNodesSilent
        expr: sum by (job) (dedupvol_cluster_nodes{liveness!="alive"}) > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} nodes are silent. New content with both replicas on them is unreadable."
          action: Bring one back, and erase no disk. Remove dead nodes whose data has been copied.
      - alert: DedupvolRepairStalled
        expr: >-
          (dedupvol_node_repairs_queued > 0 or dedupvol_node_repairs_queued and on (job) dedupvol_cluster_problems{code="repair_failing"})
          and increase(dedupvol_node_repair_failures_total[5m]) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Repairs keep failing on {{ $labels.instance }}, so some content lacks redundancy."
          action: Search its log for "repair failed". Usual causes are full disks and too few hosts.
      - alert: DedupvolRedundancyReduced
        expr: >-
          max by (job, code) (dedupvol_cluster_problems{code=~".*_degraded|.*_misplaced|.*_unreachable"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The status has listed {{ $labels.code }} for 10 minutes, so one more failure may lose data."
          action: Stop no node. Run `dedupvol status`, and add a host if the repair queue does not shrink.
      - alert: DedupvolToleranceReduced
        expr: >-
          min by (job) (dedupvol_cluster_tolerated_host_failures{scope="converged"})
          < min by (job) (dedupvol_cluster_tolerated_host_failures{scope="expected"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The cluster tolerates only {{ $value }} further host failures."
          action: Stop no node. Run `dedupvol status`, and restart or replace the hosts that it names.
      - alert: DedupvolSavesRefused
        # A quota causes status 507 too, so that counts only while some node is short of space.
        expr: >-
          sum by (job) (rate(dedupvol_http_requests_total{status="507"}[5m])) > 0
          and min by (job) (dedupvol_node_data_free_bytes / dedupvol_node_data_capacity_bytes) < 0.15
          or max by (job) (dedupvol_cluster_problems{code="too_few_hosts"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Saves cannot reach two hosts with free space.
          action: Add hosts or delete files.
      - alert: DedupvolDiskAlmostFull
        expr: dedupvol_node_free_bytes / dedupvol_node_capacity_bytes < 0.15
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."
          action: Add hosts or shorten retention.
      - alert: DedupvolDataDirectoryAlmostFull
        expr: >-
          dedupvol_node_data_free_bytes / dedupvol_node_data_capacity_bytes < 0.08
          and dedupvol_node_data_capacity_bytes < dedupvol_node_capacity_bytes
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its data directory free."
          action: Small files and metadata cannot use the other disks. Add hosts, or enlarge that file system.
      - alert: DedupvolDiskOffline
        expr: dedupvol_disk_online == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.directory }} on {{ $labels.instance }} has failed, hangs, is missing or was refused."
          action: Repair is automatic. `dedupvol disk ls` shows the reason. Mount the disk again, or replace it.
      - alert: DedupvolDiskUnreliable
        expr: dedupvol_disk_failures > 0 and dedupvol_disk_online == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.directory }} on {{ $labels.instance }} has failed or hung, and works again."
          action: Check the kernel log and the disk's SMART data. If in doubt, run `dedupvol disk drain`.

  - name: dedupvol-P2-exact-bytes-or-an-error
    rules:
      - alert: DedupvolCorruptBlobs
        expr: max_over_time(dedupvol_node_corrupt_blobs[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Blobs on {{ $labels.instance }} failed verification. Reads use the other replica."
          action: Repair is automatic. Check the disk, and drain the node if this repeats.
      - alert: DedupvolRequestsFailing
        expr: >-
          sum by (job) (rate(dedupvol_http_requests_total{front_end=~"native|s3|oci|reapi", status=~"5..|429"}[5m]))
          / sum by (job) (rate(dedupvol_http_requests_total{front_end=~"native|s3|oci|reapi"}[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the requests fail or are refused."
          action: Run `dedupvol status`, and search the logs for "request failed".

  - name: dedupvol-P3-later-reads-see-a-write
    rules:
      - alert: DedupvolShardsUnavailable
        expr: max by (job) (dedupvol_cluster_problems{code=~"shards_unavailable|shards_waiting"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Shards lack the voters to answer or to recover. They refuse requests rather than serve stale data.
          action: Run `dedupvol status`, and start the hosts that it names.
      - alert: DedupvolControlUnreachable
        expr: count by (job) (dedupvol_node_control_reachable == 0) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} nodes reach no control leader, so they miss revocations and host failures."
          action: Run `dedupvol status`. Without a control leader, the rules on cluster metrics are silent.

  - name: dedupvol-P4-referenced-content-stays
    rules:
      - alert: DedupvolContentLost
        expr: sum by (job) (increase(dedupvol_node_repairs_without_source_total[2m])) > 0
        # One attempt can lose a race with a delete. A real loss is retried every few seconds.
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: Referenced content has no intact replica.
          action: Run `dedupvol fsck`. Saving the same bytes at any path restores all of its paths.
      - alert: DedupvolMetadataDamaged
        expr: max by (job) (dedupvol_cluster_problems{code="metadata_damaged"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: An audit found a path without a ref, or a wrong ref count.
          action: Run `dedupvol fsck`, then save again or delete the paths that it lists.
      - alert: DedupvolReplicasDiverged
        expr: max by (job) (dedupvol_cluster_problems{code="replicas_diverged"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The replicas of a metadata shard have different rows.
          action: Follow `dedupvol status`, which names the shard and the nodes. Do not drain such a node while it runs.
      - alert: DedupvolReclamationSuspended
        expr: max by (job) (dedupvol_node_reclamation_suspended) > 0
        labels: {severity: warning}
        annotations:
          summary: A forced recovery may have lost refs, so nothing is reclaimed.
          action: Check the tokens and policies, then run `dedupvol recover resume` and `dedupvol fsck`.

  - name: dedupvol-P5-converges-in-ten-minutes
    rules:
      - alert: DedupvolCleanupFailing
        expr: increase(dedupvol_node_maintenance_failures_total[2m]) > 0 or changes(dedupvol_node_epoch[5m]) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot resolve its pending blobs, so orphaned bytes may remain."
          action: Search its log for "background action failed".
      - alert: DedupvolDeletionsStalled
        expr: max by (job) (dedupvol_cluster_problems{code="cleanup_failing"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Unneeded bytes cannot be removed.
          action: Run `dedupvol status`, which names the host, and `dedupvol fsck`.
      - alert: DedupvolSurplusBytes
        # Two replicas are the norm. Raise the limit toward 3 if most bytes have 100 or more refs.
        expr: >-
          max by (job) (dedupvol_cluster_physical_bytes) - max by (job) (dedupvol_cluster_distinct_bytes)
          * clamp_min(1.5 + max by (job) (dedupvol_cluster_tolerated_host_failures{scope="expected"}), 2.5) > 2^30
          and max by (job) (dedupvol_cluster_healthy) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A healthy cluster stores half a copy more than any scheme needs.
          action: Run `dedupvol fsck`, and look for orphaned blobs and surplus replicas.
      - alert: DedupvolRetentionInactive
        expr: max by (job) (dedupvol_cluster_inactive_retention_rules) > 0
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: A retention rule has deleted nothing for a day, because it is paused or awaits the end of an upgrade.
          action: Run `dedupvol status`, which names the rules and the command that starts them.
