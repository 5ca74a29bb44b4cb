# Scrapes `leasekv local` with its default 4 shards x 5 nodes. For another cluster, list each
# machine's host and monitor port. Use one job for each cluster: the rules group shards by job.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: leasekv
    static_configs:
      - targets: ["127.0.0.1:7060", "127.0.0.1:7061", "127.0.0.1:7062", "127.0.0.1:7063", "127.0.0.1:7064"]
