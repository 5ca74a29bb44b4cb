# A shrink leaves the configuration group on unused machines

**Found by** a model tester of slot moves. Stopping the machines that `member list` called unused took the majority of the group.

**Cause.** Only a plan of members moved the group.

**Fix.** A plan that retires shards does so too. A later growth ignored the emptied machines, because the document could not tell them from retired ones. It now lists them as `SpareMachines`, and a growth asks their supervisors.

**Open.** A growth does not see an emptied machine that has restarted, or has no monitor port. A command of 0.4.0 drops the list.

**Tests.** `TestGroupLeavesTheMachinesThatAShrinkEmpties`, `TestGrowthUsesAMachineThatAShrinkHasEmptied`, `TestGrowthAvoidsAMachineThatWasRetiredAfterAShrink`.
