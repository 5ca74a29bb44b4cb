# Two block-level copies of a directory were in two majorities

**Found by** reading the documented limits, and reproduced with a copied loop device.

**Symptom.** Node 1 and one copy of node 2 committed a debit. In another partition, node 3 and the other copy, started without `--recover`, served the old balance.

**Cause.** The copies have one directory ID and one generation. The boot record exposed a copy only on the same machine, and only if the original had written since.

**Fix.** A process locks the boot record of its directory ID, so a second copy on that machine refuses to start. It does not recover by itself, because the process that started second may be the original.

A peer that hears both copies uses two more rules:

- **One after the other.** Members report their last synced batch on each connection and at most once a second, and peers keep it in memory. A process that lacks a batch of its directory ID and generation recovers. That includes a rollback across a reboot, and a memory clone that is behind and does not lead.
- **At once.** A restart never returns to the previous process. So a peer that gets frames from processes A, B and A refuses that directory until one recovers. Hellos do not count, because one can wait in a queue after its process has ended.
  Keeping the first process was rejected, because two peers could keep different ones.

**What remains, and why.** Copies on two machines that no running peer has heard both of, and memory clones. Compare a run in which the volume or virtual machine of node 2 is moved, and node 1 is dead, with one in which it is copied, and node 1 and the original are cut off.
Node 3 and the second machine have the same disks, memory and messages in both. They are an intact majority in the first run and must serve (P5), which in the second is a stale read.
Binding a directory to a hardware identity would expose the copy, but would make every moved volume recover, and stop a shard whose majority was moved.

The proof holds as long as node 3 has heard nothing that the original did after the copy. The reports lag by up to 1 s, and a peer forgets them when it restarts.

**Tests.** `TestOnlyOneDirectoryWithAnIDIsOpenOnAMachine`, `TestCopyRecoversIfAPeerHasHeardLaterBatchesOfTheOriginal`, `TestOnlyABatchThatThisProcessLacksProvesACopy` and `TestProcessesThatAlternateAreRefusedUntilOneRecovers`.
The simulator's fault `reported-copy` begins such a recovery at any moment. With a copied loop device, a node that had heard the original served the old balance with the copy before the fix, and refuses with it. No memory clone was run.

**Cost.** One file descriptor for each node, peer protocol version 5, and one frame a second to each member under writes. A rolled-back majority beside a running peer needs `recover`, as it does within one boot.

The expected failure `block_copies_vote_twice` in test/knownissues shows what remains.

**With identity files.** The second machine has none, or a copy from the same instant, whether the volume was moved or copied. The two runs stay identical. A file that lists another directory of the node makes the copy recover.
