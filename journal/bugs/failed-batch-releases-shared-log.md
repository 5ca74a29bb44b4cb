# A node released its shared log after a failed write of its own log

**Found by** the simulator, once it deleted shared logs: in seed 77002742, a node with an intact disk had to recover after a restart of its service and one I/O error.

**Cause.** A failed batch cleared the node's record of the grant that its stored log names, so that no further batch was due. The node runs on until the Raft core's next write fails.
In that time it reported that it needed no earlier log, and the log with its last acknowledged writes was deleted. On a majority, as when full disks meet a replacement of the gateways, those writes would be lost. 0.4.0 clears that record too.

**Fix.** If a batch fails while a grant is named or being named, the process releases no log, and does not call its directory complete. The next start releases them.

**Tests.** `TestFailedBatchReleasesNoSharedLogThatARestartNeeds` fails without the fix, and the seed passes.
On processes, `RLIMIT_FSIZE` made the writes of three nodes fail, and their gateways were killed 0.8 s after the last write. With 0.4.0 and 60695859, one to three nodes lost their shared log, and with three the shard needed `recover`. With the fix none did in three runs.
No run lost a write. A node stores its commit, and so its entries, about 200 ms after the last write. With the kill before that, at most two of the three nodes lost their log.
