# A repeated or resumed import recreated deleted keys

**Found by** a model tester of the operator's tools, after an upgrade from 0.4.0 and after `adopt`. The docs admitted it for a resumed import and a restarted Redis.

**Cause.** The state file recorded only acknowledged batches, and its name depended on things that change while the import stays the same: `%#v` of the CSV options, which gained a field, the incarnation, and the `run_id` of Redis.

**Fix.** No run submits a row that an earlier one may have submitted. A batch is entered in the state file before it is sent, and a lock excludes a concurrent run. Missing keys among such rows are reported, and only `--create-uncertain` writes them.
The name has a fixed format and no incarnation; the earlier names are still read. The file of a Redis source is also found by its URL. A signal or a failed source lets the submitted batches finish.

A `SCAN` repeats keys after the source's table has shrunk, so positions were not enough for Redis. The [list of its keys](import-succeeds-after-source-loses-keys.md) also records each submitted and acknowledged write, and no run submits a key twice.

A state file of 0.4.0 holds only a position, and its name cannot be computed once the `run_id` or the incarnation has changed. An import without a state of its own therefore treats all rows as uncertain if such a file can be its own.
For a CSV file, that needs a restored cluster, and a position at which one of its batches ends. For Redis, or without a position, it needs a key of the source in the cluster.

A checker found that this failed every later CSV file with the same line count in a restored cluster, and every Redis that shares one key with the cluster.
A single server that has been a primary since the import of 0.4.0 began would have given the file its name, so it needs a restored cluster.
We also exempted a CSV file that is newer than that import and shares no key, and undid that: a copy of the imported file is newer too, and recreated its keys.
The mistake remains for a source that shares a key and has restarted, is a cluster or precedes Redis 7, and after a `restore` for a CSV file with the same line count.

**Cost.** A state file of 0.4.0 can be mistaken for that of another import, which then needs the flag, and it costs each new import from Redis or into a restored cluster one more read.
After a kill, the same command usually exits with 1 and needs the flag. After a `restore`, the state file must be deleted. Each batch takes a second write of the state file.

**Rejected.** `SET ... NX ID` would decide the uncertain rows and the resent writes, but only if every first attempt has the ID. 500,000 such writes with an ID of 8 bytes took 106 bytes of a node's memory each instead of 49, without the feed (one run).
That lasts for the retention, so an import that fits today could fill a shard, which then refuses debits. It would also not cover hashes, shards below feature version 4, or a resume after the retention.

A prototype wrote each row by a script that first sets the row's bit in a marker key of the same slot. A deleted key then stayed deleted.
But a million keys took 28.9 s instead of 13.9 to 15.6 (one run), and `TestImportContinuesThroughFailovers` found 16,384 additional keys. Even if removed at the end, they would reach the feed, and each export and backup taken meanwhile.
Scripts also need feature version 4 and may change only 1 MiB, so imports during an upgrade, or of the largest values, would fail.

**Not built.** The change feed could show a deletion before the resend, but not stop a delayed first attempt from executing after the resend and a deletion.

**Resent writes.** Within one run, a write with a lost reply was resent, and recreated a key that was deleted between the attempts. A write that never executed and one whose key was deleted leave the same keys and the same error, so the cluster must store something.

Each run now draws an ID, and numbers its writes to each slot. `IMPORTKEY` executes a number once. The used numbers of a run and a slot are one record among the request IDs, so they move and are restored with the slot, and cost about 1 MiB for a whole cluster, whatever the size of the import. The command also replaced the Lua script for hashes.

The record holds ranges, not only the highest number, because up to 32 batches are in flight and are resent in any order. One command for each batch and slot was rejected: a batch has 1.6 keys in a slot that it touches, so that saves little, and a slot with large values would need splitting.
The numbers do not decide the uncertain rows of a killed run, because `SCAN` returns another order the next time.
On real processes, 400,000 rows were imported during a resize and 7 to 12 kills of leaders, while a client kept deleting 3,961 of the keys. Release 0.5.0 recreated 6 in one run, and the fix none in two. [The cost](../import-export.md#numbered-writes-prefetching-and-fewer-syncs) is CPU time on the servers.

**Open.** A state file of 0.4.0 is ignored if the cluster has no key of a restarted Redis, or of a CSV file whose import had recorded no batch.
The files and the keys are then those of a first import from another source, which must succeed.

**Test.** `TestNoRepeatRecreatesADeletedKey`, `TestFailedSourceLeavesNoUncertainKey`, `TestKeyThatTheSourceRepeatsIsNotRecreated`, `TestStateOfRelease040IsNotOfAServerThatWasRunning` and `TestStateOfRelease040AppliesAfterARestore`. The two tests that kill an import now pass the flag, with the same assertions.
`TestResentWriteRecreatesNoDeletedKey` and `TestImportWriteExecutesOnceInAnyOrderAcrossAMoveAndARestart` cover resends. `TestKnownIssueStateOfRelease040IsIgnoredIfAllKeysWereDeleted` shows the open case.
