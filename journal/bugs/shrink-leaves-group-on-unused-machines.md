# A shrink leaves the configuration group on unused machines

**Found by** a model tester of slot moves. Stopping the machines that `member list` called unused took the majority of the group.

**Cause.** Only a plan of members moved the group.

**Fix.** A plan that retires shards does so too. A later growth still ignores machines without nodes, because the document cannot tell them from retired ones.

**Test.** `TestGroupLeavesTheMachinesThatAShrinkEmpties`.
