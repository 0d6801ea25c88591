# A Prometheus configuration for Cairn. List the nodes' admin listeners in targets.yml.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: cairn
    file_sd_configs:
      - files: [targets.yml]
