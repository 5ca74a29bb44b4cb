# A running service made its shared log look damaged

**Found by** a model tester that emptied `/dev/shm` under load, as `RemoveIPC` of systemd-logind does, and then killed the nodes of one shard.

**Symptom.** Each reported `the log lacks the synced batch`, and recovered. The shard stayed down, because it had no intact majority.

**Cause.** Without a boot record, the reader assumed a reboot, and so a log that no longer changes. The service still wrote for the other shards, and its later batches and label contradicted the end that the scan had found.

**Fix.** After damage, the reader scans again. Real damage stays at its batch. If the consecutive batches have grown and the files were modified meanwhile, the first scan had met the writer, so it held every batch from before the node's start.
Ending the log when its boot record disappears would have left a window of one check interval. Stopping at the first batch with a later write time would lose entries after the wall clock steps back.

**Tests.** `TestSharedLogIsReadBesideItsWriterWithoutABootRecord`.
