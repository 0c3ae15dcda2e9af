# Scrapes the servers of `fieldlock cluster start --servers 3`.
global:
  scrape_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: fieldlock
    static_configs:
      - targets: ["127.0.0.1:7402", "127.0.0.1:7405", "127.0.0.1:7408"]
