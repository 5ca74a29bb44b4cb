# `drain` refused a machine without nodes

**Found by** a model tester of the operator's tools. Steps 1 and 3 of the upgrade failed with `has no nodes` on an emptied machine, whose supervisor and gateway need the upgrade too.

**Cause.** The check for a misspelled name required a node.

**Fix.** `drain` and `drain --undo` accept every machine that the cluster lists. The drain is a flag of nodes, so on a machine without any it does not apply to those of a later command.

**Test.** `TestDrainAcceptsAListedMachineWithoutNodes`.
