# After a drain, a mistyped host in one cluster file stopped another machine

**Found by** a model checker of [the fix for `recover` after a drain](recover-commits-former-hosts.md), which caused it. No release has it. After a `drain`, m1 started with a current cluster file that had a wrong `host` for m3. At its next start, m3 bound that host, although its own file had the right one. A shard then had no leader, and correcting the file of m1 did not repair it.

**Cause.** The reconciler recorded a leader's addresses in the document at any equal revision. Above revision 0, the document overrides the cluster files of earlier revisions, which most machines have.

**Fix.** Above revision 0, the reconciler records a shard's addresses only if every node of the shard responds with them. Asking only the nodes whose address differs was not enough, because a machine can bind a mistyped host of its own.

**Test.** `TestDrainedShardKeepsAHostThatClusterFilesMistype`.

**Cost.** While the addresses differ, one query a second of each node of the shard. An edit is not recorded while one of them is down.
