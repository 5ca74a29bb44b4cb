# `restore --shard` failed directly after the machines had started

**Found by** a model tester of backups. The command said that no node knew the configuration group, and advised another incarnation.

**Cause.** It looked for the document before it waited for the nodes.

**Fix.** If it finds no document, it waits for the nodes of its shards, and looks again.

**Test.** `TestShardRestoreWaitsForMachinesThatAreStarting`.
