# Prometheus alert rules for nodes scraped under the job name "remint".
# docs/operations.md says what to do after each alert.
groups:
  - name: remint
    rules:
      - alert: RemintNodeDown
        expr: up{job="remint"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} does not serve /metrics"}

      - alert: RemintNodeRestarting
        expr: changes(process_start_time_seconds{job="remint"}[15m]) > 3
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} restarted {{ $value }} times in 15 minutes"}

      - alert: RemintUpgradeRequired
        expr: remint_rules_unsupported == 1
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has no binary for the network's epoch and signs nothing"}

      - alert: RemintNodeNotReady
        expr: remint_serving == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has not been serving for 15 minutes"}

      - alert: RemintStageStalled
        expr: max by (stage, awaited_role) (remint_stalled) == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The {{ $labels.stage }} stage waits for {{ $labels.awaited_role }} nodes"}

      # The operator and contact are untrusted. They stay out of the summary, which receivers may render as markup.
      - alert: RemintNodeMissing
        expr: max by (peer, operator, contact) (remint_missing_node)
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "A stalled stage waits for {{ $labels.peer }}"}

      - alert: RemintNodeAbsent
        expr: max by (peer, operator, contact) (remint_absent_node)
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.peer }} has been absent for 10 minutes"}

      # An idle network also seals blocks, so a constant height is always a fault. idelta compares the last two
      # samples, which works for any scrape interval up to 2 minutes.
      - alert: RemintSealingStalled
        expr: idelta(remint_sealing_height[5m]) == 0 or idelta(remint_replica_sealed_height[5m]) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The sealed height of {{ $labels.instance }} is not rising"}

      # 100 blocks are 5 s at the default least block interval.
      - alert: RemintSealLag
        expr: remint_consensus_finalized_height - remint_sealing_height > 100
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} finalized blocks are not sealed on {{ $labels.instance }}"}

      - alert: RemintDiskFilling
        expr: remint_disk_available_bytes < 0.1 * remint_disk_size_bytes or predict_linear(remint_disk_available_bytes[1h], 12 * 3600) < 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} is 90% full, or fills within 12 hours"}

      # Failures must last for minutes, or recur within two hours. A segment has 1,024 heights.
      - alert: RemintArchiveFailing
        expr: >-
          increase(remint_archive_failures_total[3m]) > 0 or increase(remint_archive_index_failures_total[3m]) > 0
          or increase(remint_archive_failures_total[10m]) > 0 and increase(remint_archive_failures_total[2h] offset 15m) > 0
          or increase(remint_archive_index_failures_total[10m]) > 0 and increase(remint_archive_index_failures_total[2h] offset 15m) > 0
          or remint_archive_pending_heights > 10000 and delta(remint_archive_pending_heights[30m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot write or verify its archive"}

      - alert: RemintArchiveLoss
        expr: increase(remint_archive_lost_heights_total[1h]) > 0 or remint_archive_missing_heights > 0
        labels: {severity: warning}
        annotations: {summary: "The archive of {{ $labels.instance }} lacks or has lost segments"}

      - alert: RemintHistoryMissing
        expr: remint_replica_missing_heights > 0 and delta(remint_replica_missing_heights[10m]) >= 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot fetch {{ $value }} sealed heights"}

      - alert: RemintExecutorConvicted
        expr: delta(remint_consensus_convicted_executors[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "Consensus convicted an executor"}

      - alert: RemintVerifierConvicted
        expr: delta(remint_consensus_convicted_verifiers[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "Consensus convicted a verifier"}

      - alert: RemintDrawBudgetLow
        expr: remint_consensus_spent_draws > 344
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Voids have spent {{ $value }} of the budget's 688 draws"}

      - alert: RemintVerifiersDemoted
        expr: remint_executor_flagged_verifiers > 0
        for: 30m
        labels: {severity: info}
        annotations: {summary: "{{ $value }} verifiers are demoted for silence"}

      - alert: RemintGatewayRefusing
        expr: sum without (code) (rate(remint_gateway_refused_total[5m])) > 0.05 * rate(remint_gateway_submitted_total[5m])
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refuses more than 5% of the transactions"}
