# `EXPIRETIME` is later than the time that was set (open)

The [design](../hashes.md) accepted this. A model measured 1.0 to 1.1 s after 10 s on a new cluster, and a growth of 6 ms a second.

The reply is the wall clock plus the TTL. A TTL runs by the log's clock, which is slow on purpose and stops without a leader, so the key really expires that late.

No fix is reasonable. Storing the given time costs 8 bytes a key and a new format, and the reply would then name a time at which the key still exists. Expiry by the wall clock would let one wrong clock delete keys early.

redis_rate admits early under a new leader whose clock is ahead, because it computes with `TIME`. That was not run. A `TIME` that follows the log's clock would drift from Unix time without a bound, and one that never goes back does not help against a clock that is ahead.

Expected-failure test: `expire_time_drifts`.
