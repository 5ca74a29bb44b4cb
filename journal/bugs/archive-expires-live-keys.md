# A restore to a time expired keys that the cluster still had

A model tester of the archive stopped a cluster for 62 s. After `restore --time latest`, a key and a hold of 60 s were gone, and a repeated debit was charged again.

The replay added all wall time since the last record to log time, which stops without a leader.

A raw feed read now returns the shard's log time, and each section stores it with the wall time of the reply. Log time never outruns wall time, so each reading gives a lower bound for any time, and the replay takes the highest.
Taking the next reading as an upper bound was rejected: it expires keys up to a second early.

Tests: `TestRestoreKeepsLifetimesWhileLogTimeStandsStill`.
Cost: Lifetimes can be longer than they were. Segments of 0.4.0, and those read from its nodes, have no log time.

The first fix left such a shard at its last record, and a model tester of upgrades found lifetimes extended by the idle time. The replay now adds the periods in which complete reads followed each other within 2 s, and stops before a key or hold is due.
A period with reads but no leader still shortens those lifetimes. Test: `TestLifetimesElapseWhileAShardOfRelease040Answers`.
