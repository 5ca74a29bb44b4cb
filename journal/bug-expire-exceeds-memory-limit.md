# `EXPIRE` took a full shard to 2.5 times its limit

**Found by** a model tester of the commands and limits. Distinct TTLs for the small keys of a shard of 32 MiB raised `used_memory` to 80 MiB.

**Cause.** `EXPIRE` skipped the memory check, although each distinct expiry time takes 64 bytes.

**Fix.** Out of memory, new expiry times may add about 1/16. Beyond that, `EXPIRE` gets `OOM` unless it deletes the key, has `XX` or `GT` for a key without a TTL, sets at most 10 s, or replaces a time that no other key has.
Reserving the space for every key would put existing shards over their limit. Coarser groups would need scans of all keys to keep counts and hashes exact. No design admits every `EXPIRE` in no memory: the record itself grows by 8 bytes.

**Tests.** `TestNewExpiryTimesOfAFullShardHaveAMargin`. On real processes `used_memory` ends at 34.5 MiB.

**Cost.** A full shard can refuse `EXPIRE`.
