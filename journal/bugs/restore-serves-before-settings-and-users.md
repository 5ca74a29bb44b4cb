# A restored cluster served before it had the backup's settings and users

**Found by** a model tester of backups. A removed user could overwrite balances, the feed was trimmed to the file's `feed_size_mib`, and merged shards exceeded the restored `memory_limit_mib`.
If a machine failed at the wrong time, the settings were never restored.

**Cause.** `restore` started the configuration group after the shards served, because an adoption took the layouts from their leaders. Nothing recorded that this step was missing.

**Fix.** The order is now: fence, start the group, store users and settings, restart the nodes that need it, confirm each node and gateway, load. Fenced nodes restart all at once, because they serve nothing.
No shard has data until the load, so repeating the command finishes an interrupted run. The memory check uses the restored limit. Nodes without a supervisor are refused unless their files have the values.

**Tests.** `TestSettingsAndUsersAreInForceBeforeARepeatedRestoreLoadsData`, `TestRestoreChecksTheMemoryLimitOfTheBackupAndOmitsItsAddresses`.

**Cost.** A restore loads nothing while its configuration group cannot start.
