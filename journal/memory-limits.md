# Memory limits of a machine

## Problem

`memory_limit_mib` bounds one shard, and 64 shards of 8 GiB bound no machine. With 4 x 3 nodes and a `/proc/meminfo` fixture of
4 GiB (in a private mount namespace, updated every 10 ms from the nodes' anonymous memory), 84f4b83 passed 4,096 MiB without a
refusal. The new code stopped at 3,380 MiB with `OOM` on all four shards; `GET` and `DEL` worked, and `SET` did after the `DEL`.
One run each. No run had a real cgroup limit or the kernel's killer: cgroup files are tested with fixtures.

## Options

| Option | Result |
|---|---|
| Divide the machine's memory among its nodes at the start | Rejected: ignores other processes, heaps and uneven shards, and a lone `node` does not know the divisor |
| The supervisor reads for all nodes | Rejected: a lone `node` needs its own code anyway. A reading took about 0.12 ms, and is due every 10 s when memory is ample |
| Only the leader checks its machine | Rejected: a machine may hold only followers. A follower sets one bit in its append response |
| Refuse only if a majority is low | Rejected: the minority would be killed in a loop. The cost is that one full machine stops the growth of all its shards, so it was [chosen later](bugs/one-low-machine-stops-debits.md) |
| Send a low minority no entries | [Built and rejected](bugs/one-low-machine-stops-debits.md): the data outgrows that minority, and the shard loses its fault tolerance |
| Refuse as soon as the reserve is touched | Rejected: a catch-up, or another process, would stop debits that add nothing, because IDs expire as fast as they arrive |
| Reserve half of the memory for received snapshots | Rejected for many nodes: the reserve holds one second copy, and nodes take turns |
| **Three levels, read by each node** | Chosen |

| Level | Available memory below | Measure |
|---|---|---|
| Low | Reserve + the node's state. The reserve is 1/16 of the limit, at least 512 MiB, and 1/4 of a limit below 2 GiB | The state may grow by 1/64, which over all nodes is at most a quarter of the reserve |
| Critical | Half the reserve, at most 1 GiB | A snapshot in reception is dropped, and retried after a random delay that doubles |
| Exhausted | Half of that | Every write that may add data is refused, since overwrites also enlarge the log in memory |

The fractions are reasoned, not tuned. The next reading is due when 4 GiB/s would reach the next level, after 50 ms to 10 s.
A follower's report lasts a quarter of an election timeout, so stopping a full machine's nodes lets writes continue.

`prometheus/procfs`, already a dependency, parses `meminfo`, `cgroup` and `mountinfo`. The files of the memory controller are read
directly, because each ancestor's limit has to be compared with that ancestor's usage, less its page cache.

## Restarts

The supervisor took any kill after 100 ms for an operator's. A node with 8 million keys, killed 150 ms into each start, was started
81 times in 20 s; now 13 times. The supervisor asks a restarted node whether it has loaded, since no fixed time fits every data size.

## Settlements on a full shard

A full shard refused `CAPTURE` and `VOID`, so held money could only expire. Both are now admitted if their target was approved.
Admitting every `VOID` was rejected: applications void each refused authorization, and those IDs would keep the shard full.

The first bound was twice the limit. A shard of 256 KiB with 3,202 holds on three keys reached it after 2,568 captures, so the bound is three times the limit.
