# Input of "promtool test rules".
rule_files: [../../../packaging/prometheus/alerts.yml]
tests:
  - name: no alert fires on harmless values
    interval: 1m
    input_series:
      - {series: 'up{job="cairn",instance="a"}', values: 1+0x60}
      - {series: 'cairn_ready{job="cairn",instance="a"}', values: 1+0x60}
      - {series: 'cairn_archives_configured{job="cairn",instance="a"}', values: 0+0x60}
      - {series: 'cairn_unarchived_batches{job="cairn",instance="a",partition="0"}', values: 5000+0x60}
      - {series: 'cairn_oldest_undelivered_age_seconds{job="cairn",instance="a",partition="0"}', values: 2+0x60}
      - {series: 'cairn_batch_age_seconds{job="cairn",instance="a",partition="0"}', values: 1+0x60}
      - {series: 'cairn_voting{job="cairn",instance="a",partition="0"}', values: 0+0x60}
      - {series: 'cairn_margin_missed{job="cairn",instance="a",partition="0"}', values: 1+0x60}
      - {series: 'cairn_oldest_uncovered_age_seconds{job="cairn",instance="a",partition="0"}', values: 35+0x60}
      - {series: 'cairn_equivocations_total{job="cairn",instance="a",partition="0"}', values: 3+0x60}
      - {series: 'cairn_partition_error{job="cairn",instance="a",partition="0"}', values: 0+0x60}
      - {series: 'cairn_unavailable_chains{job="cairn",instance="a",partition="0",state="stopped"}', values: 0+0x60}
      - {series: 'cairn_unavailable_chains{job="cairn",instance="a",partition="0",state="refused"}', values: 0+0x60}
      - {series: 'cairn_disk_free_bytes{job="cairn",instance="a"}', values: 1000000-100x60}
      - {series: 'cairn_batch_age_seconds{job="cairn",instance="b",partition="0"}', values: 2+0x60}
      - {series: 'cairn_storage_failed{job="cairn",instance="b"}', values: 0+0x60}
      - {series: 'cairn_warning{job="cairn",instance="b",kind="resources"}', values: 0+0x60}
      - {series: 'cairn_warning{job="cairn",instance="b",kind="duplicate_key"}', values: 0+0x60}
      - {series: 'cairn_warning{job="cairn",instance="b",kind="nodes_file"}', values: 0+0x60}
      - {series: 'cairn_settlement_seconds_bucket{job="cairn",instance="a",partition="0",le="1.0"}', values: 0+1000x60}
      - {series: 'cairn_settlement_seconds_bucket{job="cairn",instance="a",partition="0",le="2.5"}', values: 0+1000x60}
      - {series: 'cairn_settlement_seconds_bucket{job="cairn",instance="a",partition="0",le="+Inf"}', values: 0+1000x60}
      - {series: 'cairn_voting{job="cairn",instance="c",partition="1"}', values: 1+0x60}
      - {series: 'cairn_typical_work_seconds{job="cairn",instance="c",partition="1",resource="disk"}', values: 0.002+0x60}
      - {series: 'cairn_voting{job="cairn",instance="d",partition="1"}', values: 1+0x60}
      - {series: 'cairn_typical_work_seconds{job="cairn",instance="d",partition="1",resource="disk"}', values: 0.002+0x60}
      - {series: 'cairn_voting{job="cairn",instance="e",partition="1"}', values: 1+0x60}
      - {series: 'cairn_typical_work_seconds{job="cairn",instance="e",partition="1",resource="disk"}', values: 0.015+0x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples: []
  - name: every alert fires on its fault
    interval: 1m
    input_series:
      - {series: 'up{job="cairn",instance="a"}', values: 0+0x60}
      - {series: 'cairn_ready{job="cairn",instance="a"}', values: 0+0x60}
      - {series: 'cairn_log_missing_batches{job="cairn",instance="a",partition="0"}', values: 3+0x60}
      - {series: 'cairn_archives_configured{job="cairn",instance="a"}', values: 1+0x60}
      - {series: 'cairn_unarchived_batches{job="cairn",instance="a",partition="0"}', values: 5000+0x60}
      - {series: 'cairn_oldest_undelivered_age_seconds{job="cairn",instance="a",partition="0"}', values: 45+0x60}
      - {series: 'cairn_batch_age_seconds{job="cairn",instance="a",partition="0"}', values: 20+0x60}
      - {series: 'cairn_voting{job="cairn",instance="a",partition="0"}', values: 1+0x60}
      - {series: 'cairn_margin_missed{job="cairn",instance="a",partition="0"}', values: 1+0x60}
      - {series: 'cairn_oldest_uncovered_age_seconds{job="cairn",instance="a",partition="0"}', values: 200+0x60}
      - {series: 'cairn_equivocations_total{job="cairn",instance="a",partition="0"}', values: 0+1x60}
      - {series: 'cairn_partition_error{job="cairn",instance="a",partition="0"}', values: 1+0x60}
      - {series: 'cairn_unavailable_chains{job="cairn",instance="a",partition="0",state="stopped"}', values: 1+0x60}
      - {series: 'cairn_unavailable_chains{job="cairn",instance="a",partition="0",state="refused"}', values: 1+0x60}
      - {series: 'cairn_disk_free_bytes{job="cairn",instance="a"}', values: 1000000-1000x60}
      - {series: 'cairn_batch_age_seconds{job="cairn",instance="b",partition="0"}', values: 90+0x60}
      - {series: 'cairn_storage_failed{job="cairn",instance="b"}', values: 1+0x60}
      - {series: 'cairn_warning{job="cairn",instance="b",kind="resources"}', values: 1+0x60}
      - {series: 'cairn_warning{job="cairn",instance="b",kind="duplicate_key"}', values: 1+0x60}
      - {series: 'cairn_warning{job="cairn",instance="b",kind="nodes_file"}', values: 1+0x60}
      - {series: 'cairn_settlement_seconds_bucket{job="cairn",instance="a",partition="0",le="1.0"}', values: 0+950x60}
      - {series: 'cairn_settlement_seconds_bucket{job="cairn",instance="a",partition="0",le="2.5"}', values: 0+1000x60}
      - {series: 'cairn_settlement_seconds_bucket{job="cairn",instance="a",partition="0",le="+Inf"}', values: 0+1000x60}
      - {series: 'cairn_voting{job="cairn",instance="c",partition="1"}', values: 1+0x60}
      - {series: 'cairn_typical_work_seconds{job="cairn",instance="c",partition="1",resource="disk"}', values: 0.002+0x60}
      - {series: 'cairn_voting{job="cairn",instance="d",partition="1"}', values: 1+0x60}
      - {series: 'cairn_typical_work_seconds{job="cairn",instance="d",partition="1",resource="disk"}', values: 0.002+0x60}
      - {series: 'cairn_voting{job="cairn",instance="e",partition="1"}', values: 1+0x60}
      - {series: 'cairn_typical_work_seconds{job="cairn",instance="e",partition="1",resource="disk"}', values: 0.02+0x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="CairnDeliveryStalled"}', value: 1}
          - {labels: '{alertname="CairnPartitionStalled"}', value: 1}
          - {labels: '{alertname="CairnDurabilityMarginLost"}', value: 1}
          - {labels: '{alertname="CairnCheckpointsOverdue"}', value: 1}
          - {labels: '{alertname="CairnHistoryMissing"}', value: 1}
          - {labels: '{alertname="CairnArchiveLag"}', value: 1}
          - {labels: '{alertname="CairnEquivocation"}', value: 1}
          - {labels: '{alertname="CairnNodeDown"}', value: 1}
          - {labels: '{alertname="CairnNodeNotReady"}', value: 1}
          - {labels: '{alertname="CairnNodeBehind"}', value: 1}
          - {labels: '{alertname="CairnStorageFailed"}', value: 1}
          - {labels: '{alertname="CairnPartitionStopped"}', value: 1}
          - {labels: '{alertname="CairnChainsStopped"}', value: 1}
          - {labels: '{alertname="CairnChainsRefused"}', value: 1}
          - {labels: '{alertname="CairnDiskFillingUp"}', value: 1}
          - {labels: '{alertname="CairnAdmissionThrottled"}', value: 1}
          - {labels: '{alertname="CairnDuplicateKey"}', value: 1}
          - {labels: '{alertname="CairnNodeWarning"}', value: 1}
          - {labels: '{alertname="CairnSettlementSlow"}', value: 1}
          - {labels: '{alertname="CairnMemberSlow"}', value: 1}
