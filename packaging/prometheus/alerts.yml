# Example rules for the default timing. The names of the scrape jobs must start with "leasekv".
groups:
  - name: leasekv
    rules:
      - alert: LeasekvShardNotServing
        # A shard whose machines are all down has no series of nodes. The other supervisors identify it, or else its last samples, and then this alert.
        expr: >
          count by (job, shard) (
            leasekv_node_up
            or (
              leasekv_shard_configured
              or (last_over_time(leasekv_node_up[5m]) or ALERTS{alertname="LeasekvShardNotServing"}) unless on (job) leasekv_shard_configured
            ) and on (job) up == 0
          ) unless on (job, shard) leasekv_lease_remaining_seconds > 0
        # An ordinary failover takes up to two election timeouts.
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: "No node of shard {{ $labels.shard }} holds a lease; leasekv status says why."

      - alert: LeasekvWritesUnavailable
        expr: max by (job, shard) (leasekv_can_write and leasekv_lease_remaining_seconds > 0) == 0
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} answers reads, but commits no writes that add data; leasekv status says why."

      # The kind is no label of these three: a fault that alternates between kinds would restart their timers.
      - alert: LeasekvMachineUnsafe
        expr: count by (job, machine) (leasekv_problem{class="unsafe"})
        labels: {severity: critical}
        annotations:
          summary: "Machine {{ $labels.machine }} may cause wrong answers, or has evidence of some."
          causes: &machine_causes >-
            {{ range printf "count by (kind) (leasekv_problem{job=%q, machine=%q})" $labels.job $labels.machine | query | sortByLabel "kind" -}}
            {{ .Labels.kind }}; {{ end -}}
            see leasekv status.

      - alert: LeasekvMachineFailing
        expr: count by (job, machine) (leasekv_problem{class="failed"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Machine {{ $labels.machine }} needs repair."
          causes: *machine_causes

      - alert: LeasekvMachineDegraded
        expr: >
          count by (job, machine) (leasekv_problem{class=~"degraded|failed"})
          unless on (job, machine) ALERTS{alertname="LeasekvMachineFailing", alertstate="firing"}
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Machine {{ $labels.machine }} is degraded."
          causes: *machine_causes

      - alert: LeasekvZoneLossNotTolerated
        expr: sum by (job, zone) (leasekv_zone_needed) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Shards that stop if zone {{ $labels.zone }} is lost: {{ $value }}."

      - alert: LeasekvMachineLossNotTolerated
        expr: sum by (job, needed_machine) (leasekv_machine_needed) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Shards that stop if machine {{ $labels.needed_machine }} is lost: {{ $value }}."

      - alert: LeasekvSlowReads
        expr: histogram_quantile(0.99, sum by (job, machine, le) (rate(leasekv_read_duration_seconds_bucket[5m]))) > 0.005
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than 1% of the reads on machine {{ $labels.machine }} take over 5 ms."

      - alert: LeasekvSlowWrites
        expr: histogram_quantile(0.99, sum by (job, machine, le) (rate(leasekv_write_duration_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than 1% of the writes that machine {{ $labels.machine }} leads take over 250 ms."

      - alert: LeasekvClusterDown
        expr: max by (job) (up{job=~"leasekv.*"}) == 0
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: "No machine of {{ $labels.job }} responds."

      - alert: LeasekvStateDiverged
        # A diverged node restarts with the count 1, which is no increase if its previous process had that count too.
        expr: >
          leasekv_state_diverged == 1
          or increase(leasekv_events_total{event="state-diverged"}[15m]) > 0
          or leasekv_events_total{event="state-diverged"} > 0 and ignoring (event) resets(leasekv_cpu_seconds_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ if $labels.follower }}Node {{ $labels.follower }} holds{{ else }}A node has held{{ end }} other data than the leader of shard {{ $labels.shard }}."

      - alert: LeasekvClockDrift
        expr: increase(leasekv_events_total{event="drift-exceeded"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Clock rates in shard {{ $labels.shard }} differ by more than max_clock_drift allows, so lease reads may be stale."

      - alert: LeasekvNoFailureTolerated
        expr: min by (job, shard) (leasekv_tolerated_failures) <= 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} stops if one more node fails."

      - alert: LeasekvRequestsFailing
        expr: >
          sum by (job, shard) (rate(leasekv_reads_total{outcome="refused"}[1m]))
          + sum by (job, shard) (rate(leasekv_writes_total{outcome=~"refused|uncertain"}[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} refuses requests or cannot confirm writes."

      - alert: LeasekvMemoryNearLimit
        expr: max by (job, shard) (leasekv_state_memory_bytes / leasekv_state_memory_limit_bytes) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} uses more than 80% of memory_limit_mib, at which it refuses debits."

      - alert: LeasekvMachineMemoryLow
        expr: min by (job, machine) (leasekv_machine_memory_available_bytes / leasekv_machine_memory_required_bytes) < 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Machine {{ $labels.machine }} has less than twice the available memory at which its nodes count as failed."

      - alert: LeasekvMachineDown
        expr: up{job=~"leasekv.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The supervisor at {{ $labels.instance }} does not respond."

      - alert: LeasekvNodesDown
        expr: count by (job, machine) (leasekv_node_up == 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Nodes that do not respond on machine {{ $labels.machine }}: {{ $value }}."

      - alert: LeasekvNodesNotReady
        expr: count by (job, machine) (leasekv_node_ready == 0 and max_over_time(leasekv_node_up[5m]) == 1)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Nodes that load, recover or have no leader on machine {{ $labels.machine }}: {{ $value }}."

      - alert: LeasekvFrequentElections
        expr: sum by (job, shard) (increase(leasekv_elections_won_total{cause!="transfer"}[15m])) > 3
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} had more than 3 unplanned elections in 15 minutes."

      - alert: LeasekvReplicationLag
        expr: max by (job, shard, follower) (leasekv_replication_lag_entries) > 10000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.follower }} is more than 10,000 entries behind the leader of shard {{ $labels.shard }}."

      - alert: LeasekvSlowDisk
        expr: >
          histogram_quantile(0.99, sum by (job, machine, le) (rate(leasekv_sync_duration_seconds_bucket[1m]))) > 0.25
          or max by (job, machine) (leasekv_sync_pending_seconds) > 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Log writes on machine {{ $labels.machine }} are slow or stalled."

      - alert: LeasekvLoopLag
        expr: max by (job, machine) (leasekv_loop_lag_recent_max_seconds and leasekv_leader == 1) > 0.1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A leader's event loop on machine {{ $labels.machine }} keeps lagging by more than 100 ms, which delays reads."

      - alert: LeasekvCertificateExpiring
        expr: min by (job, machine) (leasekv_certificate_expiry_timestamp_seconds) - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of machine {{ $labels.machine }} expires within 21 days."

      - alert: LeasekvConfigurationGroupDown
        expr: max by (job) (leasekv_configuration_group_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The configuration group has no leader, so members, settings and users cannot change."

      - alert: LeasekvSelfHealingBlocked
        expr: max by (job) (leasekv_self_healing_blocked) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Self-healing cannot proceed; leasekv status says why."

      - alert: LeasekvSecurityReloadFailed
        expr: max by (job, machine) (leasekv_security_reload_failed) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The security files of machine {{ $labels.machine }} are invalid, so its nodes cannot restart."

      - alert: LeasekvArchiveLagging
        expr: max by (job) (leasekv_archive_lag_seconds) > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The archive of {{ $labels.job }} lacks more than the last 10 s."

      - alert: LeasekvArchiveDown
        expr: max by (job) (up{job=~"archive-leasekv.*"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The archiver of {{ $labels.job }} does not respond."
