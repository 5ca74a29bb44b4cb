# A whole shard served its directories from before a restore

**Found by** a model tester of backup and recovery.

**Symptom.** After `restore --shard`, all nodes of the shard restarted on their earlier volumes. They hid an acknowledged debit while `status` succeeded, and the slot maps kept naming the last leader of the restore.
Emptying the last node of the later epoch, as the manual advised, left the same slot maps.

**Cause.** Only a member's message suspended a node. The leader hint of the later epoch reached every node and outranked their terms, but was used for routing alone.

**Fix.** That hint suspends a node until it enters the epoch or a later one, which `recover` starts. The announcement of an origin carries the hint of the receiver's shard, so it arrives before the first campaign.
A node without an origin ignores the rule, because the hint could be from another `init`. The log line of a suspension lacked its cause, which was stored after the event; that order is reversed.

The epochs of the hints are [stored](shard-reverts-after-cluster-restart.md), because all nodes can be down together.

**Tests.** `TestLeaderOfALaterEpochSuspendsANodeUntilItEntersThatEpoch` and `TestShardOnDirectoriesFromBeforeARestoreIsSuspendedUntilRecover`. The tester's script was refused in 12 of 12 trials.

**Cost.** A deliberate return to earlier directories needs `recover --force`. That includes a shard that has made one under a048044, if the hint survives until the upgrade.
