# Scrapes every node. With TLS, add "scheme: https" and "tls_config: {ca_file: FILE}".
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - alerts.yaml
scrape_configs:
  - job_name: faro
    authorization:
      credentials_file: monitor.credential
    file_sd_configs:
      # [{"targets": ["HOST:PORT", ...]}], with the http-address of each server and coordinator.
      - files: [targets.json]
