# A shard stopped if a dead voter's replacement died just after its promotion

**Cause.** A plan promoted the learner, and then removed the old voter. For 26 to 62 ms a shard of three had four voters, of which one was dead, so its quorum of three needed the new node.

**Options.** Joint consensus closes the same interval, but changes every quorum rule of leases, grants and leaderless reads. Removing the dead voter first needs no change of the protocol.
It must not be the rule for a healthy voter: three would become two, which tolerate no failure.

**Fix.** Once the learner has caught up, the plan examines the old voter. If a quorum cannot rely on it, the two steps are exchanged. The learner keeps the ID that it replaces, so a cancellation between them completes the replacement.
If another voter is the dead one, the quorum needs the new node afterwards in any order.

**Tests.** `TestDeadVoterIsRemovedBeforeItsReplacementVotes`, and the simulation of plans, which now draws both orders.
