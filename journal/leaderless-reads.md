# Reads without a leader, and what they cost

## Problem

When a machine died, its shards answered nothing for one election timeout, 10.2 s. Followers had promised not to vote, but a read needs no vote.
The obstacle is the tail of the log: followers cannot tell whether the silent leader acknowledged an entry, or still serves the older value.

## Design

No node applies an entry until a majority has synced it *and knows that it is committed*. Any majority then includes a node that knows of every
entry that a client may have seen, so a query of commit indexes suffices for a read. In exchange, the leader must hold reads of an entry's
keys between announcing its commit and applying it, because its followers may confirm the entry without it.

Cases beyond the basic rules:

| Case | Rule |
|---|---|
| Rolling upgrade | Entries up to the one that raises the feature version need no confirmation, and a node queries only once it has applied that one |
| A replaced directory still answers queries | A recovery entry must be confirmed, not only committed. Every majority then leads the asker to it, and answers are filtered when they are counted |
| Restart | The log stores the confirmed index as its commit index, so a replay reveals nothing |
| A read between two pipelined writes | It ran right after the first write, and could miss an entry that a follower had served. It now runs just before the second |
| A diverged follower | It served its wrong state in most of the 40 failures of the first 10,000 seeds. It must have matched a majority's hash |
| Duplicated answers with different commit indexes | Repeating the relay after any change never ended (9 of 30,000 seeds). It is repeated only after progress |

We rejected letting the leader serve the old value for some milliseconds while followers delay their own confirmation. A clock freeze of that length would give a stale read.

## Cost

Replies are ordered, so one held read delays every read behind it on a pipelined connection. A shard commits about 60 entries a second, and at ten times peak nearly each
writes a hot key. We estimate that a connection is then blocked for about 4% of the time, so the p99 includes a follower's scheduling delay.

All runs: `benchmarks/measure.py leasekv 400000 4000000`, 64 x 5, 2 or 10 million keys, 6 to 10 s each. The table has the runs with at most 0.6 CPUs of steal; others were up to several times slower.

| Variant | Read p99 at ten times peak, ms | Kept |
|---|---|---|
| Without confirmed commits | 1.31, 1.36, 1.38 | |
| First version | 3.33 | |
| Hold reads only from the announcement, not from the commit; no coalescing sleep while they are held | 1.89, 2.11; in later series 2.69, 2.94 | The first part |
| The same with 14 leader CPUs of 24 instead of 16 | 2.03, 2.08, 2.34 | No |
| With 12 | 2.27, 2.37, 2.59, 3.04 | No |
| A scheduler slice of 100 µs for followers | 2.00, 2.59 | No: within the noise |
| For all nodes | 2.00, 2.43 | No |
| Followers' slice, and the coalescing sleep restored | 1.94 | The sleep |
| Followers' slice, and no hedge to deferred followers | 2.75, 2.78 | No |
| Followers' slice, and a coalescing period of 350 µs instead of 600 | 2.43, 2.46, with one more core | No |

The leaders' CPUs were 80% busy and the followers' 64%, so neither side can lend the other any. The remaining cost is two wake-ups on busy CPUs in each confirmation.

## Overload

On a host on which the previous release already had a p99 of 73 ms at ten times peak, confirmed commits gave 786 ms with a generator that does not hedge: saturated followers now delay reads.
Hedged reads made it worse, with a p50 of 300 to 800 ms in four of eight runs, because they added load to those followers. The client now leaves a leader that still answers only for an idle replica, and
returns as soon as the replica is the slower one. Four later runs had a p50 of 3 to 7 ms, but still a p99 of 1 to 3 s. The host's speed varied, so these runs are no controlled comparison.

## Still open

[Earlier figures](earlier-figures.md#machine-failures) has the figures. We have not traced two of them: a killed machine gives gaps of 111 ms where a paused one gives 39, and some tens of
reads fail while a machine returns. The checks that preceded confirmed commits (checksums, snapshot verification, the clock probe) had already raised the read p99 at peak
from 0.48 to 0.54 ms. A profile showed that cost spread over dozens of functions, led by snapshot verification and CRC-32C.
