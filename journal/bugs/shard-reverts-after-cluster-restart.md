# A restart of the cluster erased the evidence of a restore

**Found by** a model tester of backup and recovery.

**Symptom.** After `restore --shard` and a stop of all nodes, the shard started on its earlier directories. It hid an acknowledged debit, and `status` succeeded.

**Cause.** The other shards held the restore's epoch only in their leader hints, in memory.

**Fix.** A node writes the epochs of its hints to `leader-epochs` whenever one rises, and publishes them at its start, before it announces its origin. The file has a checksum and the origin ID, so that neither damage nor another `init` suspends a healthy node.
Such a hint has the epoch's first term, which no node leads. Storing whole hints was rejected, because a stored term could outrank a running leader.

No other shard may have been running to write that file. The [machine record](foreign-majority.md) of the shard's own nodes covers that case, and its entry proves what remains.
A cluster without an origin ID uses [witnesses](foreign-directories-without-origin.md) instead of hints.

**Tests.** `TestShardOnDirectoriesFromBeforeARestoreIsSuspendedUntilRecover` and `TestDamagedEpochRecordYieldsNoEpoch`. The tester's script is refused.

**Cost.** One small file, written in the background after a `restore` or `recover`. Earlier releases ignore it. A deliberate return to earlier directories needs `recover --force` even after a restart of the cluster.
