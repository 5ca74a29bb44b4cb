# A shrink leaves the configuration group on unused machines

**Found by** a model tester of slot moves. Stopping the machines that `member list` called unused took the majority of the group.

**Cause.** Only a plan of members moved the group.

**Fix.** A plan that retires shards does so too. A later growth ignored the emptied machines, because the document could not tell them from retired ones. It now lists them as `SpareMachines`, and a growth asks their supervisors.

A growth did not see an emptied machine that had restarted, or had no monitor port, because no port of it states its status. Its supervisor now names it in its polls of the group, and a growth waits up to 2 s for such a poll.

**Open.** A command of 0.4.0 drops the list.

**Tests.** `TestGroupLeavesTheMachinesThatAShrinkEmpties`, `TestGrowthUsesAMachineThatAShrinkHasEmptied`, `TestGrowthUsesAnEmptiedMachineThatHasRestarted`, `TestGrowthUsesAnEmptiedMachineWithoutMonitorPort`, `TestGrowthAvoidsAMachineThatWasRetiredAfterAShrink`.
