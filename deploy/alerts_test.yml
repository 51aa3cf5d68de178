# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml, ntcip-alerts.yml]
tests:
  - name: a sector without a quorum, also when all three nodes are down
    interval: 1m
    input_series:
      - {series: 'up{job="polefuse", instance="a"}', values: 1x4 0x14}
      - {series: 'up{job="polefuse", instance="b"}', values: 1x9 0x9}
      - {series: 'up{job="polefuse", instance="c"}', values: 1x14 0x4}
      - {series: 'polefuse_replica_ready{sector="0", instance="a"}', values: 1x4 stale}
      - {series: 'polefuse_replica_ready{sector="0", instance="b"}', values: 1x9 stale}
      - {series: 'polefuse_replica_ready{sector="0", instance="c"}', values: 1x14 stale}
    promql_expr_test:
      - {expr: &unavailable 'count(ALERTS{alertname="PolefuseSectorUnavailable", alertstate="firing"})', eval_time: 8m, exp_samples: []}
      - {expr: *unavailable, eval_time: 13m, exp_samples: [{labels: "{}", value: 1}]}
      - {expr: *unavailable, eval_time: 18m, exp_samples: [{labels: "{}", value: 1}]}
  - name: a disk that is full in four days, and one that lasts twenty
    interval: 1m
    input_series:
      - {series: 'polefuse_disk_free_bytes{instance="a"}', values: 60000-10x120}
      - {series: 'polefuse_disk_free_bytes{instance="b"}', values: 60000-2x120}
    promql_expr_test:
      - expr: &firing 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 2h
        exp_samples: [{labels: '{alertname="PolefuseDiskFilling", instance="a"}', value: 1}]
  - name: differing nodes, a certificate with 100 days left, and a dead adapter
    interval: 1m
    input_series:
      - {series: 'polefuse_configuration_checksum{instance="a"}', values: 1x120}
      - {series: 'polefuse_configuration_checksum{instance="b"}', values: 2x120}
      - {series: 'polefuse_build_info{instance="a", version="1"}', values: 1x120}
      - {series: 'polefuse_build_info{instance="b", version="2"}', values: 1x120}
      - {series: 'polefuse_certificate_expiry_timestamp_seconds{instance="a"}', values: 8640000x120}
      - {series: 'polefuse_certificate_expiry_timestamp_seconds{instance="b"}', values: 86400000x120}
      - {series: 'up{job="polefuse-ntcip", instance="d"}', values: 0x120}
      - {series: 'polefuse_controller_writing{intersection="1", controller="x"}', values: 1x120}
      - {series: 'polefuse_controller_fail_safe{intersection="1", controller="x"}', values: 1x120}
      - {series: 'polefuse_controller_unobserved_zones{intersection="1", controller="x"}', values: 3x120}
    promql_expr_test:
      - expr: *firing
        eval_time: 2h
        exp_samples:
          - {labels: '{alertname="PolefuseConfigurationDiffers"}', value: 1}
          - {labels: '{alertname="PolefuseVersionsDiffer"}', value: 1}
          - {labels: '{alertname="PolefuseCertificateExpiring", instance="a"}', value: 1}
          - {labels: '{alertname="PolefuseAdapterDown", instance="d"}', value: 1}
          - {labels: '{alertname="PolefuseControllerNotDriven"}', value: 1}
          - {labels: '{alertname="PolefuseZonesUnobserved"}', value: 1}
  - name: hourly backups, backups that have stopped, none at all, and a token with 10 days left
    interval: 1m
    input_series:
      - {series: 'polefuse_last_backup_timestamp_seconds{instance="a"}', values: -3600+60x400}
      - {series: 'polefuse_last_backup_timestamp_seconds{instance="b"}', values: 3600x400}
      - {series: 'polefuse_last_backup_timestamp_seconds{instance="c"}', values: 0x400}
      - {series: 'polefuse_token_expiry_timestamp_seconds{instance="a"}', values: 8640000x330 864000x69}
    promql_expr_test:
      - {expr: *firing, eval_time: 4h, exp_samples: []}
      - expr: *firing
        eval_time: 320m
        exp_samples: [{labels: '{alertname="PolefuseBackupOld", instance="c"}', value: 1}]
      - expr: *firing
        eval_time: 380m
        exp_samples:
          - {labels: '{alertname="PolefuseBackupOld", instance="b"}', value: 1}
          - {labels: '{alertname="PolefuseBackupOld", instance="c"}', value: 1}
          - {labels: '{alertname="PolefuseTokenExpiring"}', value: 1}
