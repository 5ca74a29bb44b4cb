# `EXPIRE` took a full shard to 2.5 times its limit

**Found by** a model tester of the commands and limits. Distinct TTLs for the small keys of a shard of 32 MiB raised `used_memory` to 80 MiB.

**Cause.** `EXPIRE` skipped the memory check, although each distinct expiry time takes 64 bytes.

**First fix.** Out of memory, `EXPIRE` got `OOM` once new expiry times had added 1/16. A model tester of that fix showed the regression: an operator could no longer free a full shard by giving its keys TTLs with jitter.

**Fix.** `EXPIRE` is always allowed, and the schedule is bounded instead. It keeps groups only for the earliest expiry times, at most one for each KiB of cells. The later keys are only counted.
When half of the groups are gone, a pass over the cells adds the next ones, in the steps of `RunMaintenance`. Counts and hashes stay exact, so nodes of earlier releases agree.
A tree with an entry for each key would take over 12 bytes a key, which is 30% of a shard of small keys.

**Tests.** `TestDistinctExpiryTimesTakeBoundedMemory`, `TestCountAndHashStayExactDuringRefills` and `TestFullShardAcceptsDistinctExpiryTimes`. A small state keeps two groups, so the model test and the simulator run the same code.
On real processes, 900,000 `EXPIRE` commands get no error, and `used_memory` goes from 32.1 to 33.6 MiB.

**Cost.** Up to 2 KiB of cells are read for each distinct expiry time. With 1.56 million of them, `BenchmarkDistinctExpirySteps` has steps of 18 us, and 43 us at p99.
If log time passes half of the groups before a pass ends, one entry completes it in a single step. A record still grows by 8 bytes with its first TTL, which can move it to a size class that is 25% larger.
