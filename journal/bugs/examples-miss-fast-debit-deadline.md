# With the profile fast, the examples missed the 2 s debit deadline

Found by a model tester of the clients. Debits took up to 4 s after a leader fell silent.

**Cause.** The second attempt of a debit began after 2 s, and used a slot map that could be just as old.

**Fix.** After 200 ms a debit also goes to the other nodes in turn, which redirect it to a new leader. A node that still holds an attempt is skipped for 2 s, so a slow leader gets no more duplicates than before.

**Test.** `TestCallsLeaveAFailedLeaderThatTheSlotMapStillNames` and `TestTimeLimitOfDebitsWithTheFastProfile`. On real processes: no debit missed its deadline.

**Cost.** A slow debit costs its followers about four redirects a second.
