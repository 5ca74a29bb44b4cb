# A delayed commit was in neither the export nor the changes

A model tester of the archive stalled the followers for 5 s. A debit from before T was in neither `export --time T` nor `archive feed --from T`.

The export stopped reading 2 s after T, whereas the changes dropped every record with an earlier stamp.

Both use `timeBoundary`, where a record's time follows the last read that lacked it. A chain that is complete up to T thus has all records up to T, and the margin is gone.
That trusts the reads, so the reply for a starting or retired shard, which any node gives from its own document, now counts only for the lag. Such a node answers an unknown cursor with `NOFEED` while the shard is starting.
Stamps that go back by up to 10 ms no longer make a time ambiguous: a tester saw 1 ms without a step of the clock.

Tests: `TestDelayedCommitIsInTheStateOrInTheChanges`, `TestOutdatedNodeProvesNothingAboutANewShard`, `TestStampThatIsSlightlyOutOfOrderIsNotAmbiguous`, and `TestExactlyTheReportedTimesAreRestored`, which now joins each state with its changes.

The leader and the service still read the clock before they take a log position. By reading, a pause of over 10 ms just there makes a restore refuse the times within it as ambiguous. No run has shown that.
