# Example Prometheus rules. docs/operate/monitoring.md says what to do about each.
groups:
  - name: polefuse
    rules:
      - alert: PolefuseNodeDown
        expr: up{job="polefuse"} == 0 or polefuse_node_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready; a second failure stops its sectors"
      - alert: PolefuseSectorUnavailable
        expr: (sum by (sector) (polefuse_replica_ready) < 2) or (max by (sector) (max_over_time(polefuse_replica_ready[1d])) unless on (sector) polefuse_replica_ready and on () count(up{job="polefuse"} == 0) >= 3)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Sector {{ $labels.sector }} has no quorum"
      - alert: PolefuseLinkDown
        expr: min by (instance) (polefuse_replica_reachable_peers < 2 and on (sector) count by (sector) (polefuse_replica_ready) >= 3)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} receives nothing from a running node; one failure can stop its sectors"
      - alert: PolefuseDiskFailing
        expr: max by (instance) (polefuse_disk_failing) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, failing or stalled"
      - alert: PolefuseDiskFilling
        expr: predict_linear(polefuse_disk_free_bytes[6h], 7 * 86400) < 0 or polefuse_disk_free_bytes < 0.1 * polefuse_disk_capacity_bytes
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is 90% full, or will be full within a week"
      - alert: PolefuseConfigurationDiffers
        expr: max(polefuse_configuration_checksum) != min(polefuse_configuration_checksum)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The nodes do not all use the same site file and access list"
      - alert: PolefuseCertificateExpiring
        expr: polefuse_certificate_expiry_timestamp_seconds - time() < 180 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} or its authority expires within 180 days"
      - alert: PolefuseVersionsDiffer
        expr: count(count by (version) (polefuse_build_info)) > 1 or count(count by (hash) (polefuse_model_info)) > 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The nodes run different software versions or have different bundles installed"
      # A range selector also returns the series of a node that has died since.
      - record: replica:late_frames:increase5m
        expr: (increase(polefuse_publish_latency_seconds_count[5m]) - ignoring (le) increase(polefuse_publish_latency_seconds_bucket{le="0.25"}[5m])) and polefuse_replica_ready
      # A replica that restarted or was not ready has missed frames, so its 0 proves nothing.
      - alert: PolefuseResultsLate
        expr: (min by (sector) (replica:late_frames:increase5m unless min_over_time(polefuse_replica_ready[5m]) == 0 unless resets(polefuse_publish_latency_seconds_count[5m]) > 0) or min by (sector) (replica:late_frames:increase5m)) > 0.5
        for: 0s
        labels: {severity: critical}
        annotations:
          summary: "Every replica of sector {{ $labels.sector }} published a frame after its deadline"
      - alert: PolefuseAbstaining
        expr: sum by (sector) (rate(polefuse_abstains_total[5m])) / sum by (sector) (rate(polefuse_results_total[5m])) > 0.01
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the outcomes of sector {{ $labels.sector }} are abstains"
      - alert: PolefuseWorkerBusy
        expr: rate(polefuse_worker_cpu_seconds_total[5m]) > 0.6
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A worker of {{ $labels.instance }} has too little headroom for a failover"
      - alert: PolefuseUncertainFrames
        expr: max by (sector) (polefuse_uncertain_frames) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Two data directories of sector {{ $labels.sector }} were replaced"
      - alert: PolefuseBackupOld
        expr: time() - polefuse_last_backup_timestamp_seconds > 3 * 3600
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has had no complete backup for five hours, or none at all"
      - alert: PolefuseTokenExpiring
        expr: min(polefuse_token_expiry_timestamp_seconds) - time() < 14 * 86400
        for: 0s
        labels: {severity: warning}
        annotations:
          summary: "An API token expires within 14 days"
      - alert: PolefuseReplicationLag
        expr: max by (instance) (polefuse_replication_lag_frames) > 100
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks part of the history"
      - alert: PolefuseCorruptRecords
        expr: sum by (instance) (increase(polefuse_corrupt_records_total[1h])) > 0
        for: 0s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} read records that failed their checksum"
      - alert: PolefuseClockOffset
        expr: max by (instance) (abs(polefuse_clock_offset_seconds)) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is off by over 20 ms"
      - alert: PolefuseClockSpread
        expr: max(polefuse_clock_offset_seconds) - min(polefuse_clock_offset_seconds) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clocks of two nodes are over 20 ms apart"
      - alert: PolefuseFaultyPoles
        # A new primary lists no silent pole for a few seconds, which must not restart the 5 minutes.
        expr: max by (sector, fault) (max_over_time(polefuse_faulty_poles[45s])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Sector {{ $labels.sector }} has poles with fault {{ $labels.fault }}"
      - alert: PolefuseUnauthenticatedDatagrams
        expr: sum by (sector) (rate(polefuse_dropped_datagrams_total{reason="unauthenticated"}[5m])) > 100
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 100 datagrams a second fail authentication in sector {{ $labels.sector }}"
