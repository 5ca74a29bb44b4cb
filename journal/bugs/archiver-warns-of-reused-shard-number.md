# The archiver warned of a gap at a reused shard number

**Found by** a model tester of the operator's tools. On real processes, 3 of 6 shrinks that a growth followed caused the warning. There was no gap: `archive check` showed one interval, and 20 exported times matched the clients' record.

**Cause.** If the archiver read the new shard before its first record, it saw only another epoch, as after a `recover`.

**Fix.** It omits the warning if its previous read had found the shard absent. It ends the chain as before.

**Limit.** The needless warning remains possible if no read falls between the retirement and the start of the new shard.

**Test.** `TestNewEpochIsAGapUnlessTheShardWasAbsent`.
