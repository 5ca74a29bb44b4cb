# A stopped cluster fired no critical alert

- **Found by** a model tester of outages.
- **Symptom.** With every machine stopped, only a warning fired.
- **Cause.** `LeasekvShardNotServing` needed a series of the shard, and stopped machines export none.
- **Fix.** While a target is down, the rule also takes its shards from the last 5 minutes and from its own alerts. That covers one stopped shard of a larger cluster. `LeasekvClusterDown` needs no history, so it also covers a Prometheus that starts during a full outage.
- **Test:** the last two cases of `packaging/prometheus/alerts_test.yml`.
- **Cost.** A full outage fires both alerts.
- **Rerun on real processes.** Both alerts fire in Prometheus.
