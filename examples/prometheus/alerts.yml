# Alert rules for Fieldlock. They assume the scrape job "fieldlock" of prometheus.yml, and one cluster.
groups:
  - name: fieldlock
    rules:
      - alert: FieldlockServerDown
        expr: up{job="fieldlock"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer. Restart or replace it."}
      - alert: FieldlockServerNotReady
        expr: fieldlock_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is not ready. Its /readyz says why."}
      - alert: FieldlockServerDegraded
        expr: fieldlock_degraded{cause=~"slow_.*"} > 0 or increase(fieldlock_degradations_total[15m]) > 2
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is slower than its peers. Check its CPU, disk and network."}
      - alert: FieldlockLinkFailed
        expr: fieldlock_failed_links > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} reaches server {{ $labels.peer }} only through other servers."}
      - alert: FieldlockLinkSlow
        expr: fieldlock_slow_links > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The link of {{ $labels.instance }} to server {{ $labels.peer }} is slow or loses packets."}
      - alert: FieldlockNoFailureMargin
        expr: count(up{job="fieldlock"} == 0) >= max(fieldlock_failure_tolerance)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} servers are down. One more failure may stop shards."}
      - alert: FieldlockShardsUnavailable
        expr: max(fieldlock_shards) - sum(fieldlock_led_shards) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} shards have no leader. Run fieldlock cluster status."}
      - alert: FieldlockEventLoopStalled
        expr: fieldlock_event_loop_heartbeat_age_seconds > 10
        labels: {severity: critical}
        annotations: {summary: "An event loop of {{ $labels.instance }} does not run. Restart the server."}
      - alert: FieldlockEventLoopSaturated
        expr: rate(fieldlock_event_loop_cpu_seconds_total[5m]) > 0.9
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is at its limit. Run fieldlock top, or add servers."}
      - alert: FieldlockFrequentElections
        expr: increase(fieldlock_leaderships_lost_total[15m]) > 4 * (avg_over_time(fieldlock_led_shards[15m]) + 1)
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps losing leadership. Check its disk and network."}
      - alert: FieldlockSlowJournal
        expr: histogram_quantile(0.99, rate(fieldlock_journal_sync_duration_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Journal syncs on {{ $labels.instance }} take {{ $value | humanizeDuration }}."}
      - alert: FieldlockSlowCommits
        expr: histogram_quantile(0.99, rate(fieldlock_commit_duration_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Commits on {{ $labels.instance }} take {{ $value | humanizeDuration }}."}
      - alert: FieldlockFollowerLagging
        expr: sum by (follower) (fieldlock_follower_lag_entries) > 10000
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Server {{ $labels.follower }} lacks {{ $value }} committed entries."}
      - alert: FieldlockOperationsFailing
        expr: >
          sum(rate(fieldlock_operations_total{status=~"retry|unknown"}[5m]))
          / sum(rate(fieldlock_operations_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $value | humanizePercentage }} of the operations end without an answer."}
      - alert: FieldlockOverloaded
        expr: rate(fieldlock_refused_operations_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refuses operations. Run fieldlock top."}
      - alert: FieldlockSlowOperations
        expr: sum(rate(fieldlock_slow_operations_total[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Operations keep waiting. Run fieldlock slow-operations."}
      - alert: FieldlockClientsIgnoreRevokes
        expr: sum(increase(fieldlock_revoke_timeouts_total[10m])) > 10
        labels: {severity: warning}
        annotations: {summary: "Paused or cut-off clients delay writes. Run fieldlock slow-operations."}
      - alert: FieldlockDiskAlmostFull
        expr: fieldlock_disk_available_bytes / fieldlock_disk_capacity_bytes < 0.15
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left."}
      - alert: FieldlockDiskLow
        expr: fieldlock_disk_low == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has little room to compact its store. Delete files or add disk space."}
      - alert: FieldlockOutOfSpace
        expr: fieldlock_out_of_space == 1
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refuses new files with ENOSPC."}
      - alert: FieldlockQuotaExceeded
        expr: sum(rate(fieldlock_operations_total{status="EDQUOT"}[5m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Calls fail with EDQUOT. Run fieldlock quota list."}
      - alert: FieldlockRebuilding
        expr: fieldlock_rebuilding == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} found damaged data. Check its disk."}
      - alert: FieldlockDescriptorsAlmostExhausted
        expr: process_open_fds{job="fieldlock"} / process_max_fds > 0.8
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} will soon refuse clients. Raise its descriptor limit."}
