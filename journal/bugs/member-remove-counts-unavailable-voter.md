# A removal counted a stalled voter as available

Found by a model tester of the operator's tools. On an idle shard, a voter with a stalled disk or a recent partition looked caught up. The smaller membership took effect and could not commit.

Before a change of voters, the leader appends an empty entry, and changes them only once a majority of the next voters has synced it. A shorter heartbeat timeout would show nothing about disks.

Test: `TestLeaderRefusesARemovalThatDependsOnAnIdleStalledDisk`. The case passes on real processes. Cost: one empty entry and a round trip for each check. The command waits or refuses while a majority needs more than 4 s to sync. A leader of an earlier release makes no such check.
