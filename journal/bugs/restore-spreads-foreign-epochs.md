# The restore of one shard suspended a healthy one

**Found by** a model tester of the stored epochs.

**Symptom.** A node of shard 1 ran on a directory without keys from an earlier, restored cluster. `restore --shard 1` succeeded, and shard 0 then served nothing.

**Cause.** The fence gave the running node the cluster's origin. It kept the leader hints of its previous origin and gossiped them, so their epoch [suspended shard 0](whole-shard-reverts-after-restore.md).

**Fix.** `restore` and `recover` refuse a member that is not empty and has another origin, before they fence any node. The member also refuses the fence, for the commands of a048044.
Clearing the hints at the fence was rejected, because the node may have adopted that cluster's layouts too.

**Test.** `TestRestoreRefusesANodeOfAnotherOriginUntilItIsEmptied`. On real processes the restore is refused, succeeds once the node is emptied, and shard 0 serves.

**Cost.** The operator must empty such a node.
