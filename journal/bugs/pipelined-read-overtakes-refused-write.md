# A read passed the refused debit before it

**Found by** a model tester of the fix of the write order. During a failover, ioredis returned an approved debit together with the balance before it, in about 130 of 850 pairs.

**Cause.** The substitute refused the write and answered the read behind it. The client resent only the write.

**Fix.** A connection that pipelines remembers the keys of its refused writes, and refuses their reads likewise. Refusing all reads, or those of a slot, would end the reads of other cards during an outage.
Connections that never had a second request beside an unanswered write are exempt, so that a pool keeps reading. So are `SCAN` and `DBSIZE`.

**Tests.** `TestPipelinedReadOfARefusedKeyIsRefusedAtAnyTime`. On real processes no pair is wrong, in three trials for each profile.

**Cost.** Such a connection cannot read those keys until it is replaced.
