# `EXPIRETIME` was later than the time that was set

**Found by** a model, after the [design](../hashes.md) had accepted it: 1.0 to 1.1 s after 10 s on a new cluster, growing by 6 ms a second.

**Cause.** The reply was the wall clock plus the TTL. A TTL runs by the log's clock, which is slow on purpose and stops without a leader.

**Fix.** From feature version 5, a key whose expiry is given as a Unix time stores that time as its last attribute, for as long as it keeps that TTL. `EXPIRETIME` returns it, and `GT` and `LT` compare it.
The key still expires by the log's clock, and so can exist after that time. Expiry by the wall clock would let one wrong clock delete keys early. For a relative TTL, or one set before the upgrade, the reply remains an estimate.

A checker found that the replay of an archive from a base before the upgrade could store such a time in a snapshot of version 3, which `restore` would give to nodes of 0.4.0. That state now requires feature version 5 too.

**Tests.** `TestReplayedUnixExpiryNeedsTheFeatureVersion`, `TestExpireTimeReturnsTheTimeThatWasSet`, `TestUnixExpiryLastsAsLongAsItsTTL`, `TestUnixTimeIsProposedOnlyFromItsFeatureVersion`.

**Cost.** By the encoding, about 15 bytes for such a key, or 6 if it has been charged. Other keys are unchanged.

redis_rate admits early under a new leader whose clock is ahead, because it computes with `TIME`. That was not run. A `TIME` that follows the log's clock would drift from Unix time without a bound, and one that never goes back does not help against a clock that is ahead.
