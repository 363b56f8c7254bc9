# Run with `promtool test rules deploy/alerts_test.yml`. The intervals are the defaults of Prometheus.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy network with one restart
    interval: 1m
    input_series:
      - {series: 'up{job="remint",instance="a"}', values: 1x9 0 1x20}
      - {series: 'remint_serving{instance="a"}', values: 1x9 stale 0 1x19}
      - {series: 'remint_sealing_height{instance="a"}', values: 0+1200x30}
      - {series: 'remint_consensus_finalized_height{instance="a"}', values: 5+1200x30}
      - {series: 'remint_replica_sealed_height{instance="b"}', values: 0+1200x9 _ _ 14400+1200x18}
      - {series: 'remint_stalled{instance="a",stage="ordering",awaited_role="consensus"}', values: 0x30}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[30m])', eval_time: 30m, exp_samples: []}

  - name: a healthy network whose scrapes fall between the evaluations
    interval: 61s
    input_series:
      - {series: 'remint_sealing_height{instance="a"}', values: 0+1200x30}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[30m])', eval_time: 30m, exp_samples: []}

  - name: sealing stops
    interval: 1m
    input_series:
      - {series: 'remint_sealing_height{instance="a"}', values: 0+1200x5 6000x10}
      - {series: 'remint_replica_sealed_height{instance="b"}', values: 0+1200x5 6000x10}
    alert_rule_test:
      - alertname: RemintSealingStalled
        eval_time: 8m
        exp_alerts:
          - {exp_labels: {severity: critical, instance: a}, exp_annotations: {summary: The sealed height of a is not rising}}
          - {exp_labels: {severity: critical, instance: b}, exp_annotations: {summary: The sealed height of b is not rising}}

  - name: a collector outage, during which empty blocks are sealed
    interval: 1m
    input_series:
      - {series: 'remint_sealing_height{instance="a"}', values: 0+1200x10}
      - {series: 'remint_stalled{instance="a",stage="collection",awaited_role="collector"}', values: 0x4 1x5}
      - {series: 'remint_stalled{instance="b",stage="collection",awaited_role="collector"}', values: 0x4 1x5}
      - series: 'remint_missing_node{instance="a",stage="collection",peer="collector-3",address="c:1",operator="Acme",contact="ops@example.com"}'
        values: _x5 1x5
    alert_rule_test:
      - {alertname: RemintStageStalled, eval_time: 4m}
      - alertname: RemintStageStalled
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, stage: collection, awaited_role: collector}
            exp_annotations: {summary: The collection stage waits for collector nodes}
      - alertname: RemintNodeMissing
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, peer: collector-3, operator: Acme, contact: ops@example.com}
            exp_annotations: {summary: A stalled stage waits for collector-3}

  - name: a member stays down without a stall
    interval: 1m
    input_series:
      - {series: 'remint_absent_node{instance="a",peer="consensus-3",operator="Acme",contact="ops@example.com"}', values: 1x20}
    alert_rule_test:
      - alertname: RemintNodeAbsent
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, peer: consensus-3, operator: Acme, contact: ops@example.com}
            exp_annotations: {summary: consensus-3 has been absent for 10 minutes}

  - name: nodes that never start, or never become ready
    interval: 1m
    input_series:
      - {series: 'up{job="remint",instance="a"}', values: 0x20}
      - {series: 'up{job="remint",instance="b"}', values: 1x20}
      - {series: 'remint_serving{instance="b"}', values: 0x20}
    alert_rule_test:
      - alertname: RemintNodeDown
        eval_time: 2m
        exp_alerts:
          - {exp_labels: {severity: critical, job: remint, instance: a}, exp_annotations: {summary: a does not serve /metrics}}
      - alertname: RemintNodeNotReady
        eval_time: 16m
        exp_alerts:
          - {exp_labels: {severity: warning, instance: b}, exp_annotations: {summary: b has not been serving for 15 minutes}}

  - name: one archive loses a segment that is repaired between two scrapes, and another lacks one from the start
    interval: 1m
    input_series:
      - {series: 'remint_archive_lost_heights_total{instance="a"}', values: 0x5 1024x10}
      - {series: 'remint_archive_missing_heights{instance="a"}', values: 0x15}
      - {series: 'remint_archive_missing_heights{instance="b"}', values: 1024x15}
      - {series: 'remint_archive_missing_heights{instance="c"}', values: 0x15}
    alert_rule_test:
      - alertname: RemintArchiveLoss
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: The archive of a lacks or has lost segments}
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: The archive of b lacks or has lost segments}

  - name: an archive fails once
    interval: 1m
    input_series:
      - {series: 'remint_archive_failures_total{instance="a"}', values: 0x5 1x40}
      - {series: 'remint_archive_index_failures_total{instance="a"}', values: 0x5 1x40}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="RemintArchiveFailing",alertstate="firing"}[45m])', eval_time: 45m, exp_samples: []}

  - name: one archive fails continuously, and another at each listing
    interval: 1m
    input_series:
      - {series: 'remint_archive_failures_total{instance="a"}', values: 0x35 1+1x10}
      - {series: 'remint_archive_index_failures_total{instance="b"}', values: 0x5 1x29 2x10}
    alert_rule_test:
      - alertname: RemintArchiveFailing
        eval_time: 42m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: a cannot write or verify its archive}
          - exp_labels: {instance: b, severity: warning}
            exp_annotations: {summary: b cannot write or verify its archive}

  - name: a settled void, and then voids that spend half of the draw budget
    interval: 1m
    input_series:
      - {series: 'remint_consensus_spent_draws{instance="a"}', values: 0 384 0x2 384x5}
    alert_rule_test:
      - {alertname: RemintDrawBudgetLow, eval_time: 2m}
      - alertname: RemintDrawBudgetLow
        eval_time: 8m
        exp_alerts:
          - {exp_labels: {severity: critical, instance: a}, exp_annotations: {summary: "Voids have spent 384 of the budget's 688 draws"}}
