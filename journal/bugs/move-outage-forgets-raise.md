# A slot move across an outage of its source forgot the raises of an open hold

**Found by** a model tester of the core. A move had copied a raised hold, and its source was then down for longer than `request_id_retention` and its margin. A capture from before the outage reached the target after it. The hold stayed open, but `VOID` of its raise replied `unknown` and released nothing. 0.4.0 has the bug too.

**Cause.** The target raises `Move.TimeOffset` by each stall of the source's log time. The hold's effect got the new offset, while its raises kept that of their chunk and expired first.

**Fix.** The mover cancels an unreleased move, which then starts again, if the offset has grown by over 30 s or the shards have not answered for that long. Only the mover that opened the import knows its first offset, so no other one continues it, as was already so during the copy. Log entries and formats are unchanged, and a mover on a node of 0.4.0 lacks the fix.

**Test.** `TestMoveIsCancelledIfTheSourceClockMayHaveStalledSinceTheCopy`.

**Cost.** If the mover's host fails between the copy and the release, the copy is repeated. So is one during which the source's stalls add up to over 30 s.

## Open

An outage that begins with the release, and ends before the activation, cannot cancel the move. It raises the offset of the remainder alone, so a hold that was changed just before the release can outlast its raises.

Keeping the earlier offset would expire the remainder early by any stall since the last step, and the target may already have removed the raises. No fix was built. One needs an offset that is measured at the release, or a target that expires nothing in importing slots.

Test: `TestKnownIssueOutageAfterReleasePostponesOnlyTheRemainder` shows the offset. The lost raise was not reproduced for this case.
