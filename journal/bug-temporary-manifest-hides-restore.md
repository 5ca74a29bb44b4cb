# A temporary manifest hid a restore in place

**Found by** the simulator, in seed 171904226, as a lost write. A follower lost power during an update of its manifest, and its segments were then overwritten in place with an earlier copy.
It started as intact, and won an election with two nodes that lacked the write, while the other holders were cut off.

**Cause.** The late modification time of the segments was the [only evidence](bug-rollback-without-holders.md). A temporary manifest marked the erasure of a torn batch, and turned that rule off.
But every interrupted update leaves one, also the update with which a start records its suspicion.

**Fix.** The erasure has a file of its own, which explains only modifications up to 250 ms after its creation. A temporary manifest explains none. Earlier releases remove the new file as a temporary snapshot.

**Test.** `TestInterruptedManifestUpdateHidesNoOverwrittenSegment`. The seed passes.

**Cost.** A node suspects a rollback needlessly if a power loss interrupts the manifest that follows a late write, or a start whose erasure took over 250 ms. It then waits for every voter or a leader.
