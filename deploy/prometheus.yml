# Prometheus for one ring. docs/use/monitoring.md says how to make the files that it names.
global:
  scrape_interval: 30s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: torc
    scheme: https
    tls_config: { ca_file: ca.crt, cert_file: monitor.crt, key_file: monitor.key }
    file_sd_configs: [{ files: [nodes.json] }]
