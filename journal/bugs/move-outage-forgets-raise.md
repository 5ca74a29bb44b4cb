# A slot move across an outage of its source forgot the raises of an open hold

**Found by** a model tester of the core. A move had copied a raised hold, and its source was then down for longer than `request_id_retention` and its margin. A capture from before the outage reached the target after it. The hold stayed open, but `VOID` of its raise replied `unknown` and released nothing. 0.4.0 has the bug too.

**Cause.** The target raises `Move.TimeOffset` by each stall of the source's log time. The hold's effect got the new offset, while its raises kept that of their chunk and expired first.

**Fix.** The mover cancels an unreleased move, which then starts again, if the offset has grown by over 30 s or the shards have not answered for that long. Only the mover that opened the import knows its first offset, so no other one continues it, as was already so during the copy. Log entries and formats are unchanged, and a mover on a node of 0.4.0 lacks the fix.

**Test.** `TestMoveIsCancelledIfTheSourceClockMayHaveStalledSinceTheCopy`.

**Cost.** If the mover's host fails between the copy and the release, the copy is repeated. So is one during which the source's stalls add up to over 30 s.

## After the release

An outage or a partition between the release and the activation cannot cancel the move, and raises the offset of the remainder alone. A checker reproduced the lost raise on the state machine. Keeping the earlier offset would expire the remainder early, and the target may already have removed the raises.

**Fix.** The source keeps its records until `Finish`. Its status therefore adds the raises of each hold in the remainder, and states its current log time, so that a hold whose raises have expired there expires at the target too. Stored state and the meaning of log entries are unchanged.

**Test.** `TestRaisesOutlastTheirHoldAfterADelayedActivation`. This case was not run on real processes, where the window lasts a few milliseconds.

**Cost.** Each status of a released move reads those raises, and `Activate` can have 256 KiB instead of 128 KiB.

The status must fit one response of 1 MiB, so that left raises beyond 256 KiB with their earlier offset. From feature version 6, the raises of an open hold [have no expiry time](hold-outlasts-its-request-ids.md), and no offset affects them. The two fixes above now serve only the lists of version 5.

## Open

The limit still applies to a hold with over 1,000 raises from before the upgrade, if the move's remainder has its first change after the upgrade.
