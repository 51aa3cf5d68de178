# Rules for `polefuse ntcip`. docs/operate/monitoring.md says what to do about each.
groups:
  - name: polefuse-ntcip
    rules:
      - alert: PolefuseAdapterDown
        expr: up{job="polefuse-ntcip"} == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The NTCIP adapter {{ $labels.instance }} is down; without a standby, its controllers see an empty road"
      - alert: PolefuseControllerNotDriven
        expr: max by (intersection, controller, groups) (polefuse_controller_writing * (1 - polefuse_controller_fail_safe)) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Controller {{ $labels.controller }} accepts no writes to {{ $labels.groups }}, or gets only fail-safe calls"
      - alert: PolefuseDetectorsRefused
        expr: max by (intersection, controller) (polefuse_controller_refused_groups * polefuse_controller_writing) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Controller {{ $labels.controller }} refuses {{ $value }} detector groups, so their road users get no call"
      - alert: PolefuseZonesUnobserved
        expr: min by (intersection, controller, groups) (polefuse_controller_unobserved_zones) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} zones of controller {{ $labels.controller }} call constantly, because no working pole is known to observe them"
      - alert: PolefuseControllerRefuses
        expr: max by (intersection, controller) (polefuse_controller_refusals * polefuse_controller_writing) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Controller {{ $labels.controller }} refuses priority requests or status polls"
      - alert: PolefuseTransitFeedUnusable
        expr: polefuse_transit_unreadable_feeds > 0 or (polefuse_transit_vehicles{known="position"} > 0 unless ignoring (known) polefuse_transit_vehicles{known="delay"} > 0)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The GTFS-realtime feeds of {{ $labels.instance }} are unreadable or give no delays, so buses do not request priority"
      - alert: PolefuseZonesDeleted
        expr: polefuse_controller_zones == 0 and max_over_time(polefuse_controller_zones[1h]) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The map has lost all detector zones of controller {{ $labels.controller }}, which now sees an empty road"
