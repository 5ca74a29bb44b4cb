# Two block-level copies of a directory were in two majorities

**Found by** reading the documented limits, and reproduced with a copied loop device.

**Symptom.** Node 1 and one copy of node 2 committed a debit. In another partition, node 3 and the other copy, started without `--recover`, served the old balance.

**Cause.** The copies have one directory ID and one generation. The boot record exposed a copy only on the same machine, and only if the original had written since.

**Fix.** A process locks the boot record of its directory ID, so a second copy on that machine refuses to start. It does not recover by itself, because the process that started second may be the original.

**What remains, and why.** Copies on two machines, and memory clones. Compare a run in which the volume or virtual machine of node 2 is moved, and node 1 is dead, with one in which it is copied, and node 1 and the original are cut off.
Node 3 and the second machine have the same disks, memory and messages in both. They are an intact majority in the first run and must serve (P5), which in the second is a stale read.
Binding a directory to a hardware identity would expose the copy, but would make every moved volume recover, and stop a shard whose majority was moved.

The proof needs the partition. A peer that hears both copies could notice their alternating connections. That was not built, and would act only after both may have voted.

**Test.** `TestOnlyOneDirectoryWithAnIDIsOpenOnAMachine`. On real processes, the copy's partition refuses reads if the copies share a boot record, and serves the old balance if they do not. No memory clone was run.

**Cost.** One file descriptor for each node.
