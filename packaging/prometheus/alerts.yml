# Prometheus alert rules for nodes that are scraped under the job name "cairn".
# Each runbook annotation is a path in the repository and in the release archive.
groups:
  - name: cairn-network
    rules:
      - alert: CairnDeliveryStalled
        expr: quantile by (job, partition) (0.5, cairn_oldest_undelivered_age_seconds) > 30
        labels: {severity: critical}
        annotations:
          summary: "Partition {{ $labels.partition }} has a message that is undelivered after {{ $value | humanizeDuration }}"
          runbook: docs/operating/runbook.md#cairndeliverystalled

      - alert: CairnPartitionStalled
        expr: min by (job, partition) (cairn_batch_age_seconds) > 15
        labels: {severity: critical}
        annotations:
          summary: "No monitored node has a batch of partition {{ $labels.partition }} from the last {{ $value | humanizeDuration }}"
          runbook: docs/operating/runbook.md#cairnpartitionstalled

      - alert: CairnDurabilityMarginLost
        expr: quantile by (job, partition) (0.5, avg_over_time(cairn_margin_missed[2m]) and cairn_voting == 1) > 0.2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Certificates of partition {{ $labels.partition }} lack the durability margin"
          runbook: docs/operating/runbook.md#cairndurabilitymarginlost

      - alert: CairnSettlementSlow
        expr: quantile by (job, partition) (0.5, histogram_quantile(0.99, rate(cairn_settlement_seconds_bucket[2m])) > 0) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The slowest 1% of the credits of partition {{ $labels.partition }} take over {{ $value | humanizeDuration }}"
          runbook: docs/operating/runbook.md#cairnsettlementslow

      - alert: CairnCheckpointsOverdue
        expr: quantile by (job, partition) (0.5, cairn_oldest_uncovered_age_seconds) > 120
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Partition {{ $labels.partition }} has a change without a checkpoint after {{ $value | humanizeDuration }}"
          runbook: docs/operating/runbook.md#cairncheckpointsoverdue

      - alert: CairnHistoryMissing
        expr: cairn_log_missing_batches > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot read {{ $value }} batches of partition {{ $labels.partition }}"
          runbook: docs/operating/runbook.md#cairnhistorymissing

      - alert: CairnArchiveLag
        expr: max by (job, partition) (cairn_unarchived_batches and on (job, instance) cairn_archives_configured == 1) > 600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Partition {{ $labels.partition }} has {{ $value }} batches that too few archives have stored"
          runbook: docs/operating/runbook.md#cairnarchivelag

      - alert: CairnEquivocation
        expr: max by (job, partition) (increase(cairn_equivocations_total[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "A member signed conflicting proposals or votes in partition {{ $labels.partition }}"
          runbook: docs/operating/runbook.md#cairnequivocation

  - name: cairn-node
    rules:
      - alert: CairnNodeDown
        expr: up{job="cairn"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
          runbook: docs/operating/runbook.md#cairnnodedown

      - alert: CairnNodeNotReady
        expr: cairn_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not been ready for 5 minutes"
          runbook: docs/operating/runbook.md#cairnnodenotready

      - alert: CairnNodeBehind
        expr: max by (job, instance) (cairn_batch_age_seconds - on (job, partition) group_left min by (job, partition) (cairn_batch_age_seconds)) > 30
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind the other nodes"
          runbook: docs/operating/runbook.md#cairnnodebehind

      - alert: CairnMemberSlow
        expr: >-
          max by (job, instance, resource) (
            (cairn_typical_work_seconds and on (job, instance, partition) cairn_voting == 1)
            > on (job, partition, resource) group_left
            3 * quantile by (job, partition, resource) (0.5, cairn_typical_work_seconds > 0 and on (job, instance, partition) cairn_voting == 1) + 0.01)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.resource }} of {{ $labels.instance }} needs {{ $value | humanizeDuration }}, over three times that of the median member"
          runbook: docs/operating/runbook.md#cairnmemberslow

      - alert: CairnStorageFailed
        expr: cairn_storage_failed == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has stopped after a full disk or a failed write"
          runbook: docs/operating/runbook.md#cairnstoragefailed

      - alert: CairnPartitionStopped
        expr: cairn_partition_error == 1 unless on (job, instance) cairn_storage_failed == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has stopped partition {{ $labels.partition }}"
          runbook: docs/operating/runbook.md#cairnpartitionstopped

      - alert: CairnChainsStopped
        expr: sum by (job, instance) (cairn_unavailable_chains{state="stopped"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has stopped {{ $value }} chains after a failed save, and prunes no log of theirs until it restarts"
          runbook: docs/operating/runbook.md#cairnchainsstopped

      - alert: CairnChainsRefused
        expr: sum by (job, instance) (cairn_unavailable_chains{state="refused"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value }} chains whose data does not match the certificate"
          runbook: docs/operating/runbook.md#cairnchainsrefused

      - alert: CairnDiskFillingUp
        expr: (cairn_disk_free_bytes / (-deriv(cairn_disk_free_bytes[1h]) > 0)) < 24 * 3600
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full in {{ $value | humanizeDuration }}"
          runbook: docs/operating/runbook.md#cairndiskfillingup

      - alert: CairnAdmissionThrottled
        expr: cairn_warning{kind="resources"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} admits no operations because it lacks disk space or memory"
          runbook: docs/operating/runbook.md#cairnadmissionthrottled

      - alert: CairnDuplicateKey
        expr: cairn_warning{kind="duplicate_key"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} sees two live processes with one key"
          runbook: docs/operating/runbook.md#cairnduplicatekey

      - alert: CairnNodeWarning
        expr: cairn_warning{kind!~"storage|resources|duplicate_key"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reports a problem of kind {{ $labels.kind }}"
          runbook: docs/operating/runbook.md#cairnnodewarning
