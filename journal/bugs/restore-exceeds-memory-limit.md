# restore merged shards beyond the memory limit

**Found by** a model tester of the commands' checks.

**Symptom.** Four shards went into one that was far above `memory_limit_mib`. The command succeeded, and every debit got `OOM`.

**Cause.** Nothing compared the size with the limit.

**Fix.** The command builds each merged shard once before it fences anything, and refuses one that reaches the limit. Other shards are exempt, so that the backup of a full shard stays usable.

**Tests.** `TestRestoreRefusesToMergeShardsBeyondTheMemoryLimit`. The tester's script is refused.

**Cost.** A restore into fewer shards merges twice.
