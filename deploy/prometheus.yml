# Example Prometheus configuration. The files that it names are in its directory.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yml, ntcip-alerts.yml, archive-alerts.yml]
scrape_configs:
  - job_name: polefuse
    scheme: https
    tls_config: {ca_file: ca.pem}
    authorization: {credentials_file: subscriber.token}
    static_configs:
      - targets: ["alpha:7400", "beta:7400", "gamma:7400"]
  - job_name: polefuse-ntcip
    authorization: {credentials_file: ntcip.token}
    static_configs:
      - targets: ["alpha:7390", "beta:7390"]
  - job_name: polefuse-archive
    static_configs:
      - targets: ["delta:7391"]
