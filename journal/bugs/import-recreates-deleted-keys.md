# A repeated or resumed import recreated deleted keys

**Found by** a model tester of the operator's tools, after an upgrade from 0.4.0 and after `adopt`. The docs admitted it for a resumed import and a restarted Redis.

**Cause.** The state file recorded only acknowledged batches, and its name depended on things that change while the import stays the same: `%#v` of the CSV options, which gained a field, the incarnation, and the `run_id` of Redis.

**Fix.** No run submits a row that an earlier one may have submitted. A batch is entered in the state file before it is sent, and a lock excludes a concurrent run. Missing keys among such rows are reported, and only `--create-uncertain` writes them.
The name has a fixed format and no incarnation; the earlier names are still read. The file of a Redis source is also found by its URL. A signal or a failed source lets the submitted batches finish.

**Cost.** After a kill, the same command usually exits with 1 and needs the flag. After a new `init` or a `restore`, the state file must be deleted. Each batch takes a second write of the state file.

**Not built.** `SET ... ID` would decide the uncertain rows, but takes memory for every row and lasts only for the retention. The change feed could decide them while it retains the records.

**Open.** Within one run, a write with a lost reply is resent, and recreates a key that was deleted between the attempts; without the resend, every failover would fail the import.
A `SCAN` that resumes after the source's table has shrunk can repeat keys. The state files of 0.4.0 hold no URL or cluster ID, so they are not found once the `run_id` or the incarnation has changed.

**Test.** `TestNoRepeatRecreatesADeletedKey` and `TestFailedSourceLeavesNoUncertainKey`. The two tests that kill an import now pass the flag, with the same assertions.
`TestKnownIssueStateOfRelease040IsNotFoundAfterARestore` shows the last open case; the other two have no test.
