# `init` and `restore` on retired addresses named no remedy

**Found by** a model tester. All nodes of a shard had been replaced, and their machines started empty with the first cluster file. `init` advised `recover`, which found nothing to do. `restore` named a node with data that the file lacks.

**Cause.** The members dial their former voters for 30 days, and the empty nodes have their cluster and node IDs. The refusal is intended: an operator with an
[outdated file](recover-replaces-moved-shard.md) causes the same messages, and would create a second shard that the clients of the first accept.

**Fix.** Both errors and the manual say that a separate cluster needs another `cluster_id`. Its nodes refuse the members' connections.

**Test.** `TestAnotherClusterOnRetiredAddressesNeedsItsOwnID`, on real processes.

**Cost.** A `restore` that finds data queries each node once more.
