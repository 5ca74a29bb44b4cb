# An idle shard with stalled disks was reported as ok

**Found by** reading the fix for a stalled majority, and reproduced on real processes. A leader's own stalled disk was also missing from `status`, `/readyz` and `leasekv_tolerated_failures`, and `status` exited with 0 although no write could commit.

**Cause.** A stall showed only in an outstanding write of a follower, and the exit status considered only reads.

**Fix.** A node whose log has completed no write for 2 s durably overwrites one block of an unnamed file in its directory. If that takes 1.5 s, or fails with `EIO` or `EROFS`, the node is not ready. A follower then reports the maximum latency, and its leader counts it as lagging.
`status` fails if fewer voters than a majority are caught up.

An empty entry every 2 s was rejected: it causes snapshots of idle shards, and leaves an uncommitted entry whenever disks stall. An empty batch grows a log that no snapshot can truncate.

**Tests.** `TestIdleShardReportsStalledDisks` on real processes, `TestIdleFollowerReportsItsStalledDiskToTheLeader`, and `node/disk_monitor_test.go`.

**Cost.** One write of 4 KiB every 2 s on each idle node, and none while its log is written.
In three alternating runs of an idle `leasekv local` with 320 nodes on three CPUs, the median CPU use rose from 0.63 to 0.69 cores, and disk writes from 0.8 to 1.3 MiB/s. A full restart took 8.7 to 10.3 s before, and 8.2 to 9.7 s after.
No format changes. An older leader does not count such a follower as lagging.
A file system without `O_TMPFILE` gets a warning and no test.
On a frozen file system the test blocks, so an idle node that gets SIGKILL does not exit until the thaw. Followers then answered reads after 0.5 s instead of 0.1 s, and writes resumed after 10 s either way, in one run each.
