# Prometheus alert rules. They expect the scrape job to be named "fairbuzz"; see docs/operations.md.
groups:
  - name: fairbuzz
    rules:
      - alert: FairbuzzNodeDown
        expr: up{job="fairbuzz"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes. Check `fairbuzz status` for shards at risk."
      - alert: FairbuzzNodeNotReady
        expr: fairbuzz_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has been starting or recovering for 5 minutes."
      - alert: FairbuzzShardWithoutLeader
        expr: fairbuzz_replication_replicas_leaderless > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds a replica without a leader, whose rooms get no rulings. Bring back a quorum."
      - alert: FairbuzzReplicaRecoveryStalled
        expr: fairbuzz_replication_replicas_recovering > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a replica that has not caught up. Check that the other replicas are up."
      - alert: FairbuzzFrequentElections
        expr: increase(fairbuzz_replication_elections_won_total[10m]) > 20
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} won over 20 elections in 10 minutes. Check the network, disks and CPU steal."
      - alert: FairbuzzLateAnswerWouldHaveWon
        expr: increase(fairbuzz_answers_late_winners_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refused a late answer that would have won. Consider a larger min_allowance_ms."
      - alert: FairbuzzRulingWithoutWinner
        expr: increase(fairbuzz_ruling_wait_seconds_count{close_reason="time_limit"}[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} ended a question at the time limit, without a winner. Look for an overload or an outage."
      - alert: FairbuzzSlowRulings
        expr: histogram_quantile(0.99, rate(fairbuzz_ruling_wait_seconds_bucket{close_reason="all_responded"}[5m])) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} needs over 250 ms at p99 to commit a ruling after the last answer. Check its disk and CPU."
      - alert: FairbuzzManyDelayRefusals
        expr: sum by (instance) (rate(fairbuzz_answers_refused_total{reason=~"late|excessive_delay"}[10m]))
          > 0.01 * sum by (instance) (rate(fairbuzz_answers_accepted_total[10m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses over 1% of answers for their delay."
      - alert: FairbuzzGatewayPauses
        expr: rate(fairbuzz_gateway_pauses_seconds_sum[5m]) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has event loops that are paused for over 50 ms a second. Check CPU steal and swap, or add nodes."
      - alert: FairbuzzShardQueueBacklog
        expr: fairbuzz_shard_queue_depth > 1000
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has over 1,000 queued shard tasks. Add nodes."
      - alert: FairbuzzConnectionLimitNear
        expr: fairbuzz_gateway_player_connections + fairbuzz_gateway_standby_connections > 0.8 * fairbuzz_gateway_player_connections_limit
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over 80% of its player connections, standbys included. Add nodes."
      - alert: FairbuzzSeatLimitNear
        expr: fairbuzz_seat_budget_usage > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over 80% of its seats. Add nodes, or raise the heap of all nodes."
      - alert: FairbuzzDiskNearlyFull
        expr: disk_free_bytes{job="fairbuzz"} < 0.15 * disk_total_bytes
          or predict_linear(disk_free_bytes{job="fairbuzz"}[1h], 6 * 3600) < 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has under 15% or 6 hours of disk space left. A node halts on a full disk."
      - alert: FairbuzzArchiveBehind
        expr: fairbuzz_archive_lag_seconds > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The continuous backup lacks events of {{ $labels.instance }} that are over 30 s old. Check `fairbuzz backup --follow`."
      - alert: FairbuzzReplicasDiffer
        expr: fairbuzz_replication_replicas_mismatched > 0
        labels: {severity: critical}
        annotations:
          summary: "A replica on {{ $labels.instance }} differs from another member of its group. `fairbuzz status` names both."
      - alert: FairbuzzReloadFailed
        expr: fairbuzz_reload_failed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has an invalid key or certificate file. `fairbuzz status` names the cause."
      - alert: FairbuzzCertificateExpiring
        expr: fairbuzz_tls_certificate_renewal_due == 1
        labels: {severity: warning}
        annotations:
          summary: "The TLS certificate of {{ $labels.instance }} expires soon or has expired. Renew it."
