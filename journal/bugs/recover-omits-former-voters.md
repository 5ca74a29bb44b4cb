# Nodes that `recover` had removed served old data

**Found by** a model tester of the operator's tools.

**Symptom.** `recover --force --remove-unreachable` removed nodes 1 and 2, and the shard got new members. Node 3, the survivor, was then stopped or moved.
When nodes 1 and 2 returned, they elected a leader and answered `GET` with a balance of 100 instead of 0, although the members could reach them.

**Cause.** The members [dial former voters](rollback-across-promotion.md), but only an ordinary removal recorded one. The removed nodes could learn of the new epoch only from the survivor.

**Fix.** The snapshot that starts an epoch records every node that it drops, also a learner, which a lost entry may have promoted.
The seed's log lacks the nodes that joined while it was down, so `recover` passes the dropped nodes too, if the seed's inventory says that it accepts them.
A restore sets another log time, so the earlier records keep their age instead of their time. Only the seed computes the list, which is no part of the state hash, and no format changed.

**Tests.** `TestEpochRecordsDroppedMembers`, `TestSeedRecordsDroppedMembers`, `TestOnlyASeedThatAcceptsDroppedMembersReceivesThem`, and `TestNodesThatRecoverRemovedLearnOfItFromLaterMembers` on real processes.
A script returned the stale balance with a stopped survivor, a moved one, and one that had missed the addition of the removed nodes. All three pass with the fix.

**What remains.** A seed of a048044 records nothing, and a member of that release dials nobody. Removed nodes that no member reaches still serve, which is why the flag requires them to be down.

**Cost.** A connection attempt each second from every member to each dropped node, for 30 days.
