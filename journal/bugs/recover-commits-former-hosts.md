# `recover` committed the former hosts of replaced machines

**Found by** a model tester of the operator's tools. Two of four machines were replaced on new hosts, and the others kept running. After `recover --force`, a shard that had kept its majority had a former host in its layout, so the replacement could not bind at its next start.

**Cause.** A recovered configuration group commits a layout in every shard, with the addresses that its leader read at its start.

**Fix.** Before it recovers the group, the command compares its addresses with those of the nodes of each unchanged shard that has a majority of logs. If they differ, it modifies nothing, and asks for a restart with the edited file.

**Not fixed.** An edit of a host has no effect on a working shard that has a committed layout, as after a `drain`. The group's plan `recover` then retries without end. `docs/configuration.md` excludes that edit.

**Test.** `TestRecoverOfTheGroupRefusesToCommitFormerHosts`.

**Cost.** The restart, and two queries of each node.
