# `recover` committed the former hosts of replaced machines

**Found by** a model tester of the operator's tools. Two of four machines were replaced on new hosts, and the others kept running. After `recover --force`, a shard that had kept its majority had a former host in its layout, so the replacement could not bind at its next start.

**Cause.** A recovered configuration group commits a layout in every shard, with the addresses that its leader read at its start.

**Fix.** Before it recovers the group, the command compares its addresses with those of the nodes of each shard that has a majority of logs. If they differ, it modifies nothing, and asks for a restart with the edited file.

**After a `drain`.** The first fix skipped shards with a revision above 0, although a cluster file of the same revision still supplies their addresses. A model checker of the fix showed that `recover` then committed the former hosts too. After a restart of the machines, the plan `recover` retried without end instead, because the document kept the former hosts. Now the command and the reconciler compare addresses whenever the revisions are equal.

**Tests.** `TestRecoverOfTheGroupRefusesToCommitFormerHosts` and `TestRecoverOfTheGroupCommitsNewHostsAfterADrain`.

**Cost.** The restart, and two queries of each node.
