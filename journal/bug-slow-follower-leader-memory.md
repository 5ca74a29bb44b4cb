# A slow follower took its leader to 6.8 times the data

Found by a model tester.

- **Symptom.** With 100 MiB of data, the leader grew from 118 to 682 MiB.
- **Cause.** It kept 32 MiB plus twice the snapshot, and the default `GOGC` doubled that.
- **Fix.** It keeps the larger of the two, not their sum. After each collection, a node limits the growth of its heap to 32 MiB, or 10% if that is more.
- **Tests.** `TestGCPercentFollowsLiveHeap`.
- **Result.** On real processes, from 121 to 345 MiB. Two later runs on a saturated host reached 425 and 484 MiB, beyond the limit of the case, so it remains a known issue.
- **Cost and limits.** More collections while the live heap exceeds 32 MiB. Setting `GOGC` turns the adjustment off.
