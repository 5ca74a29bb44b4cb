# Replacing a gateway answered `XREAD BLOCK 0` with nil

**Found by** a model tester. A consumer that had started at `$` then had no cursor, and skipped records.

**Cause.** A leaving or ending connection answered as if the time had elapsed.

**Fix.** The request is put before the kept input, with its resolved cursors and its remaining time, so any successor continues it. A connection that ends gets `TRYAGAIN`.

**Tests.** `TestReplacementContinuesABlockedStreamRead`.
