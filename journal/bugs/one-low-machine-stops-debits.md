# One machine that is low on memory stops the debits of all its shards

**Found by** a model reviewer of the guide. If another process takes the memory of one machine of five, every shard with a node there answered `OOM` until an operator acted, although a minority may fail.

**Cause.** A leader refused growth while any follower reported that it was out of memory ([memory-limits.md](../memory-limits.md)).

**Fix.** A low minority counts as failed, and [self-healing](../self-healing.md) moves its nodes. The sections below rejected that, because further crashes can then stop a shard. But the refusal was a certain outage, and that one needs more failures.
Unlike both prototypes, a low follower keeps following on its reserve, and gets no entries only from the level critical, so it can usually still complete a quorum.

The first version refused growth whenever the responding majority needed a low node. The loss of a zone beside one low machine would then have stopped all debits, so only a critical shortage does that now.
A leader also reaches the limit two heartbeats before followers with the same memory report it, so it waits that long before it hands over.

One machine of six ran in a memory cgroup of 1 GiB, in which another process took all but 100 MiB, beside 4,000 debits/s on 4 shards (`benchmarks/self_healing.py --cgroup`; one run each, on a busy host):

| Release | Failed debits | The machine's nodes | Processes that the kernel killed |
|---|---|---|---|
| 0.5.0 | 328,637 of 397,656: all, from about 10 s after the shortage began | Stayed | 0 |
| With the fix | 0 of 201,638; the slowest took 244 ms | Moved after 41 s, with `replace_after` 30 s | 0 |

## A fix that was rejected first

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

**Test.** `TestMinorityThatIsLowOnMemoryCountsAsFailed`, and the cluster simulator's scenario of this name.
