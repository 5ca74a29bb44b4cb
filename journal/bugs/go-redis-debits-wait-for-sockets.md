# Debits of the go-redis example waited for earlier commits

**Found by** a model tester of the [fix for the example's retry storm](go-example-retry-storm.md). With disks delayed by 150 ms, a debit took about 0.27 s.
At 40 debits a second, 245 to 266 of 1,000 missed a deadline of 0.4 s in three runs. Before that fix, none did.

**Cause.** The debits of a node shared four sockets, and a socket sends nothing until its pipeline is answered. A debit that waited for one took up to two commits.

**Fix.** Debits use up to 32 sockets a node. A node begins with permits for four, and each socket that opens adds one, so a silent node gets no more dials than before.

**Tests.** `TestGoRedisDebitsDoNotWaitForEarlierCommits`. In the tester's scenario, 1, 0 and 0 of 1,000 debits missed the deadline.

**Cost.** With 39 shards, 3,000 payments a second and a paused machine, the process took 0 to 12% more CPU time in four pairs of simultaneous runs, and no call failed.
In an unpaired run that shared its CPUs with a restarting cluster of 320 nodes, 21% of the reads missed their deadline.
A read can still wait for one more round trip if four are pending on its node. That breaks no promise: the read keeps its deadline, and docs/clients.md states the limit of four sockets.
