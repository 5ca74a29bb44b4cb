# A plan waited forever for a leader that it did not know

**Found by** the [cluster simulator](../cluster-simulator.md), in 1 of 1,000 seeds: `restart` beside `member replace`.

**Cause.** The restart learned new members only from a shard's leader, and looked for that among the members it knew. The replacement had become the leader. Self-healing makes such overlaps ordinary.

**Fix.** When no known member serves, `FindLeader` asks those that respond for a newer layout. That covers every plan and command.

**Test.** `TestClientFindsALeaderThatHasJoinedSince`.
