# A recovery could still select the old copy of a moved slot

**Found by** the author of the fixes for [recovered shards](recovered-shard-serves-moved-slot.md) and [restored slots](restored-slots-lose-to-older-copy.md), and reproduced on real processes by their reviewer.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `recover --remove-unreachable` continued a log from before the first move while the slots' intact owner was silent | The flag waived the check for all silent machines, although it removes only members of the recovered shards. A group that was recovered without them then counted as proof | It covers only the machines that the command removes from a shard. A recovered group proves nothing | `TestRemovalOfUnreachableMembersDoesNotGiveUpAnotherShard`, `TestRecoverAsksTheMachinesThatOnlyAResizedClusterFileNames` |
| No document recorded the move, and a partition separated the shards, or `recover` was killed | It started the epoch first, and disabled the slots afterwards, if a leader reported a move | It asks every node. If one has a slot table, the epoch's first snapshot has disabled slots | `TestRecoveryWithoutADocumentServesNoSlotDuringAPartition`, `TestKilledRecoveryLeavesTheSlotsDisabled`, `TestEpochStartsWithDisabledSlotsUnlessTheLogHasASlotTable` |
| The backup preceded the move, but was later than the recovered log | Both copies had one version, and the former owner's own was selected | `restore` compares their last changes in the former owner's feed, and raises the version of a later backup | `TestRestoreSelectsTheLaterOfLogAndBackup`, `TestBackupIsLaterOnlyThanADisabledCopyThatLacksItsChanges` |

The simulator runs the ranking of copies and starts epochs with disabled slots, but runs neither command.

**Cost.** Nothing for reads and writes. The admin API has one more field in the start of an epoch and one in a slot report.

- If writes may be lost and no shard has a leader, `recover` needs each machine of the other shards, if only on an empty directory, or must recover those shards in the same command. That also holds in a cluster without moves, unless its first configuration group has a leader.
- `restore --shard` refuses while the former owner of its slots has no leader and may hold an earlier copy. The reassignment needed that leader before too.
- Both commands refuse if only a node of 0.4.0 could disable the slots or state its last change, and ask for its upgrade.

## Open: a needless refusal after the loss of a whole shard

With five of six machines lost, `recover --remove-unreachable` refuses the surviving shard even if no slot has ever moved. Release 0.4.0 recovered it.
No file of the survivor can prove the absence of a move: runs A and B below leave it the same files, and in run B the slots' owner may only be cut off.
The operator starts the lost shard's machines on empty directories, which `restore --shard` needs too. That also worked on new hosts, with their addresses in the cluster file.
The refusal had also offered to recover that shard in the same command, which is impossible without a member. It now states that condition.
`TestKnownIssueRecoverNeedsTheMachinesOfALostShardAlthoughNoSlotHasMoved` shows the refusal and follows its advice.

## Open: every machine that knew of the move is lost or removed

The shard then serves its old copy, and `recover` has reported that every later write may be lost. The result is wrong beyond that if the slots' owner still runs or returns: on removed machines, or on
machines that neither a responding node nor the operator's cluster file knows (`TestKnownIssueRecoverServesAMovedSlotIfTheMachinesThatKnowTheMoveAreGivenUp`). No `recover` can prevent that:

1. In run A, m1 stops, the other machines are destroyed, and m1 starts again. `recover --remove-unreachable` must let its shards serve, because that is the purpose of the flag.
2. In run B, m1 stops, the cluster moves slots, and m1 starts again while the others are unreachable.
3. The command reads the same files and gets the same responses in both runs.

A move that waits until every voter has stored it does not exclude run B. A dead machine must be replaceable, and m1 has the same files after the cluster has replaced it, or after a rollback of its volume.
That wait would stop every move while a machine is down, and would not change the result if the others are really lost, because the old copy is then the only one. It was not built.
