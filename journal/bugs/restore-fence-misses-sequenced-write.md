# A restore could overwrite a write that arrived just before its fence

**Found by** a model tester of backups, by reading. It was not seen on real processes, because it needs an open grant on a shard without keys.

**Cause.** A node checks that it holds no data before the fence consumes the last records of its grant. Only the seed checked again.

**Fix.** `restore` queries the members after their fence anyway. If one holds data then, the shard keeps it, as after a refused fence.

**Test.** `TestWriteThatAppearsDuringTheFenceIsKept`.
