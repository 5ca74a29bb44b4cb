# Each test has one series that must fire its alert and one that must not.
rule_files: [alerts.yml]
tests:
  - interval: 30s
    input_series:
      - {series: 'leasekv_node_up{job="leasekv",machine="m1",shard="0",node="1"}', values: 0x40}
      - {series: 'leasekv_node_up{job="leasekv",machine="m1",shard="1",node="2"}', values: 1x40}
      - {series: 'leasekv_lease_remaining_seconds{job="leasekv",machine="m1",shard="1",node="2"}', values: 6x40}
    alert_rule_test:
      - alertname: LeasekvShardNotServing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: critical, shard: "0"}
            exp_annotations: {summary: "No node of shard 0 holds a lease; leasekv status says why."}
  # The only machine of shard 0 fails, and shard 1 is retired at the same time.
  - interval: 30s
    input_series:
      - {series: 'up{job="leasekv",instance="a"}', values: 1x10 0x30}
      - {series: 'leasekv_node_up{job="leasekv",machine="m1",shard="0",node="1"}', values: 1x10 stale}
      - {series: 'leasekv_node_up{job="leasekv",machine="m2",shard="1",node="2"}', values: 1x10 stale}
      - {series: 'leasekv_shard_configured{job="leasekv",machine="m2",shard="0"}', values: 1x40}
      - {series: 'leasekv_shard_configured{job="leasekv",machine="m2",shard="1"}', values: 1x10 stale}
    alert_rule_test:
      - alertname: LeasekvShardNotServing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: critical, shard: "0"}
            exp_annotations: {summary: "No node of shard 0 holds a lease; leasekv status says why."}
  - interval: 30s
    input_series:
      - {series: 'leasekv_state_diverged{job="leasekv",machine="m1",shard="0",node="1",follower="7"}', values: 1x40}
      - {series: 'leasekv_state_diverged{job="leasekv",machine="m1",shard="1",node="2",follower="7"}', values: 0x40}
    alert_rule_test:
      - alertname: LeasekvStateDiverged
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: critical, machine: "m1", shard: "0", node: "1", follower: "7"}
            exp_annotations: {summary: "Node 7 holds other data than the leader of shard 0."}
  - interval: 30s
    input_series:
      - {series: 'leasekv_events_total{job="leasekv",machine="m1",shard="0",node="1",event="drift-exceeded"}', values: 0+1x40}
      - {series: 'leasekv_events_total{job="leasekv",machine="m1",shard="1",node="2",event="drift-exceeded"}', values: 3x40}
    alert_rule_test:
      - alertname: LeasekvClockDrift
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: critical, machine: "m1", shard: "0", node: "1", event: "drift-exceeded"}
            exp_annotations: {summary: "Clock rates in shard 0 differ by more than max_clock_drift allows, so lease reads may be stale."}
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
      - {series: 'leasekv_node_up{job="leasekv",machine="m1",shard="0",node="1"}', values: 0x40}
      - {series: 'leasekv_node_up{job="leasekv",machine="m1",shard="1",node="2"}', values: 1x40}
    alert_rule_test:
      - alertname: LeasekvNodesDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, machine: "m1"}
            exp_annotations: {summary: "Nodes that do not respond on machine m1: 1."}
  - interval: 30s
    input_series:
      - {series: 'leasekv_node_up{job="leasekv",machine="m1",shard="0",node="1"}', values: 1x40}
      - {series: 'leasekv_node_up{job="leasekv",machine="m1",shard="1",node="2"}', values: 0x40}
      - {series: 'leasekv_node_ready{job="leasekv",machine="m1",shard="0",node="1"}', values: 0x40}
      - {series: 'leasekv_node_ready{job="leasekv",machine="m1",shard="1",node="2"}', values: 0x40}
    alert_rule_test:
      - alertname: LeasekvNodesNotReady
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, machine: "m1"}
            exp_annotations: {summary: "Nodes that load, recover or have no leader on machine m1: 1."}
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
      - {series: 'leasekv_replication_lag_entries{job="leasekv",machine="m1",shard="0",node="1",follower="7"}', values: 20000x40}
      - {series: 'leasekv_replication_lag_entries{job="leasekv",machine="m1",shard="1",node="2",follower="7"}', values: 5x40}
    alert_rule_test:
      - alertname: LeasekvReplicationLag
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, shard: "0", follower: "7"}
            exp_annotations: {summary: "Node 7 is more than 10,000 entries behind the leader of shard 0."}
  - interval: 30s
    input_series:
      - {series: 'leasekv_sync_pending_seconds{job="leasekv",machine="m1",shard="0",node="1"}', values: 9x40}
      - {series: 'leasekv_sync_pending_seconds{job="leasekv",machine="m2",shard="1",node="2"}', values: 0.01x40}
    alert_rule_test:
      - alertname: LeasekvSlowDisk
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, machine: "m1"}
            exp_annotations: {summary: "Log writes on machine m1 are slow or stalled."}
  - interval: 30s
    input_series:
      - {series: 'leasekv_leader{job="leasekv",machine="m1",shard="0",node="1"}', values: 1x40}
      - {series: 'leasekv_loop_lag_recent_max_seconds{job="leasekv",machine="m1",shard="0",node="1"}', values: 0.3x40}
      - {series: 'leasekv_leader{job="leasekv",machine="m2",shard="1",node="2"}', values: 0x40}
      - {series: 'leasekv_loop_lag_recent_max_seconds{job="leasekv",machine="m2",shard="1",node="2"}', values: 0.3x40}
    alert_rule_test:
      - alertname: LeasekvLoopLag
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, machine: "m1"}
            exp_annotations: {summary: "A leader's event loop on machine m1 keeps lagging by more than 100 ms, which delays reads."}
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
            exp_annotations: {summary: "Machine m1 has less than twice the available memory at which its nodes count as failed."}
  # All machines of shard 0 stop. Job leasekv-replaced loses its shard 0 while every machine responds.
  - interval: 30s
    input_series:
      - {series: 'up{job="leasekv",instance="a"}', values: 1x3 0x60}
      - {series: 'up{job="leasekv",instance="b"}', values: 1x64}
      - {series: 'leasekv_node_up{job="leasekv",machine="m1",shard="0",node="1"}', values: 1x3 stale}
      - {series: 'leasekv_lease_remaining_seconds{job="leasekv",machine="m1",shard="0",node="1"}', values: 6x3 stale}
      - {series: 'leasekv_node_up{job="leasekv",machine="m2",shard="1",node="2"}', values: 1x64}
      - {series: 'leasekv_lease_remaining_seconds{job="leasekv",machine="m2",shard="1",node="2"}', values: 6x64}
      - {series: 'up{job="leasekv-replaced",instance="c"}', values: 1x64}
      - {series: 'leasekv_node_up{job="leasekv-replaced",machine="m1",shard="0",node="1"}', values: 1x3 stale}
    alert_rule_test:
      - alertname: LeasekvShardNotServing
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: critical, shard: "0"}
            exp_annotations: {summary: "No node of shard 0 holds a lease; leasekv status says why."}
  - interval: 30s
    input_series:
      - {series: 'up{job="leasekv",instance="a"}', values: 0x40}
      - {series: 'up{job="leasekv",instance="b"}', values: 0x40}
      - {series: 'up{job="leasekv-other",instance="c"}', values: 0x40}
      - {series: 'up{job="leasekv-other",instance="d"}', values: 1x40}
    alert_rule_test:
      - alertname: LeasekvClusterDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: critical}
            exp_annotations: {summary: "No machine of leasekv responds."}
  - interval: 1m
    input_series:
      - {series: 'leasekv_node_up{job="leasekv",machine="m1",shard="0",node="1"}', values: 1 0 1 0 1 0 1 0 1 0 1 0 1 0 1 0}
      - {series: 'leasekv_node_ready{job="leasekv",machine="m1",shard="0",node="1"}', values: 0x15}
      - {series: 'leasekv_events_total{job="leasekv",machine="m2",shard="0",node="2",event="state-diverged"}', values: 0x9 1x5}
    alert_rule_test:
      - alertname: LeasekvNodesNotReady
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, machine: "m1"}
            exp_annotations: {summary: "Nodes that load, recover or have no leader on machine m1: 1."}
      - alertname: LeasekvStateDiverged
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: critical, machine: "m2", shard: "0", node: "2", event: "state-diverged"}
            exp_annotations: {summary: "A node has held other data than the leader of shard 0."}
  # Node 1 diverges a second time and restarts. Node 2 has not diverged again.
  - interval: 1m
    input_series:
      - {series: 'leasekv_events_total{job="leasekv",shard="0",node="1",event="state-diverged"}', values: 1x15}
      - {series: 'leasekv_cpu_seconds_total{job="leasekv",shard="0",node="1"}', values: 100+1x9 0+1x5}
      - {series: 'leasekv_events_total{job="leasekv",shard="0",node="2",event="state-diverged"}', values: 1x15}
      - {series: 'leasekv_cpu_seconds_total{job="leasekv",shard="0",node="2"}', values: 100+1x15}
    alert_rule_test:
      - alertname: LeasekvStateDiverged
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: critical, shard: "0", node: "1", event: "state-diverged"}
            exp_annotations: {summary: "A node has held other data than the leader of shard 0."}
  - interval: 30s
    input_series:
      - {series: 'leasekv_can_write{job="leasekv",shard="0"}', values: 0x40}
      - {series: 'leasekv_lease_remaining_seconds{job="leasekv",shard="0"}', values: 2x40}
      - {series: 'leasekv_can_write{job="leasekv",shard="1",node="1"}', values: 1x40}
      - {series: 'leasekv_can_write{job="leasekv",shard="1",node="2"}', values: 0x40}
      - {series: 'leasekv_lease_remaining_seconds{job="leasekv",shard="1",node="1"}', values: 2x40}
    alert_rule_test:
      - alertname: LeasekvWritesUnavailable
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: critical, shard: "0"}
            exp_annotations: {summary: "Shard 0 answers reads, but commits no writes that add data; leasekv status says why."}
  - interval: 30s
    input_series:
      - {series: 'leasekv_problem{job="leasekv",machine="m1",class="unsafe",kind="diverged"}', values: 1x40}
      - {series: 'leasekv_problem{job="leasekv",machine="m2",class="failed",kind="gateway_down"}', values: 1x40}
      - {series: 'leasekv_problem{job="leasekv",machine="m3",class="degraded",kind="disk_space_low"}', values: 1x40}
    alert_rule_test:
      - alertname: LeasekvMachineUnsafe
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: critical, machine: m1}
            exp_annotations: {summary: "Machine m1 may cause wrong answers, or has evidence of some.", causes: "diverged; see leasekv status."}
  - interval: 30s
    input_series:
      - {series: 'leasekv_problem{job="leasekv",machine="m1",class="unsafe",kind="diverged"}', values: 1x40}
      - {series: 'leasekv_problem{job="leasekv",machine="m2",class="failed",kind="gateway_down"}', values: 1x40}
      - {series: 'leasekv_problem{job="leasekv",machine="m3",class="degraded",kind="disk_space_low"}', values: 1x40}
    alert_rule_test:
      - alertname: LeasekvMachineFailing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, machine: m2}
            exp_annotations: {summary: "Machine m2 needs repair.", causes: "gateway_down; see leasekv status."}
  - interval: 30s
    input_series:
      - {series: 'leasekv_problem{job="leasekv",machine="m1",class="unsafe",kind="diverged"}', values: 1x40}
      - {series: 'leasekv_problem{job="leasekv",machine="m2",class="failed",kind="gateway_down"}', values: 1x40}
      - {series: 'leasekv_problem{job="leasekv",machine="m3",class="degraded",kind="disk_space_low"}', values: 1x40}
    alert_rule_test:
      - alertname: LeasekvMachineDegraded
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, machine: m3}
            exp_annotations: {summary: "Machine m3 is degraded.", causes: "disk_space_low; see leasekv status."}
  - interval: 30s
    input_series:
      - {series: 'leasekv_zone_needed{job="leasekv",shard="0",zone="z1"}', values: 1x40}
      - {series: 'leasekv_zone_needed{job="leasekv",shard="1",zone="z1"}', values: 1x40}
      - {series: 'leasekv_zone_needed{job="leasekv",shard="0",zone="z2"}', values: 0x40}
    alert_rule_test:
      - alertname: LeasekvZoneLossNotTolerated
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, zone: z1}
            exp_annotations: {summary: "Shards that stop if zone z1 is lost: 2."}
  - interval: 30s
    input_series:
      - {series: 'leasekv_machine_needed{job="leasekv",needed_machine="m1"}', values: 1x40}
      - {series: 'leasekv_machine_needed{job="leasekv",needed_machine="m2"}', values: 0x40}
    alert_rule_test:
      - alertname: LeasekvMachineLossNotTolerated
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, needed_machine: m1}
            exp_annotations: {summary: "Shards that stop if machine m1 is lost: 1."}
  - interval: 30s
    input_series:
      - {series: 'leasekv_read_duration_seconds_bucket{job="leasekv",machine="m1",le="0.001"}', values: 0+90x40}
      - {series: 'leasekv_read_duration_seconds_bucket{job="leasekv",machine="m1",le="1"}', values: 0+100x40}
      - {series: 'leasekv_read_duration_seconds_bucket{job="leasekv",machine="m1",le="+Inf"}', values: 0+100x40}
      - {series: 'leasekv_read_duration_seconds_bucket{job="leasekv",machine="m2",le="0.001"}', values: 0+100x40}
      - {series: 'leasekv_read_duration_seconds_bucket{job="leasekv",machine="m2",le="1"}', values: 0+100x40}
      - {series: 'leasekv_read_duration_seconds_bucket{job="leasekv",machine="m2",le="+Inf"}', values: 0+100x40}
    alert_rule_test:
      - alertname: LeasekvSlowReads
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, machine: m1}
            exp_annotations: {summary: "More than 1% of the reads on machine m1 take over 5 ms."}
  - interval: 30s
    input_series:
      - {series: 'leasekv_write_duration_seconds_bucket{job="leasekv",machine="m1",le="0.001"}', values: 0+90x40}
      - {series: 'leasekv_write_duration_seconds_bucket{job="leasekv",machine="m1",le="1"}', values: 0+100x40}
      - {series: 'leasekv_write_duration_seconds_bucket{job="leasekv",machine="m1",le="+Inf"}', values: 0+100x40}
      - {series: 'leasekv_write_duration_seconds_bucket{job="leasekv",machine="m2",le="0.001"}', values: 0+100x40}
      - {series: 'leasekv_write_duration_seconds_bucket{job="leasekv",machine="m2",le="1"}', values: 0+100x40}
      - {series: 'leasekv_write_duration_seconds_bucket{job="leasekv",machine="m2",le="+Inf"}', values: 0+100x40}
    alert_rule_test:
      - alertname: LeasekvSlowWrites
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning, machine: m1}
            exp_annotations: {summary: "More than 1% of the writes that machine m1 leads take over 250 ms."}
  - interval: 30s
    input_series:
      - {series: 'leasekv_self_healing_blocked{job="leasekv",machine="m1"}', values: 1x40}
      - {series: 'leasekv_self_healing_blocked{job="leasekv",machine="m2"}', values: 0x40}
    alert_rule_test:
      - {alertname: LeasekvSelfHealingBlocked, eval_time: 10m}
      - alertname: LeasekvSelfHealingBlocked
        eval_time: 18m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning}
            exp_annotations: {summary: "Self-healing cannot proceed; leasekv status says why."}
  - interval: 30s
    input_series:
      - {series: 'leasekv_configuration_group_up{job="leasekv",machine="m1"}', values: 0x40}
      - {series: 'leasekv_configuration_group_up{job="leasekv",machine="m2"}', values: 1x10 0x30}
    alert_rule_test:
      - alertname: LeasekvConfigurationGroupDown
        eval_time: 4m
      - alertname: LeasekvConfigurationGroupDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: leasekv, severity: warning}
            exp_annotations: {summary: "The configuration group has no leader, so members, settings and users cannot change."}
  - interval: 30s
    input_series:
      - {series: 'leasekv_archive_lag_seconds{job="archive-leasekv"}', values: 1.5x10 30+30x10}
      - {series: 'up{job="archive-leasekv"}', values: 1x21 0x10}
    alert_rule_test:
      - {alertname: LeasekvArchiveLagging, eval_time: 4m}
      - {alertname: LeasekvArchiveDown, eval_time: 8m}
      - alertname: LeasekvArchiveLagging
        eval_time: 8m
        exp_alerts:
          - exp_labels: {job: archive-leasekv, severity: critical}
            exp_annotations: {summary: "The archive of archive-leasekv lacks more than the last 10 s."}
      - alertname: LeasekvArchiveDown
        eval_time: 14m
        exp_alerts:
          - exp_labels: {job: archive-leasekv, severity: critical}
            exp_annotations: {summary: "The archiver of archive-leasekv does not respond."}
