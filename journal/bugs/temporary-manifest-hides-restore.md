# A temporary manifest hid a restore in place

**Found by** the simulator, in seed 171904226, as a lost write. A follower lost power during an update of its manifest, and its segments were then overwritten in place with an earlier copy.
It started as intact, and won an election with two nodes that lacked the write, while the other holders were cut off.

**Cause.** The late modification time of the segments was the [only evidence](rollback-without-holders.md). A temporary manifest marked the erasure of a torn batch, and turned that rule off.
But every interrupted update leaves one, also the update with which a start records its suspicion.

**Fix.** The erasure has a file of its own, whose name holds the creation time of the manifest. It counts only while that manifest is current. Earlier releases remove it as a temporary snapshot.
On real processes, a debit was lost in 9 of 9 runs before, and in none after.

A first version had a fixed name, and explained modifications up to 250 ms after its creation. A model tester of it found two faults. A kill after a slow erasure stopped the shard,
and a backup that had kept the file hid a restore, because the restore created it anew.

**Tests.** `TestInterruptedManifestUpdateHidesNoOverwrittenSegment` and `TestErasureFileExplainsLateModificationOnlyUnderItsManifest`. The seed and the tester's scripts pass.
`captureSegments`, which imitates a block-level rollback for two other tests, had relied on the bug. One of them then failed whenever the rollback came over 250 ms after the copy.
The helper now always waits that long, and creates the erasure file.

**Cost.** A node suspects a rollback needlessly if a power loss interrupts the manifest that follows a late write, or if a start of a048044 is killed after it has erased a torn batch of this release.
The same holds if `chmod` changes the segments after a kill, and the power fails during the next start. A model tester of the fix showed both power losses.
A majority in that state needs `leasekv recover --force`.

**Limit.** If a start erased a torn batch and did not finish, a restore before the next start leaves the same files as a slow erasure. Only the label then exposes it.
