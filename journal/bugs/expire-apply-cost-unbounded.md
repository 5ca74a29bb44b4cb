# No limit counted the time of `EXPIRE` on a large value

**Found by** a model tester of the commands and limits. After 100,000 of them a restart took 31 s, and with the profile `fast` their pipeline caused elections.

**Cause.** The command takes 15 bytes and rewrites the whole record. All limits counted the bytes of commands.

**Fix.** 64 copied bytes weigh as one byte of commands in the batch, the admission window, the turns of throttled senders, the apply step and the snapshot threshold.
An update in place was rejected: the state hash covers the expiry time and the value together, and must equal that of older replicas.
The limits on a follower's unapplied backlog still count bytes, so one that is much slower than its leader can fall seconds behind.

**Tests.** `replica/copy_cost_test.go`. On real processes the restart takes 2.1 s, and the slowest debit beside the pipeline 0.17 s, with no election.

**Cost.** More snapshots: about 16 KiB of writes for each `EXPIRE` of 1 MiB. Each proposal is decoded once more.
