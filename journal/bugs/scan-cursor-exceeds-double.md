# SCAN cursors did not fit a float64

- **Found by** a model tester. A client that keeps the cursor in a float64, such as node-redis 4, never finished an iteration.
- **Cause:** a cursor had 30 bits of position and a 33-bit fingerprint of the hash seed, by which another node knows to start again. Rounding changed the cursor.
- **Fix:** 23 bits of position and 30 of fingerprint. Cutting only the fingerprint was rejected: one failover in 8 million would skip keys.
- **Test:** `TestScanCursorSurvivesConversionToFloat64`. On real processes, `TestKeylessCommandsSurviveATransfer` passes with ioredis and node-redis keeping the cursor in a `Number`.
- **Cost:** a page ends at a multiple of 128 hashes, which adds up to about a dozen keys to it in a shard of 100 million.
