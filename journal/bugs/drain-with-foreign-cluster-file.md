# `drain --undo` reported success with the cluster file of another history

**Found by** a model tester of the operator's tools. The cluster had returned to its directories from before a `restore`, and the operator's file had later revisions.
`drain --undo` exited 0 and left the machine drained. `drain` waited until `--timeout`, one hour by default.

**Cause.** A command replaces a layout of its file only by a higher revision, and plans from the result.

**Fix.** Before they plan, `drain` and `member` compare each such layout with the leader's. They refuse if its revision is lower for 3 s, or is equal and has other voters, learners or drained nodes.
A shard whose leader the file does not list cannot be compared, and fails if it has to change.

**Tests.** `TestDrainRefusesClusterFileOfAnotherHistory`, on real processes.

**Cost.** One more search for the leader and one query for each shard whose members have changed.
