# An upgrade put a shard over its memory limit

**Found by** a model tester of the checksums in memory, before their release.

**Symptom.** A shard of a048044 at 91% of `memory_limit_mib` was at 112% after a rolling upgrade, and refused new debits. One full of request IDs went from 94% to 105%.
The default limit is the maximum, so it could not have been raised. `restore` compared the same number with that maximum.

**Cause.** The checksums counted towards the limit.

**Fix.** The limit, the checks of `restore`, `used_memory` and `leasekv_state_memory_bytes` use the size without checksums. The check of a machine's free memory counts them.

**Test.** `TestDataSizeExcludesChecksums`. On real processes, both shards keep their size within 1% and accept debits. No restore of 8 GiB was run.

**Cost.** A full shard can take up to 25% more memory than its limit. A machine that is nearly low on memory still needs that headroom before the upgrade.
