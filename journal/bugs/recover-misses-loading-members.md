# `recover` and `restore` replaced a shard whose members were loading

**Found by** a model tester of the operator's tools. The first machines had lost their disks, and the command had their original cluster file. The later members were running and connected to them, but still loading.
`restore` started a second shard that returned 100 for a balance of 40, and `recover --start-empty` one without the key.

**Cause.** A node [states its layout](recover-replaces-moved-shard.md) only once it has loaded its log.

**Fix.** Every node also reports the ID, shard and origin of its connected peers. `recover`, `restore` and `init` refuse a shard with a running node whose ID is higher than any in the layout that they know.
If listed nodes hold data, only peers of their origins count. Stopping the named node ends the refusal.
Stating the layout of the node's own files was rejected: they may have edited addresses, which would then spread under the log's revision.

**Tests.** `TestFirstClusterFileCannotReplaceTheDataOfALoadingMember`, on real processes.

**Cost.** No further request. Nodes of an older build report no peers.
