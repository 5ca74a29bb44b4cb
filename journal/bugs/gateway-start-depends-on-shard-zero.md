# Restarted gateways served nothing while shard 0 was empty

**Found by** a model tester. After shard 0 had lost every copy, each gateway logged that the nodes had not joined a cluster.

**Cause.** The seeds were the first node of each machine, and all of those belonged to shard 0.

**Fix.** `ListSeedAddresses` selects nodes of different shards, and others in each attempt. The commands that dial a cluster use it too.

**Tests.** `TestSeedsDependOnNoShard`.
