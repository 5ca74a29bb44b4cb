# `recover` continued the data of an earlier `init`

**Found by** a model tester of the [relayed layouts](bug-wiped-machine-runs-former-node.md). Two of three machines had lost their disks, the third was down, and a leftover machine of an earlier `init` was running.
`recover --force` with the current cluster file succeeded, and the shard served the earlier data.

**Cause.** If no listed node holds data, `recover` uses the layouts that peers have stated. Those lacked the voter that was down. The relay then made a wiped machine start the only missing node of the earlier `init`.

**Fix.** `recover` starts a relay only if its cluster file lists each member of the stated layout, at the same address.

**What remains.** If every member of the stated layout responds without a relay, `recover` still continues its data. The dry run shows the unlisted node.
The responses are those of an outdated cluster file with a retired machine, which [`recover` accepts](bug-recover-replaces-moved-shard.md). It could demand `--remove-unreachable` in both cases. That was not tried.

**Tests.** `TestWipedMachineReplacesItsFormerNodeOnlyForRecover`. The remainder is the expected failure `recover_continues_earlier_init`.

**Cost.** If the operator's file is outdated too, a wiped machine keeps its former nodes and `recover` refuses. That is the expected failure `wiped_machine_runs_former_node`.
