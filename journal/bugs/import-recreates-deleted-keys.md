# A repeated or resumed import recreated deleted keys

**Found by** a model tester of the operator's tools, after an upgrade from 0.4.0 and after `adopt`. The docs admitted it for a resumed import and a restarted Redis.

**Cause.** The state file recorded only acknowledged batches, and its name depended on things that change while the import stays the same: `%#v` of the CSV options, which gained a field, the incarnation, and the `run_id` of Redis.

**Fix.** No run submits a row that an earlier one may have submitted. A batch is entered in the state file before it is sent, and a lock excludes a concurrent run. Missing keys among such rows are reported, and only `--create-uncertain` writes them.
The name has a fixed format and no incarnation; the earlier names are still read. The file of a Redis source is also found by its URL. A signal or a failed source lets the submitted batches finish.

**Cost.** After a kill, the same command usually exits with 1 and needs the flag. After a `restore`, the state file must be deleted. Each batch takes a second write of the state file.

**Rejected.** `SET ... NX ID` would decide the uncertain rows and the resent writes, but only if every first attempt has the ID. 500,000 such writes with an ID of 8 bytes took 106 bytes of a node's memory each instead of 49, without the feed (one run).
That lasts for the retention, so an import that fits today could fill a shard, which then refuses debits. It would also not cover hashes, shards below feature version 4, or a resume after the retention.

**Not built.** The change feed could decide those rows while it retains the records.

**Open.** Within one run, a write with a lost reply is resent, and recreates a key that was deleted between the attempts; without the resend, every failover would fail the import.
A `SCAN` that resumes after the source's table has shrunk can repeat keys. The state files of 0.4.0 hold no URL or cluster ID, so they are not found once the `run_id` or the incarnation has changed.

**Test.** `TestNoRepeatRecreatesADeletedKey` and `TestFailedSourceLeavesNoUncertainKey`. The two tests that kill an import now pass the flag, with the same assertions.
`TestKnownIssueStateOfRelease040IsNotFoundAfterARestore`, `TestKnownIssueResentWriteRecreatesADeletedKey` and `TestKnownIssueResumedScanOfAShrunkSourceRecreatesADeletedKey` show the open cases. No fix of the last was attempted.
