# Rules for `polefuse archive`. docs/studies/archive.md says what to do about each.
groups:
  - name: polefuse-archive
    rules:
      - alert: PolefuseArchiverDown
        expr: up{job="polefuse-archive"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The archiver {{ $labels.instance }} is down; frames that expire before it returns become gaps"
      - alert: PolefuseArchiveLagging
        expr: polefuse_archive_lag_seconds > 600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The archive of {{ $labels.instance }} is {{ $value | humanizeDuration }} behind"
      - alert: PolefuseArchiveDamaged
        expr: polefuse_archive_damaged_units > 0
        labels: {severity: warning}
        annotations:
          summary: "A file of the archive of {{ $labels.instance }} is damaged; its log names the file"
      - alert: PolefuseArchiveMapUnusable
        expr: polefuse_archive_unusable_maps > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} counts {{ $value }} intersections without their map; its log names them"
