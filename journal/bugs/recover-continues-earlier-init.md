# `recover` continued the data of an earlier `init`

**Found by** a model tester of the [relayed layouts](wiped-machine-runs-former-node.md). Two of three machines had lost their disks, the third was down, and a leftover machine of an earlier `init` was running.
`recover --force` with the current cluster file succeeded, and the shard served the earlier data.

**Cause.** If no listed node holds data, `recover` uses the layouts that peers have stated. Those lacked the voter that was down. The relay then made a wiped machine start the only missing node of the earlier `init`.

**Fix.** `recover` starts a relay only if its cluster file lists each member of the stated layout, at the same address.
If the file lacks the seed, or the plan omits a voter of the file, every listed voter must respond, unless `--remove-unreachable` is given,
and no listed node may be loading or hold a log of another origin. A removal in the seed's log proves nothing, because each `init` reuses the node IDs.
A second model tester found that this check used the file after discovery. Empty nodes can report the layout of a leftover of 84f4b83, or a relayed one, so the seed seemed listed. The check now uses the file as it is stored. The relay still uses the discovered members.

A third model tester returned a listed node to its directory of the earlier `init`. The check skipped a listed seed, and accepted any listed log of the seed's origin as a confirmation, so `recover` never asked for the survivor.
Both exemptions are gone. Keeping them for nodes that no `history` file excludes was rejected: after a reboot, an earlier volume brings its own `history` file, and nothing excludes its node.

**What remains.** If every listed voter is empty or given up, `recover` continues the earlier data. Run 1: m4 replaces m3, and m1 to m3 lose their disks. Run 2: the same, followed by an `init` of m1 to m3 while m4 is down, and another loss of their disks.
The first cluster file, all disks and all messages are equal, and run 1 must be recoverable.

**Tests.** `TestRecoverFromAnUnlistedNodeRequiresTheListedVoters`, `TestRecoverFromAListedNodeRequiresTheVotersThatItsLogHasRemoved`, `TestSeedIsCheckedAgainstConfiguredMembers` and `TestWipedMachineReplacesItsFormerNodeOnlyForRecover`. The remainder is the expected failure `recover_continues_earlier_init`.

**Cost.** If the operator's file is outdated too, a wiped machine keeps its former nodes and `recover` refuses. That is the expected failure `wiped_machine_runs_former_node`.
With an outdated file, a retired voter that is down requires the current file or `--remove-unreachable`. A plan that differs from the file costs one more query of the listed nodes.

**In 0.4.0.** The remainder is fixed by [incarnations](../incarnations.md), whose tests replace the expected failure.
