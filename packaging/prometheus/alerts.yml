# Example rules for the default timing. The names of the scrape jobs must start with "leasekv".
groups:
  - name: leasekv
    rules:
      # The nodes judge their health as leasekv status does. These first rules add only how long a problem may last.
      - alert: LeasekvClusterDown
        expr: max by (job) (up{job=~"leasekv.*"}) == 0 or absent(up{job=~"leasekv.*"})
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: "No machine of the cluster responds."

      - alert: LeasekvReadsUnavailable
        # A node of an earlier release reports only its lease.
        expr: >
          count by (job, shard) (leasekv_node_up)
          unless on (job, shard) (leasekv_can_read or leasekv_lease_remaining_seconds) > 0
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} answers no reads."
          causes: &shard_causes >-
            {{ range printf "count by (machine, kind) (leasekv_problem{job=%q, shard=%q})" $labels.job $labels.shard | query | sortByLabel "kind" | sortByLabel "machine" -}}
            {{ with .Labels.machine }}{{ . }}: {{ end }}{{ .Labels.kind }}; {{ end -}}
            {{ range printf "up{job=%q} == 0" $labels.job | query | sortByLabel "instance" }}{{ .Labels.instance }}: down; {{ end -}}
            see leasekv status.

      - alert: LeasekvWritesUnavailable
        expr: >
          count by (job, shard) (leasekv_node_up)
          unless on (job, shard) (leasekv_can_write or leasekv_lease_remaining_seconds) > 0
        # An ordinary failover takes up to two election timeouts.
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} commits no writes that add data."
          causes: *shard_causes

      # The kind is no label of these alerts: a fault that alternates between kinds would restart their timers.
      - alert: LeasekvMachineUnsafe
        expr: count by (job, machine) (leasekv_problem{class="unsafe"})
        labels: {severity: critical}
        annotations:
          summary: "Machine {{ $labels.machine }} may cause wrong answers."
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

      - alert: LeasekvNodesNotReady
        expr: count by (job, machine) (leasekv_problem{class="waiting"})
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Nodes on machine {{ $labels.machine }} have not caught up for 10 minutes."
          causes: *machine_causes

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
          summary: "Machine {{ $labels.machine }} has less than twice the available memory at which its shards refuse debits."

      - alert: LeasekvMachineDown
        expr: up{job=~"leasekv.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The supervisor at {{ $labels.instance }} does not respond."

      - alert: LeasekvFrequentElections
        expr: sum by (job, shard) (increase(leasekv_elections_won_total{cause!="transfer"}[15m])) > 3
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} had more than 3 unplanned elections in 15 minutes."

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

      - alert: LeasekvCertificateExpiring
        expr: min by (job, machine) (leasekv_certificate_expiry_timestamp_seconds) - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of machine {{ $labels.machine }} expires within 21 days."

      - alert: LeasekvSecurityReloadFailed
        expr: max by (job, machine) (leasekv_security_reload_failed) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The security files of machine {{ $labels.machine }} are invalid, so its nodes cannot restart."
