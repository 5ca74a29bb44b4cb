# An unwritable history file suspended the current directories

**Found by** a model tester of the [machine records](foreign-majority.md).

**Symptom.** The volumes of `LEASEKV_HISTORY_FILE` were full or read-only from a second `init` until a reboot. The shard then stayed down until `recover --force` (B7).

**Cause.** The files could not be replaced, so they still named the first `init`.

**Fix.** If the replacement fails, a record that fits one sector is overwritten in place. That needs no free space, unless the file system copies on write.

**Test.** `TestRecordIsOverwrittenIfNoFileCanBeCreated`. On real processes the shard serves although the volume, a tmpfs, is full.

**Cost.** A crash during the overwrite can leave a wrong file size, and the record then counts as no evidence.

**What remains.** A read-only file stays outdated, and the node warns every 10 s. Ignoring such a file was rejected, because it is correct if the volume became read-only after the last `init` or `restore`.
`read_only_history_suspends_shard` in test/knownissues shows it.
