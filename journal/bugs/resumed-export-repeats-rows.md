# A resumed export repeated rows

**Found by** a model tester of the operator's tools, by reading. On real processes, 0.4.0 left a part of shard 1, whose slots then moved to shard 0. `export --resume` reported 62 verified keys instead of 40; the 22 extra rows had older values.

**Cause.** A part of 0.4.0 or of an archive has no slot table. The check of coverage took it for a part without slots, which is correct only if it has no rows, and found every slot in the other parts.

**Fix.** `--resume` keeps only parts with a slot table, and exports the other shards again.

**Test.** `TestResumedExportRepeatsAPartWithoutSlotRuns`.
