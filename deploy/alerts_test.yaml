# Input of `promtool test rules`.
rule_files: [alerts.yaml]
tests:
  - name: no alert fires for 30 healthy minutes, and all fire after every fault
    interval: 1m
    input_series:
      - {series: 'up{job="dedupvol"}', values: 1x30 0x30}
      - {series: 'dedupvol_cluster_nodes{liveness="dead"}', values: 0x30 2x30}
      - {series: 'dedupvol_cluster_problems{code="shards_waiting"}', values: _x31 1x30}
      - {series: 'dedupvol_cluster_problems{code="content_misplaced"}', values: _x31 1x30}
      - {series: 'dedupvol_cluster_problems{code="metadata_damaged"}', values: _x31 1x30}
      - {series: 'dedupvol_cluster_problems{code="replicas_diverged"}', values: _x31 1x30}
      - {series: 'dedupvol_cluster_problems{code="cleanup_failing"}', values: _x31 1x30}
      - {series: 'dedupvol_cluster_tolerated_host_failures{scope="converged"}', values: 2x30 1x30}
      - {series: 'dedupvol_cluster_tolerated_host_failures{scope="expected"}', values: 2x61}
      - {series: dedupvol_cluster_healthy, values: 1x61}
      - {series: dedupvol_cluster_distinct_bytes, values: 1e12x61}
      - {series: dedupvol_cluster_physical_bytes, values: 3.1e12x30 4e12x30}
      - {series: 'dedupvol_http_requests_total{front_end="s3", status="200"}', values: 0+1000x61}
      - {series: 'dedupvol_http_requests_total{front_end="s3", status="507"}', values: 0x30 0+100x30}
      - {series: 'dedupvol_http_requests_total{front_end="probe", status="503"}', values: 0+1000x61}
      - {series: dedupvol_node_capacity_bytes, values: 100x61}
      - {series: dedupvol_node_free_bytes, values: 50x30 10x30}
      - {series: dedupvol_node_data_capacity_bytes, values: 20x61}
      - {series: dedupvol_node_data_free_bytes, values: 10x30 1x30}
      - {series: 'dedupvol_disk_online{disk="1"}', values: 1x30 0x30}
      - {series: 'dedupvol_disk_online{disk="2"}', values: 1x61}
      - {series: 'dedupvol_disk_failures{disk="2"}', values: 0x30 1x30}
      - {series: dedupvol_node_control_reachable, values: 1x30 0x30}
      - {series: dedupvol_node_corrupt_blobs, values: 0x30 1 0x29}
      - {series: dedupvol_node_epoch, values: 0+6x61}
      - {series: dedupvol_node_maintenance_failures_total, values: 0x30 0+6x30}
      - {series: dedupvol_node_reclamation_suspended, values: 0x30 1x30}
      - {series: dedupvol_node_repairs_queued, values: 5x61}
      - {series: dedupvol_node_repair_failures_total, values: 0x30 0+20x30}
      - {series: dedupvol_node_repairs_without_source_total, values: 0x10 1x19 1+20x30}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[30m])
        eval_time: 30m
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples: [{labels: "{}", value: 21}]
  - name: a full quota is no lack of space
    interval: 1m
    input_series:
      - {series: 'dedupvol_http_requests_total{front_end="s3", status="507"}', values: 0+1x20}
      - {series: dedupvol_node_data_capacity_bytes, values: 20x20}
      - {series: dedupvol_node_data_free_bytes, values: 10x20}
    alert_rule_test:
      - {alertname: DedupvolSavesRefused, eval_time: 20m, exp_alerts: []}
  - name: a pause is forgotten only after a day
    interval: 1m
    input_series:
      - {series: dedupvol_cluster_inactive_retention_rules, values: 1x1500}
    promql_expr_test:
      - expr: count(ALERTS{alertname="DedupvolRetentionInactive", alertstate="firing"})
        eval_time: 23h
        exp_samples: []
      - expr: count(ALERTS{alertname="DedupvolRetentionInactive", alertstate="firing"})
        eval_time: 25h
        exp_samples: [{labels: "{}", value: 1}]
