# A slow follower took its leader to 6.8 times the data

Found by a model tester.

- **Symptom.** With 100 MiB of data, the leader grew from 118 to 682 MiB.
- **Cause.** It kept 32 MiB plus twice the snapshot, and the default `GOGC` doubled that.
- **Fix.** It keeps the larger of the two, not their sum. After each collection, a node limits the growth of its heap to 32 MiB, or 10% if that is more.
- **Second cause.** On a saturated host the leader still reached 425 to 529 MiB. We blamed a slow collector, but its trace showed a live heap of up to 385 MiB, and a profile showed that 93% of it was entry data.
  Unused slots of the outbox kept the messages of an earlier burst. Those refer to an array that the log has since outgrown, in which compaction clears nothing, so a whole earlier log stayed alive.
- **Second fix.** Compaction clears the entries of sent messages.
- **Tests.** `TestGCPercentFollowsLiveHeap` and `TestSentMessagesKeepNoCompactedEntryAlive`.
- **Result.** With three clusters and 24 busy loops on four CPUs, six of six leaders grew by 179 to 216 MiB. Before the second fix, one of three grew by 385 MiB.
- **Cost and limits.** More collections while the live heap exceeds 32 MiB. Setting `GOGC` turns the adjustment off.
