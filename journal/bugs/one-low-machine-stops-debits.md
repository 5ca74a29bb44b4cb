# One machine that is low on memory stops the debits of all its shards

**Open. Found by** a model reviewer of the guide. If another process takes the memory of one machine of five, every shard with a node there answers `OOM` until an operator acts, although a minority may fail.

**Cause.** A leader refuses growth while any follower reports that it is out of memory ([memory-limits.md](../memory-limits.md)).

## A fix that failed

In a prototype, a leader sent neither entries nor snapshots to such a follower while a caught-up majority had memory, and a low leader handed over. In variant B, that began only if the leader had twice the memory that it requires.

Replicas ran in memory, with a fixture that read each machine's limit every simulated millisecond, and took up to 700 writes of 96 KiB. Then the leader crashed, in shards of five together with a current follower.
Each cell has the accepted writes, and whether the shard held a lease 60 s after the crashes. One run each.

| Machines | Current rule | Variant A | Variant B |
|---|---|---|---|
| A leak on a follower or the leader of 5; only the leader crashes | 11, yes | 700, yes | 700, yes |
| A leak on 1 of 5 | 11, yes | 700, **no** | 700, **no** |
| A leak on 1 of 3 | 11, yes | 700, **no** | 700, **no** |
| No leak, 3 equal machines | 224, yes | 224, yes | 224, yes |
| No leak, 15% less memory on 1 of 3 or 2 of 5 | 177, yes | 224, yes; those nodes stayed behind | 177, yes |
| No leak, 48 instead of 128 MiB on 1 of 3, 1 of 5 or 2 of 5 | 169, yes | 446, **no** | 446, **no** |

Variant B passed 300 seeds of the simulator, 33 of them with a memory fault.

The last row rejects both. Plain growth passes what the smaller machine can hold, with no refusal. A minority's crash then stops even reads, because a new leader needs that machine for its first commit, and the snapshot does not fit.
No key can be deleted either. A node cannot tell that machine from one with a leak, because the other nodes on it are other processes too.

## Omitting only a follower at the level critical

Growth alone should not reach that level, which would avoid the last row. But the rows of a leak remain, because such a follower receives no snapshot.

This was emulated without a prototype: in the replicas' unit fixture, a follower was set to critical, and cut off during writes of 16 KiB. It was then reconnected, and the leader stopped, in a shard of five together with a current follower. One run each, with the same result for three and five nodes:

| Writes that the follower missed | The successor has committed within 60 s |
|---|---|
| None, as with the current rule | Yes |
| 10, which the log still held | Yes |
| 2,560, or 40 MiB | **No** |

So once the log is compacted, a minority's crash stops reads and deletions too, until the leak ends. Today that leak only stops growth. Refusing again before the compaction would merely postpone the refusal by the size of the log.
Debits would also still stop while a leak is between low and critical.

**Test.** `TestKnownIssueLowMemoryOfAMinorityStopsGrowth`.
