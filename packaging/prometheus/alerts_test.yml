# Each test has one series that must fire its alert and one that must not.
# The tests of internal/ops/monitor also evaluate the rules on the metrics of clusters with faults.
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - interval: 30s
    input_series:
      - {series: 'leasekv_tolerated_failures{job="leasekv",machine="m1",shard="0",node="1"}', values: 0x40}
      - {series: 'leasekv_tolerated_failures{job="leasekv",machine="m1",shard="1",node="2"}', values: 1x40}
    alert_rule_test:
      - alertname: LeasekvNoFailureTolerated
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: critical, shard: "0"}
            exp_annotations: {summary: "Shard 0 stops if one more node fails."}
  - interval: 30s
    input_series:
      - {series: 'leasekv_reads_total{job="leasekv",machine="m1",shard="0",node="1",outcome="refused"}', values: 0+5x40}
      - {series: 'leasekv_reads_total{job="leasekv",machine="m1",shard="1",node="2",outcome="refused"}', values: 9x40}
      - {series: 'leasekv_writes_total{job="leasekv",machine="m1",shard="0",node="1",outcome="refused"}', values: 0x40}
      - {series: 'leasekv_writes_total{job="leasekv",machine="m1",shard="1",node="2",outcome="refused"}', values: 0x40}
    alert_rule_test:
      - alertname: LeasekvRequestsFailing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: critical, shard: "0"}
            exp_annotations: {summary: "Shard 0 refuses requests or cannot confirm writes."}
  - interval: 30s
    input_series:
      - {series: 'up{job="leasekv",instance="a"}', values: 0x40}
      - {series: 'up{job="leasekv",instance="b"}', values: 1x40}
    alert_rule_test:
      - alertname: LeasekvMachineDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, instance: "a"}
            exp_annotations: {summary: "The supervisor at a does not respond."}
  - interval: 30s
    input_series:
      - {series: 'leasekv_elections_won_total{job="leasekv",machine="m1",shard="0",node="1",cause="release"}', values: 0+1x40}
      - {series: 'leasekv_elections_won_total{job="leasekv",machine="m1",shard="1",node="2",cause="transfer"}', values: 0+1x40}
    alert_rule_test:
      - alertname: LeasekvFrequentElections
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, shard: "0"}
            exp_annotations: {summary: "Shard 0 had more than 3 unplanned elections in 15 minutes."}
  - interval: 30s
    input_series:
      - {series: 'leasekv_certificate_expiry_timestamp_seconds{job="leasekv",machine="m1"}', values: 86400x40}
      - {series: 'leasekv_certificate_expiry_timestamp_seconds{job="leasekv",machine="m2"}', values: 8640000x40}
    alert_rule_test:
      - alertname: LeasekvCertificateExpiring
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, machine: "m1"}
            exp_annotations: {summary: "The certificate of machine m1 expires within 21 days."}
  - interval: 30s
    input_series:
      - {series: 'leasekv_security_reload_failed{job="leasekv",machine="m1"}', values: 1x40}
      - {series: 'leasekv_security_reload_failed{job="leasekv",machine="m2"}', values: 0x40}
    alert_rule_test:
      - alertname: LeasekvSecurityReloadFailed
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, machine: "m1"}
            exp_annotations: {summary: "The security files of machine m1 are invalid, so its nodes cannot restart."}
  - interval: 30s
    input_series:
      - {series: 'leasekv_state_memory_bytes{job="leasekv",shard="0"}', values: 90x40}
      - {series: 'leasekv_state_memory_bytes{job="leasekv",shard="1"}', values: 70x40}
      - {series: 'leasekv_state_memory_limit_bytes{job="leasekv",shard="0"}', values: 100x40}
      - {series: 'leasekv_state_memory_limit_bytes{job="leasekv",shard="1"}', values: 100x40}
    alert_rule_test:
      - alertname: LeasekvMemoryNearLimit
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, shard: "0"}
            exp_annotations: {summary: "Shard 0 uses more than 80% of memory_limit_mib, at which it refuses debits."}
  - interval: 30s
    input_series:
      - {series: 'leasekv_machine_memory_available_bytes{job="leasekv",machine="m1"}', values: 150x40}
      - {series: 'leasekv_machine_memory_available_bytes{job="leasekv",machine="m2"}', values: 250x40}
      - {series: 'leasekv_machine_memory_required_bytes{job="leasekv",machine="m1"}', values: 100x40}
      - {series: 'leasekv_machine_memory_required_bytes{job="leasekv",machine="m2"}', values: 100x40}
    alert_rule_test:
      - alertname: LeasekvMachineMemoryLow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, machine: "m1"}
            exp_annotations: {summary: "Machine m1 has less than twice the available memory at which its shards refuse debits."}
  - interval: 5s
    input_series:
      - {series: 'up{job="leasekv",instance="a"}', values: 1x4 0x40}
      - {series: 'up{job="leasekv",instance="b"}', values: 1x20 0x24}
    alert_rule_test:
      - {alertname: LeasekvClusterDown, eval_time: 90s}
      - alertname: LeasekvClusterDown
        eval_time: 130s
        exp_alerts:
          - exp_labels: {job: leasekv, severity: critical}
            exp_annotations: {summary: "No machine of the cluster responds."}
  # Service discovery removes the targets of a stopped cluster.
  - interval: 5s
    input_series:
      - {series: 'up{job="leasekv",instance="a"}', values: 1x4 stale}
    alert_rule_test:
      - alertname: LeasekvClusterDown
        eval_time: 50s
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No machine of the cluster responds."}
  # Shard 0 has a lease and cannot write. Shard 1 has a leader of an earlier release. Shard 2 fails over within 15 s.
  - interval: 5s
    input_series:
      - {series: 'up{job="leasekv",instance="m4:7060"}', values: 0x9}
      - {series: 'leasekv_node_up{job="leasekv",shard="0"}', values: 1x9}
      - {series: 'leasekv_node_up{job="leasekv",shard="1"}', values: 1x9}
      - {series: 'leasekv_node_up{job="leasekv",shard="2"}', values: 1x9}
      - {series: 'leasekv_lease_remaining_seconds{job="leasekv",shard="0"}', values: 2x9}
      - {series: 'leasekv_lease_remaining_seconds{job="leasekv",shard="1"}', values: 2x9}
      - {series: 'leasekv_can_read{job="leasekv",shard="0"}', values: 1x9}
      - {series: 'leasekv_can_write{job="leasekv",shard="0"}', values: 0x9}
      - {series: 'leasekv_can_read{job="leasekv",shard="2"}', values: 1x9}
      - {series: 'leasekv_can_write{job="leasekv",shard="2"}', values: 1x2 0x3 1x2}
      - {series: 'leasekv_problem{job="leasekv",shard="0",machine="m3",kind="disk_stalled"}', values: 1x9}
      - {series: 'leasekv_problem{job="leasekv",shard="0",kind="commit_stalled"}', values: 1x9}
    alert_rule_test:
      - {alertname: LeasekvReadsUnavailable, eval_time: 30s}
      - alertname: LeasekvWritesUnavailable
        eval_time: 30s
        exp_alerts:
          - exp_labels: {job: leasekv, severity: critical, shard: "0"}
            exp_annotations: {summary: "Shard 0 commits no writes that add data.", causes: "commit_stalled; m3: disk_stalled; m4:7060: down; see leasekv status."}
  - interval: 5s
    input_series:
      - {series: 'leasekv_read_duration_seconds_bucket{job="leasekv",machine="m1",le="0.005"}', values: 0+980x200}
      - {series: 'leasekv_read_duration_seconds_bucket{job="leasekv",machine="m1",le="1"}', values: 0+1000x200}
      - {series: 'leasekv_read_duration_seconds_bucket{job="leasekv",machine="m1",le="+Inf"}', values: 0+1000x200}
      - {series: 'leasekv_read_duration_seconds_bucket{job="leasekv",machine="m2",le="0.005"}', values: 0+995x200}
      - {series: 'leasekv_read_duration_seconds_bucket{job="leasekv",machine="m2",le="1"}', values: 0+1000x200}
      - {series: 'leasekv_read_duration_seconds_bucket{job="leasekv",machine="m2",le="+Inf"}', values: 0+1000x200}
    alert_rule_test:
      - alertname: LeasekvSlowReads
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, machine: "m1"}
            exp_annotations: {summary: "More than 1% of the reads on machine m1 take over 5 ms."}
  - interval: 5s
    input_series:
      - {series: 'leasekv_write_duration_seconds_bucket{job="leasekv",machine="m1",le="0.25"}', values: 0+980x200}
      - {series: 'leasekv_write_duration_seconds_bucket{job="leasekv",machine="m1",le="1"}', values: 0+1000x200}
      - {series: 'leasekv_write_duration_seconds_bucket{job="leasekv",machine="m1",le="+Inf"}', values: 0+1000x200}
      - {series: 'leasekv_write_duration_seconds_bucket{job="leasekv",machine="m2",le="0.25"}', values: 0+995x200}
      - {series: 'leasekv_write_duration_seconds_bucket{job="leasekv",machine="m2",le="1"}', values: 0+1000x200}
      - {series: 'leasekv_write_duration_seconds_bucket{job="leasekv",machine="m2",le="+Inf"}', values: 0+1000x200}
    alert_rule_test:
      - alertname: LeasekvSlowWrites
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, machine: "m1"}
            exp_annotations: {summary: "More than 1% of the writes that machine m1 leads take over 250 ms."}
  # The disk of m1 alternates between slow and stalled. m5 has one crash, and loads for a minute.
  - interval: 30s
    input_series:
      - {series: 'leasekv_problem{job="leasekv",machine="m1",kind="disk_slow",class="degraded"}', values: 1 stale 1 stale 1 stale 1}
      - {series: 'leasekv_problem{job="leasekv",machine="m1",kind="disk_stalled",class="failed"}', values: _ 1 stale 1 stale 1 stale}
      - {series: 'leasekv_problem{job="leasekv",machine="m2",kind="isolated",class="failed"}', values: 1x6}
      - {series: 'leasekv_problem{job="leasekv",machine="m3",kind="clock_drift",class="unsafe"}', values: 1x6}
      - {series: 'leasekv_problem{job="leasekv",machine="m4",kind="recovering",class="waiting"}', values: 1x24}
      - {series: 'leasekv_problem{job="leasekv",machine="m5",kind="crashed",class="degraded"}', values: 1x2 stale}
      - {series: 'leasekv_problem{job="leasekv",machine="m5",kind="loading",class="waiting"}', values: 1x1 stale}
    alert_rule_test:
      - alertname: LeasekvMachineDegraded
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, machine: "m1"}
            exp_annotations: {summary: "Machine m1 is degraded.", causes: "disk_slow; see leasekv status."}
      - alertname: LeasekvMachineFailing
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, machine: "m2"}
            exp_annotations: {summary: "Machine m2 needs repair.", causes: "isolated; see leasekv status."}
      - alertname: LeasekvMachineUnsafe
        eval_time: 5s
        exp_alerts:
          - exp_labels: {job: leasekv, severity: critical, machine: "m3"}
            exp_annotations: {summary: "Machine m3 may cause wrong answers.", causes: "clock_drift; see leasekv status."}
      - alertname: LeasekvNodesNotReady
        eval_time: 11m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, machine: "m4"}
            exp_annotations: {summary: "Nodes on machine m4 have not caught up for 10 minutes.", causes: "recovering; see leasekv status."}
