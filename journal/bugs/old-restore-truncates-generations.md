# After a restore by the command of 0.4.0, `VOID` refunds nothing

**Status.** Open.

**Found by** a model checker of the serial generations. It upgraded the nodes, kept the archiver of 0.4.0, debited 30, and restored the latest time with the command of 0.4.0 into nodes of this release. `VOID` replied `voided` with an amount of 0.
If the archiver is upgraded, it stores a base that the older command refuses. The command of this release restores correctly.

**Cause.** The older command replays the feed of feature version 5 onto a base from before the upgrade. It copies the attributes of a balance unchanged, but keeps only the low 32 bits of a debit's generation, so the two differ.

**Rejected fixes.** A feed record that 0.4.0 cannot decode would stop its feed consumers too. A comparison of only the low bits would let an old debit refund a new balance again. A node that refuses such a snapshot would also refuse its own directory at an upgrade, if the restore went to nodes of 0.4.0. A refusal only during the restore was not tried.

**Test.** `TestKnownIssueVoidRefundsNothingAfterAReplayByAnOlderTool` truncates the generation as that command does.
