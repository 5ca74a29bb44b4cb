# An expired key came back after a sequenced commit

**Found by** a model tester, minutes after [sequencing](../sequencing.md) became the default, in 6 of 1,303 expiries. A follower answered nil for a key, and a later `GET` at a gateway returned its value.

**Cause.** A sequenced entry advances log time, so a reader of the leader's memory compares the expiry of its records with that time. It used its copies of the records, which omitted the expiry. The simulator's shared reads used no key with a TTL.

**Fix.** The copies include it. The same load then had no stale read in 2,096 expiries. `TestReadWaitsForASequencedCommitThatWritesItsSlotOrExpiresItsKey` fails without the fix, and the simulator now detects the planted defect `shared-read-ignores-sequenced-time`.
